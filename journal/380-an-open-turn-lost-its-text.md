# An open turn's only text expired

**How it showed.** A turn showed 20 words, was parked, and was skipped two hours later. It ended with no text (`parked-turn-loses-text`).
A running turn with no server for an hour lost its text in the same way. Queued and postponed turns did not, since their text is in the conversation.

**Cause.** Until the next `start` or `end` record, an attempt's text is only in its output channel. That topic had no groups and an `idle` of an hour,
and only a living worker renewed the channel.

**Fix.** The output topic has the group `default`, so an output is unread, and the broker never reclaims it. A worker commits the outputs that it has closed
after its own record has replaced them. Each server also sweeps about once an hour, for the outputs of deleted conversations and of workers that died
between those two steps. `Turns.open` adds the group to a topic that lacks it. A longer `idle` would only have moved the loss, and kept every token for longer.

**Test.** "An output expires only once it is not the only copy of its text", in `test_turns.py` and `turns.test.ts`.

**Cost.** Each attempt makes two more calls, a lease and a commit. They come after its `end`, so they delay only a turn that is queued behind it.
Running turns now count as unread channels of the output topic. Opening an output topic that was made before this change needs `admin` once.
