# 1174. An A2A cancel dropped artifacts that subscribers had been shown

**How it showed.** A tester of the adapters cancelled streaming tasks at another replica. With an artifact of 2 kB every 2 ms, 59 of 60 cancels lost 1 to 7 stored artifacts for good.

**Cause.** A cancel read the task, and then appended a snapshot with no condition. A load starts at the last snapshot, so it missed what was saved between those steps. [Entry 1170](1170-a-cancel-erased-rounds.md) had only narrowed that gap.

**Fix.** A cancel appends its snapshot only at its caller's version. If that is stale, it appends its status alone, which points at the last known snapshot, and readers apply it to all that precedes it. That needs no version, so a busy agent still cannot starve it.
When the agent's `cancel` writes nothing, the SDK passes a whole task as the event. If that differs from `prev` only in its status, it is stored as a status too. An application's own save of a cancelled task with other changes still overwrites, as the SDK's interface asks.

**Tests.** `test_a_cancel_keeps_what_is_saved_just_before_each_of_its_appends`, and the case `a-cancel-drops-stored-events`.

**Cost.** A stale cancel makes two appends. The SDK's cancel keeps the last status's message, and a replica of an earlier release shows that message in the history too. So does any replica, if a newer status won the race.
