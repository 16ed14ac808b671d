# 5316. A damaged message's turn had no event

**Found by** a review ([3980](3980-a-delete-names-its-end.md)). If a skipped message was damaged, the deletion of its conversation reported neither that turn nor the sound ones that had been skipped after it. Their usage was never billed.

**Cause.** One read began at the oldest skipped message, and its refusal dropped them all.

**Fix.** The deletion reads around damaged records. A turn that had started is known by its `start`, so a stand-in takes its message's place. It counts only if the replay then shows that turn as skipped, since the `start` may be an earlier turn's.

**Cost.** A key is made of the message's time too, so this event's key is not the one that the handler had. If a server had reported the turn and died before its commit, the turn has two events.

**Still open.** A turn that never started has no event. Its id was only in the damaged record, and nothing even says that this was a message: operators also skip damaged titles, stops and checkpoints. It has no usage and has run no tool.
For the same reason an event's `parent` is null if the turn before it can't be read, and can then differ from an earlier copy. Storing it in each `start` would mend only later turns that have started.

**Tests.** `test_turns_damage.py`, which damages a real node's disk.
