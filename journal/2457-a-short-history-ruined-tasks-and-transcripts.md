# A short history ruined tasks and transcripts

**How it showed.** [1371](1371-the-broker-knows-a-topic-of-turns.md) left it. `runnel topic set streams --history 1h` was accepted, and every older A2A task and Claude transcript then lost its start.

**Cause.** Adapters keep their data in `streams` by default, and only they knew that it needs all of its history.

**Fix.** The leader refuses that change. A shorter `idle` is still accepted, since it takes whole channels.

**Test.** `topics::topics_are_created_changed_and_kept_through_a_restart`.
