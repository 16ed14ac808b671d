# An AG-UI page applied a delta twice

**Found by** an independent test of the libraries and adapters.

**How it showed.** An agent added one book to a cart and asked for approval. The page then had two.

**Cause.** An answer that is taken back is sent again whole, but `MESSAGES_SNAPSHOT` takes back no state.

**Fix.** A run that takes its answer back restores the state with which the client began it. A run that resumes first reads the waiting turn, and leaves out the changes that its client has had with the interrupt.

An independent test of that found that a repeated resume missed the state of the turn's next wait. Changes are now left out only for the wait that the run answers (`test_a_repeated_resume_gets_the_state_of_the_next_wait`).

**Cost.** One more read for each resume. A takeover undoes what the page itself has changed in its state during that run.

**Still open** is a page that attaches again, or repeats a resume. Its input has its state, but not how many of the answer's changes are in it. Its messages say that only up to the last of them.
An exact fix needs the state from before the turn, so the first request would have to store it with the message. That was not built.

**Test.** `test_a_page_applies_each_change_of_state_once`, whose case `attach` is expected to fail.
