# A worker's death behind a relay was never counted

## How it showed

Behind a load balancer most connections are relayed. In `poison-behind-a-relay` one message killed 15 workers, with `max_attempts` of 3, and was never parked.
In `turn-behind-balancer` it killed 16 servers, each takeover took 3 s, and innocent conversations on direct connections were parked instead.

## The cause

The leader could not tell whether the worker or the relay had closed a relayed connection. A node's failure must not count, so nothing did (journal 277).

## The fix

The relay follows the lengths of the frames that it copies. When its client closes after a whole frame, it sends the leader one more request, `hung_up`, and the
leader treats that as it does the close of a direct connection. A relay that fails sends nothing. A client that sends the request itself only reports its own death.

Telling a reset from an orderly close would have needed no new request, but a proxy between two nodes may turn one into the other.

A worker that dies in the middle of a frame is still not counted, since nothing can follow half a frame. Its loans move after 3 s, as before. [564](564-a-death-in-the-middle-of-a-frame.md) has since fixed that.

`turn-behind-balancer` then passed in one run of two. In the other, takeovers were quick and no innocent conversation was parked, but the poison killed three servers and was not lent a
fourth time within 50 s. Probably every server had an isolated loan already, which is the bug of `isolated-turn-waits`, fixed in [561](561-isolated-turns-stood-still.md).

## The tests

`relays::a_relay_tells_the_leader_that_a_worker_has_hung_up` with real processes, `worker_deaths::a_worker_s_death_behind_a_relay_counts` in the simulator, and the mutant
`death-behind-a-relay-is-not-counted`.

## The cost

The client protocol has one more request, which only relays send.
