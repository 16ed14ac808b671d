# 1173. A long outage left an A2A task working for ever

**How it showed.** A tester of the clients paused two of three nodes for 25 s while nine agents worked. All nine tasks stayed `WORKING`, although their replica lived. After a pause of 13 s, some did.

**Cause.** A save raised at the client's timeout. The SDK then stops the agent, and tries once to save `FAILED`. That failed too, or had a stale version because the first save had been stored after all.

**Fix.** A save is repeated through an outage, as in [entry 1026](1026-a-long-outage-ended-a-stream.md), and also while the cluster is overloaded or its disks are full. It requires a position, so it is stored once.
If a try ended as unknown, and the record after the expected version has this save's bytes, the save has succeeded. A task's first save still fails at once if it certainly had no effect, since no task is then left behind.

The wait has no limit, because any limit would bring the bug back for a longer outage. A cancel is not repeated, since its caller gets the error, and its snapshot would grow stale.

**Tests.** `test_a_save_outlasts_an_outage_and_is_stored_once`, `test_a_save_that_ended_as_unknown_tells_its_record_from_a_rival_s`, and the case `an-outage-leaves-a-task-working`.

**Cost.** A caller that waits for its own message's answer now waits through the outage, where it used to get an error. The replica keeps its running tasks in memory until then. Closing the client ends both.
