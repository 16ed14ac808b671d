# Open: a holder's commit leaves the 10-minute back-off on later messages

**How it shows.** By reading, in a review of [751](751-a-parking-that-ended-by-itself.md). A channel awaits parking, and a holder commits the message to blame without having had it delivered.
The later messages still wait for the rest of the 10 minutes, or for a `resume`.

**Cause.** The commit clears the attempts and the wait for parking, but not the back-off that belongs to that wait.

**What was tried.** Clearing the back-off in `Record::commit` takes three lines, and `inspect` then shows no pause. But the holder still got nothing. The leader relies on a commit never opening a channel,
and after one it wakes no paused hold and invites no deferred one. A fix must add that to the path of every commit. Half a fix would show a channel as open that delivers nothing, so it was undone.

**Test.** `worker_deaths::a_holder_s_commit_ends_the_back_off_before_parking` is expected to fail.
