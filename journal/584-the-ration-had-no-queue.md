# The ration had no queue

**How it showed.** On full disks, one of hundreds of consumers could be refused with `OVERLOADED` until its deadline.

**Cause.** Each heartbeat's ration went to whoever asked first.

**Fix.** A refused connection joins a queue, in which subjects take turns. Each heartbeat first sets room aside for the next calls of those at its front. Letting the calls themselves
wait would have held up the session's later calls, including its deletes. The commands that delete now repeat a refused call until their deadline, so that they keep their place.

A queue of connections was not enough. The mode `full` has 300 consumers on one connection, and with that queue 7 of its 49,033 calls were still refused for 30 s. So a call
that is refused twice now gets a place of its own, by a hash of its kind, topic, channel and group.

**Tests.** `index_room::on_full_disks_each_of_hundreds_of_consumers_gets_its_turn`, and `ration::tests`.

**Cost.** Room that is set aside for a client which does not ask again within 5 s goes unused. While a queue is long, a client that asks only once is always refused.
Callers over HTTP share their node's connections, so their subjects take no turns. Up to 1,024 calls have places in each share.
