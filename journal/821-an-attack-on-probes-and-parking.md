# An attack on probes, doubtful deaths and a holder's `resume`

The fixes of [750](750-a-report-behind-two-relays.md) to [756](756-damage-to-a-dead-copy.md) were attacked at commit 5c9a42ae, with every node as its own process.

**Found.**

| Bug | How often | Cause |
|---|---|---|
| A cut of 2 to 3 s during a last attempt parks a healthy turn for good. Before [751](751-a-parking-that-ended-by-itself.md) it recovered. | 28 of 150 turns, and none without the cut | The cut ends in time for the probe, but the server's `extend` still waits for TCP to send it again. So the death seems certain. |
| A vanished machine costs no attempt if 256 loans of its shard are due before its own. | 3 of 3 runs, and not with 100 loans | Each tick looks at the same first 256 loans. |

A stop during an operator's suspension now commits the parked message, but cannot resume. The channel stays parked with no attempts, and its first unread message may be the next turn's.
A `resume` or another stop mends that. A `skip` of that message fails a harmless turn.

**Held.**

- Each of 30 vanished workers was counted, with 1, 3 and 7 nodes, with a deadline of 3 s, and with round trips of 500 ms between nodes.
- None of 96 blocked workers with full sockets was counted. With 3% of packets lost, one of 48 was, until it woke.
- Cuts of 2 to 26 s parked none of 153 last attempts in an ordinary pool.
- The back-off of 10 minutes survived a restart of all nodes, lent nothing, and ended in a parking. A holder's commit does not shorten it for later messages.
- A message that freezes servers was parked after three of them, with `max_attempts` of 2.
- Behind two relays all 24 deaths counted, half of them in the middle of a frame. This ran without tokens.
- A stop, eight stops at once and an interruption each ended a parked turn and kept its text, in Python.
- In three runs of 2 minutes, workers were ended and cut off while nodes were killed, paused and cut off. All 15,866 acknowledged messages were delivered, and none of the four parkings ended by itself.

**The unsafe block** in `Link::is_acknowledged` is sound. The struct has only integers and is zeroed, the system is given its true size, and the link owns the socket throughout.

**The changed tests,** judged by reading them.

| Test | Verdict |
|---|---|
| The checker's `check_attempts` | Weaker than it need be. After one attempt too many it accepts any back-off, so an ordinary one passes in place of a parking. It should require one of about 10 minutes. |
| The checker's `parked_until` | Weaker in the same way: any back-off keeps an inspect from showing that a channel is not parked. |
| The simulator's model | As strict. It takes a death's evidence from the log, so only the tests of `worker_deaths` check that choice. They have no retransmission delay, and so miss the first bug. |
| `a_cut_during_a_last_attempt_leaves_nothing_parked` | As strict, with the same limits. |
| The test of a holder after a last attempt | As strict for a cut. Its old case, a slow reconnect, now parks for good and is an expected failure. |
| The tests of distant relays and of `relays` | Stricter. |
| The story `holds`, `http_holds` and `calls.test.ts` | As strict. Each requires the refusal, and then an operator's `resume`. |
| The repair test of 756 | As strict. The live copy is always among those damaged, and the limit and the one excuse are unchanged. |
