# An abandoned read held back sends

**Found by** an independent test. A Python program gave up a read with `wait_for`, and its next send to that channel was refused after its timeout.

**Cause and fix.** The read kept its place of [4690](4690-a-query-saw-its-client-s-later-calls.md), although nobody could see its answer. A read that is cancelled in Python, or dropped in Rust, now loses its place. To end the call, as TypeScript and Go do, takes time in proportion to all unanswered calls, which a drop cannot afford.

**Cost.** One entry in a map for each unanswered query.

**Tests.** `nothing_waits_for_a_read_that_has_been_abandoned`, and one each in Rust and Python, and the case `a-read-that-was-given-up-refuses-later-sends`.
