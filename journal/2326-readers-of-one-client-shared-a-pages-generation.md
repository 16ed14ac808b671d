# Readers of one client shared a page's generation

**Found by** an independent test of [2037](2037-a-replay-skipped-messages-across-a-salvage.md): `a-second-replay-lets-the-first-skip-messages`, and `an-old-page-refuses-a-read-of-a-new-message`, which that fix caused.

**Cause.** The clients' core remembered a page's generation by its channel and position. So a second reader overwrote the first one's, which then skipped messages, and an unrelated read inherited one and was refused.

**Fix.** The generation belongs to the reader. It travels in the value that a page gives as the next start, in all four libraries, and the core's table is gone.
In Python and TypeScript that value is still a `Position` that equals the bare one, so no loop over pages changes.

**Tests.** `disasters::the_page_after_one_that_a_salvage_has_undone_is_refused`, and a test of the next start in each other library.

**Cost.** Rust's `Start` has one more variant. A loop that works out its next position by itself must pass the page's `generation` with it.
