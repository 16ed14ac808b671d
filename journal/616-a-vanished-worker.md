# A worker whose machine vanished cost no attempt

[752](752-a-vanished-worker.md) has since fixed this for direct connections.

**How it showed.** The contract counts a pool worker's death as an attempt, and the documents except a machine that vanishes (G8 in [the list](../tests/audit/PROMISES.md)).
In `vanished-worker` a worker takes a job, and all of its packets are then dropped. At 897f395 the job was lent again at its deadline, as attempt 1. So `max_attempts` does not bound
the machines that one message can take down. Nothing is lost.

**Cause.** A death is inferred from a connection that closes, or for turns from a loan that overruns on a silent connection. Other pools do not use the second sign.

**Not fixed, and no fix has been tried.** In other pools, a handler that blocks its event loop past the deadline looks the same, and the documents say that an overrun counts as no attempt.
TCP keep-alive could tell the two apart, since a blocked process's kernel still answers. But it does not probe while data is unacknowledged, and a leader that is cut off from its clients would count all of them.
