# Telling a vanished machine from a blocked process

**How it showed.** The check of the promises found that a worker whose machine vanishes costs no attempt ([616](616-a-vanished-worker.md)).

**Cause.** The leader saw only silence. A handler that blocks its process is silent too, and its overrun must not count.

**Fix.** A blocked process still has a system that acknowledges what TCP brings. So 1.5 s before a silent worker's deadline, the leader sends it a `Pong`, and the driver reads the socket's `TCP_INFO`.
If nothing is acknowledged for 1 s, the overrun counts as a [doubtful death](751-a-parking-that-ended-by-itself.md). The same goes for a connection that is about to be closed after a minute of silence.
Any later request takes the attempt back. A leader that was paused, is overloaded or hears no other node counts nothing. A suspension has ended the loan, so there is none to count.

| Option | Why not |
|---|---|
| Count every long silence | A blocked handler's overrun would count. |
| TCP keep-alive or `TCP_USER_TIMEOUT` | Both end the connection, so a short cut would cost more than it does now. |
| Probe at the deadline | The channel would be lent again a second late. |

**What is left.** A relay or a proxy acknowledges for its client, so a machine that vanishes behind one is not noticed.
[950](950-a-relay-hid-a-vanished-worker.md) fixes that for relays. Nor is a machine noticed with a deadline under 3 s, or by a node that does not run on Linux.

**Tests.** `vanished-worker` and `blocked-worker`, and in `worker_deaths`: `a_message_that_takes_machines_down_is_parked` and the two tests of workers that only seem to have vanished, with the mutant `vanished-worker-is-not-counted`.

**Cost.** One `Pong` for a silent worker near a deadline, and a system call every 12 ms at most until that is acknowledged. The call is the node's only unsafe code.
A worker that is cut off at its deadline has one attempt counted until it is back, as a server of turns has.
