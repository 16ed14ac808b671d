# 4610. TypeScript imported a file that was not UTF-8

**Found by** an independent test. Every letter outside ASCII was stored as U+FFFD.

**Cause.** `readLines()` decodes without an error.

**Fix.** A line of text with a bare U+FFFD is refused, exports escape it, and lines of bytes are decoded strictly. An earlier export that has the character must be given as bytes.

**Test.** "a bad line is named" in `turns-export.test.ts`.
