# 1170. An A2A cancel erased the rounds that other replicas had run

**How it showed.** A tester of the clients began a task on one replica, sent five follow-ups to another, and cancelled it at the first. The task then had one message and one artifact of six, for good. No fault was needed.

**Cause.** Version 1.4.1 of the SDK keeps a cached task on each replica that has run a round, and applies the agent's `CANCELED` status to that copy.
A cancel needs no version ([entry 273](273-tasks-and-transcripts-as-records.md)), so the store took the old copy as the last snapshot.

**Fix.** A cancel by a status event loads the task. If the caller's version is not the latest, the event is applied to the stored task instead. The append still requires no version, so a busy agent cannot starve it.

Every other save requires its version, and the SDK reloads after a conflict. The SDK also cancels with a whole task as the event, but only with one that it has just read. That still overwrites, as its interface asks.

**Tests.** `test_a_cancel_from_an_earlier_round_keeps_the_later_ones`, and the case `a-cancel-erases-other-replicas-rounds`.

**Cost.** A cancel reads its task once more.
