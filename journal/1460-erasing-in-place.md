# Erasing in place

## The problem

Reclaiming leaves a segment alone while half of it is alive, and compaction seldom reaches an old key. The case `erasure` found a deleted
body in 3 files and its channel's name in 10, a minute later. Nothing bounded that time.

Names are the harder half. Commits, attaches and refused sends name channels in the log, and no list of contents covers them. So no segment
of the log can be shown to be clean without parsing it.

## The options

Only the last was built, so the others have arithmetic and no measurements. Take 1 TB of messages of 512 B, of which 0.1% of the conversations are deleted in a period.

| Option | Written in a period | Why not |
|---|---|---|
| Reclaim every segment that has a dead message | Up to 1 TB, and a moved entry for each of 1.6 billion messages | With thousands of conversations interleaved, nearly every segment has one. |
| A key for each channel, which is destroyed | Nothing | Names are the index's keys, and every message would pay for encryption. |
| **Zero the dead bytes where they lie** | 35 GB, of which 25 GB is the index | Chosen |

The first time, everything outside a segment's listed messages is zeroed, which removes the other commands without parsing them. That writes each byte
that lives long enough a second time. A pass begins two hours after its cutoff, so with the default `history` those segments have been reclaimed by then.

The price is that synced bytes now change. A read that fails its checksum must ask whether the message is still listed, and the contents are committed before any zero is written.

## Knowing that nothing has died

A death writes nothing. But lives are numbered, so the lives given out less the channels that exist count all deaths. A scan of a topic's records gives that,
the number of messages that have left the history, and the earliest time at which anything can expire. A topic is scanned only if a checkpoint has changed it or that time has come.
The scan also leaves two bits for each life, by which the lists of contents are judged without reading a message.

## Figures

`scripts/background-work MB erase`, one node, 32 cores of an AMD EPYC, nothing in the page cache, three runs, under 0.4 s of CPU stolen in each. Each time includes a fixed 1 s.

| `runnel cluster erase` | 0.38 GB | 4.07 GB | At 4.07 GB: read; written |
|---|---|---|---|
| The first | 2.30 to 2.31 s | 7.6 to 8.1 s | 4,180; 4,260 MB |
| Nothing has died | 1.29 to 1.30 s | 1.53 to 1.54 s, with 47 ms of CPU at most | 3; 1 MB |
| 0.1% deleted | 1.79 to 1.80 s | 3.6 to 3.8 s | 143; 147 MB |

Stripping runs at about 650 MB/s. The disk writes 2.6 GB/s, so the roofline is about 1.3 GB/s. It reads, writes and syncs 1 MiB at a time on one thread, on purpose.
The effect of a pass on live latency has not been measured.

## What failed, and wrong guesses

- **I meant to rewrite only the index's tables that hold names, a few at a time.** `lsm-tree` has a public trait for strategies, but its argument's type is private. So the whole
  index is rewritten. Its full compaction allows no other merge, and checkpoints stop at 128 new tables. A large index is therefore merged level by level, and gathers new tables from inside those merges.
- **The spares were forgotten at first,** and the searches of raw files failed at once. They are removed last, since the pass itself makes dirty ones.
- **A scrub that a pass had overtaken took many seconds for one step.** Each zeroed message had its segment's contents decoded again. I had judged that path to be rare.
  A run under load showed it, because the scrub's view kept the old index alive. The last segment's offsets are now remembered.
- **A node that was cut off never called itself overdue,** because the confirmed time stands still there. A test that was written for a mutant found it.
- **Data that was set aside is not erased.** It can't be judged, and may be the only copy of something. Status names it, and the command waits for it.

Of 1,260 seeds that erase during their faults, two failed, both because the check waited for a node that had been removed. With a planted bug that zeroes one byte too many, 260 of 260 fail.
With one that erases unread messages, 159 do.
