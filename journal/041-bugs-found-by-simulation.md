# Bugs found by simulation

A seed means what it did only at the commit that is named. So each bug also has a test of its own, which fails without
the fix. The scripts are in `crates/sim/tests/simulation/found_here.rs`.

## A shard stopped for good after two bad disks in a row

**Symptom.** Seeds 274 and 317 at e9f19df: after healing, one replica campaigned for ever, and the other two were learners.

**Cause.** C had been wiped and rebuilt, and said that it was whole as soon as it had applied its own promotion. But only a
later entry records that one is committed, and a quiet shard has none. C restarted and was a learner again. Then A, the
leader, was wiped, as the contract allows once C is whole. B and C both had the promotion in their logs, neither knew it to
be committed, and so the only voters that they knew of were B and the lost A.

**Fix.** A replica notes in the log which change of members it has applied, and counts as rebuilt only when that is durable.

## An idle holder got nothing for 15 s after its node lost power

**Symptom.** Seed 84 at e9f19df: a hold was neither served nor told, 10 s after healing.

**Cause.** The leader lost power, came back and was elected again. Its clients' connections were dead and silent, and it is
only a new leader that announces itself, on connections that it has. A client that awaits no answer found out at its next
ping. The same follows any power cut of all nodes.

**Fix.** An idle connection is pinged after 5 s. Having followers announce new leaders too would help with one node, but
not with all.

## Clients waited 3 s after a handover was called off

**Symptom.** Seed 95 at ab2788a: one node lost power, and a send to a shard that it did not even lead took 3 s.

**Cause.** The leader offered the shard to that node, and sent its clients away. After 500 ms it took the shard back, and
said so in the same term, which clients took for old news. They were waiting for the dead node to answer an `Open`.

**Fix.** A pushed route of the known term is followed if the shard is not open. The test is among the client's.

## Replicas disagreed on a record's round

**Symptom.** Seed 17 at e9f19df, and 53 more of the first 2,000: two checkpoints at the same entry differed.

**Cause.** A suspension raised the round even without a holder. When it ran out the record was vacant, and one replica
dropped it while another still had it, so the next life began with different rounds. No client could see that, since an
attach resets the round, but the state was no longer a function of the log.

**Fix.** Only a hold has rounds.

## The judge took parking for a mistake

**Symptom.** Seed 443 at e9f19df: "parking does not agree with the attempts and their limit".

**Cause.** A commit came after the `fail` that parked the channel. It clears the attempts, and only `resume` ends parking,
so the broker was right. The judge required parking exactly when the attempts were used up.

**Fix.** It also allows parking that an earlier `fail` may have caused, if something may have cleared the attempts since
and nothing has certainly lifted it. Its tests plant parking after a resume, and parking that no `fail` caused.

## Two overloaded nodes waited for each other for good

**Symptom.** Seed 82777 at e4e7b08, on two nodes: after healing, no call was taken.

**Cause.** A node that is far behind drops its leaders' entries until it has caught up. "Behind" included the entries of the shards
that it leads, which wait for other nodes. After a partition each node had too many of those, and so refused the other's.

**Fix.** Only what a node's own disk owes makes it drop entries.

## A suspension ended early after a restart with a wrong clock

**Symptom.** Seed 25841 at e4e7b08: a suspension was given a resume time 4.5 s in the past.

**Cause.** All three nodes lost power. Two came back and were vouched for, and one of their clocks was minutes behind. Of two clocks
the lower wins, so the log's time went on from its last entry, and jumped when the third was heard. The guarantees had listed this as an
exception, but it is one wrong clock, which the contract tolerates.

**Fix.** A node does not serve until it has a running node's time, two clocks that agree, or three; and a reading counts only if an
echo shows it to be recent. Our first fix let `vouch` waive that, and the same seed failed again.

## The time fell behind with one node away and another's clock wrong

**Symptom.** Seed 46764 at 57c219e: a resume time 460 ms too early.

**Cause.** With two clocks that disagree, the time runs by the monotonic clock alone, and this one was 9% slow. The error had no bound.

**Fix.** In that state the time keeps pace with whichever wall clock has not jumped, at no more than a monotonic clock could lose.
That alone did not mend the seed: the last readings of two silent peers, carried on by the same slow clock for 3 s, had outvoted
the node's own, until it no longer looked near. A reading now lasts 350 ms.

## Five more, in seeds 100,000 to 299,999

At fe29e0a, when the first 100,000 had all passed.

- **107168 and 177709: the time followed a clock that had stepped half a second.** The fix just above had let "near" widen with the
  time since the last look. It no longer does. A slow monotonic clock that is paused for seconds, while no two clocks agree, can
  therefore still fall behind, which [070](070-two-bounds-on-the-time.md) ends.
- **219064: sends were refused for good.** A node's disk hung while it was nearly full, so it never said that it had room again. A
  follower whose disk is slow or hung no longer counts as full.
- **132740: "an acknowledged commit was lost"** was the recorder's mistake. The commit was of a group that was then removed and added
  again, within one turn of the control group, so the history never showed it gone. The group's ids, 9 and then 14, settled that. The
  recorder now compares ids.
- **103950: a hold was still taking its backlog when its 10 s ran out.** Its window allowed no more: see [071](071-a-backlog-through-a-small-window.md).

## A read ahead of the write

Seed 1000129: a leader read an entry back for a new learner from a place in its log that was not written yet, and took its own
healthy disk for damaged. Reads of messages had always waited for the sync; reads of entries now do too.

Its script is in `found_here.rs`. Only entries that have been carried forward can be out of memory and not yet written, and the read
must fall in a segment that exists: in one that does not, it counts as reclaimed and is made again. Our first script missed the bug for that reason.

## A leader that had not heard of a topic

Seed 1104093: a node was elected before the description with a new topic had reached it. It looked names up only there, so it answered a
retried attach with position 0-0, and called a good hold lost. Its own log had the topic all along, and a leader now goes by the newer of the two.

## Two in the last 120,000

At 8e72ca0.

- **1030058: a send was acknowledged with one copy,** just after a single node had written its second voter's promotion. Members change when
  an entry is applied, so what followed the promotion in the same sync was still committed alone. A lone voter now proposes nothing until then.
  Its script is in `found_in_moves.rs`.
- **2020228:** a loan with a deadline of 4 s lasted 14 s. Its shard was handed over four times in 7 s, and each new leader began the
  deadline afresh. Nothing is lost or doubled, but a stuck member kept its channel for as long as handovers went on. Now `reattach`
  [says how much has passed](138-a-deadline-that-runs-on.md). The test is unchanged.

## Known only from a checkpoint

Seed 3000131: "a move ended too soon". A node was stopped inside a checkpoint, which turned out to be there at its next start. That had the end of
an exchange of voters, and its log and notes did not, so it reported a change that the simulator had never seen it store. The start syncs what it
finds, so nothing was at risk, and the assertion could have been taught this. We made the node note the change again instead, before it reports it: one
small write, and a move's end rests on the log alone. The test is unchanged, and there is no script.
