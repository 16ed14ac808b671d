# A closing client cost a channel its turn

**How it showed.** A tester of [967](967-untaken-loans-lost-their-turn.md) found it, with no fault. Each worker handled three loans and closed its client while the next borrow was in the log. Every fourth of 12 channels was never handled.

**Cause.** In Python and TypeScript, each place that gave a loan back had to say `untaken`. Two did not: a borrow that is answered while the client closes, and one that is answered after its timeout.
Rust's borrows have no timeout, and all their answers take one path.

**Fix.** The hold itself knows whether it is a loan that the application has not got, and its detach says so. The parameter is gone, so no path can forget it.

**Cost.** One flag in each hold.

**Tests.** `closed-clients-starve-a-channel` passes. Python and TypeScript each test both late answers.
