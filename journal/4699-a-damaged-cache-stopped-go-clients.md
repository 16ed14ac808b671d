# A damaged cache stopped every Go client

**Found by** an independent test. With 4 KiB of zeros near the start of the cached machine code, every new process failed in `Connect`.

**Cause and fix.** Wazero's check does not cover its table of functions. An entry now lies in a folder that is named after its CRC, and is loaded only if it has that. A new folder appears by a rename, so no process sees one without its digest.

**Cost.** Each start reads the entry twice more. **Test.** `TestStartsShareOneEntryAndOutliveItsDamage`.
