# One lookout for all of a node's consoles

## The problem

In an outage everybody opens the console, when the cluster can least afford it. And the channel that is stuck is one in a million, with no
index by age.

## Options

None of the losers was built.

- **Each browser's request makes its own calls.** The cost then grows with the people on call.
- **An index of channels by the age of what is unread.** It would give the exact ten at once, and be written for every send and commit, for a
  page that is seldom open.
- **Spread the figures by beats, through the control group.** Any node would have them for nothing, but not when the control group is down,
  and every cluster would always pay.
- **One client in the serving node, which starts at the first look.** It asks each node for its status, and pages through unread
  channels only where the census has something older than 3 s.

## The choice

The last. With 200 node processes and three browsers, the serving node's HTTP thread took 13 ms of CPU a second, and a picture was 134 KB. Under
`dense-console` at half scale it took 3.7 ms a second (`dev` builds).

The price: consoles on different nodes don't share, the plots begin when the console is opened, and a million unread channels take
half an hour to go through. Every other page is therefore of the oldest place that has not been finished.

A `list` goes through its shard's unsaved records on the engine's thread, so no fixed rate is right for both a quiet and a busy node. Instead a
node rests for 25 times as long as its last call took. In that run, on an overloaded machine, a search by prefix took 1.7 to 7.8 s for 16 of
the 120 shards. A whole name is found by one call, first.

The first list had two kinds, suspended and not. A channel that had just been parked could hide behind ten older ones without a holder, so
parked ones have their own ten.
