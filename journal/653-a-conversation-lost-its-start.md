# A conversation that had lost its start passed for whole

**How it showed.** An operator shortened a turns topic's `history` after `Turns.open`. Finished turns vanished from `read` and from the handler's `history` with no error, and a repeated message was answered again.

**Cause.** Readers started at the oldest record that was held.

**Fix.** As in [the adapters](623-adapters-in-a-topic-with-other-settings.md), a channel that has lost its first record is an error. A worker fails its loan with that reason, so the conversation is parked and keeps its unread messages.
No client can stop the broker from dropping what the operator has told it to drop. A second group that never commits would keep the records, but conversations would then never expire.

**Tests.** "A conversation that has lost its start does not pass for whole", in `test_turns.py` and `turns.test.ts`.

**Cost.** Such a conversation can be read only with `runnel read`, and must be deleted before its name is used again.
