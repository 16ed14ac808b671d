# A late batch hid a later exchange

**How it showed.** An independent test of these fixes found it. A session showed exchanges 1 and 3, and then 1 and 2 (`a-late-batch-hides-a-later-exchange`).

**Cause.** The retry of [2403](2403-an-outage-dropped-an-exchange-of-a-session.md) checked once that the transcript had not gone on, and then appended at whatever end it found.

**Fix.** It checks for each end that it requires.

**Test.** `test_a_kept_batch_that_another_server_overtakes_is_not_written`.
