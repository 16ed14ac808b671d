# A refused detach ended the hold

**How it showed.** In `refused-detach`, a Python `detach` with a negative timeout was refused. The broker kept the hold, and the channel's next message reached nobody.

**Cause.** The library forgot the hold whether or not it had made the call, so leaving the `async with` had nothing left to detach.

**Fix.** A detach that is refused on the spot changes nothing, as in TypeScript. Rust refuses a detach only when the hold is over already.

**Test.** `test_a_refused_detach_ends_nothing`. The fix costs nothing.
