# Judging streams by a replay of the log

**The problem.** Appends, follows and leases had met no drawn faults. A history can't tell of a closure, a ttl, a producer, or a hold that any client may use.

| Option | For | Against |
|---|---|---|
| New lines and rules for `runnel check` | It would judge real processes too | Each rule must allow for every order of overlapping calls and every fate of the unknown ones. A lease belongs to no client, and the rules for holds assume one. |
| A search for an order that explains the answers | It trusts nothing in the broker | Expiry makes the time part of the state, and a storm leaves many calls unknown. |
| **Replay the committed log through a plain model** | The order and the time are given, so each answer has one right value or a few | It needs the disks, so it is for the simulator only. It reads the log with the broker's decoder. |

These were reasoned, not tried. The model covers whole shards, because lives and tokens are numbered across channels. So it also holds the ordinary topics' lazy
expiry and changes of groups against an eager version. It was written with the broker's rules in view, so a rule that is wrong in both goes unseen.

**What it found: no bug in the broker.** Seeds 4,000,000-4,009,999 ran before leaders were deposed unawares, and 4,000,000-4,019,999 after.
On 113 older seeds every counter is the same with this work as without.

**Can it fail?** The broker was broken in one way at a time. Counts are of 60 seeds unless they say otherwise.

| Mutation | Seeds that caught it |
|---|---|
| A producer's last append is taken again; a send to a closed channel is taken | 41 or more; 33 or more |
| A ttl ignores a suspension | 1 |
| A follow that goes on renews the ttl; none does | 60; 11 |
| A closure wakes no reader; a deletion wakes none | 5; 3 |
| A lease ignores pauses; ignores its round; is not renewed by a follow | 17; 19; 6 |
| Pools are not woken by a lapse | 38 |
| A follow that has renewed a lease leaves its pin | 3 |
| The log's time is 900 ms behind | 60 |
| A first follow does not go behind the log | 1 |
| A timeout is answered without going behind the log | 0 of 300, then 16 of 400 |
| A deposed leader goes on serving a lease | 0 of 300, then 0 of 400 |

The last two need calls to both leaders within a second, and the faults hardly ever brought that. So these seeds now also depose a leader unawares, which gave the second counts.
Only the scripts in `streams.rs` catch the last. Their first version passed under all of the last three mutations: it cut the leader off before it reset its connections, so nobody heard of the reset.

**Where the judge was wrong.** Each seed was run again with the correction, and had the same history.

- 3 seeds: a read was compared with a state in which a forgotten session still had its hold.
- 4 seeds: `Finished` was compared only with the states between entries. A channel can be closed and gone within one.
- 17 seeds: the log's time was compared with the coming of a retry. The entry was from the first try, and had waited for a slow disk.
  That also shows that a ttl or a lease runs from the call, not from its answer, as `idle` does.
- The rule that a holder is awaited for 3 s before its channel is offered took a lease for such a holder. A lease lapses instead, which the model judges.
