# 918. A message was dated a millisecond before its send

**How it showed.** A tester of the clients noted the time, sent a message, and read since that time (`since-rounds-up`). After [763](763-a-start-was-rounded-up.md), up to 2% of those reads still left the message out, although all clocks were one machine's.

**Cause.** That was put down to the doubt of slow links, but it had two causes of its own.

- A peer reports its wall clock in whole milliseconds, rounded down, and the leader took that as exact. Two such readings could outvote the leader's right clock by most of a millisecond.
- A turn read the clocks when it began, and again only after 5 ms. A message that arrived meanwhile got the earlier time.

**Fix.** A peer's reading is a range that takes in the whole millisecond. After each read from a socket, the node tells the broker the time again if the wall clock has reached another millisecond.

**Cost.** A long turn reads the wall clock and votes once in each millisecond, as a series of short turns always did. A clock that is ahead can carry the time a millisecond further.
A message's time is still the cluster's, so a caller whose clock is ahead of that must allow for the difference.

**Tests.** `peers_that_round_their_clocks_down_do_not_hold_the_time_back`, with the mutant `clock-peers-rounding-holds-the-time-back`,
and `calls::a_message_that_arrives_during_a_busy_turn_has_no_time_from_before_its_send`, with `clock-turn-dates-what-came-later`.
