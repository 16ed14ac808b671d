# A recycled segment is dropped from the system's cache

## The problem

With 12M channels an idle cluster was sometimes charged twice the writes of one with 12k, [for fewer bytes](077-what-an-idle-cluster-does.md).

The run that was charged 337 KiB/s had taken 129 segments from recycled files, and one that was charged 155 only 10. A run with 12k channels never fills a segment. A recycled
file keeps the large pages that the writes of its former life left in the cache, and a small write is charged for a whole one. Writing 512 bytes and syncing, on ext4:

| The file | Charged for each |
|---|---|
| New | 4 KiB |
| Once written in pieces of 32 KiB | 32 KiB |
| In pieces of 256 KiB | 256 KiB |
| Either, and then dropped from the cache | 4 KiB |

## The choice

A file is dropped from the cache as it becomes a spare (`edb1c5f`). Nothing in it is read again. The price is that the log must get new pages, as it does for a new file.
In `dense` with a `history` of 2 s, where the log writes 110 MiB/s into recycled files, the charge fell from 711, 736 and 768 MiB/s to 140, 142 and 140. Its CPU and p99
[were no worse](145-waking-together.md). We did not look whether the device writes any less.

## What is left

In the [six later runs](../bench/results/quiet.json) with 12M channels no file happened to be recycled, and the old code too was within 10% of its runs with 12k. The new one was charged 106, 108 and 94 KiB/s,
against 156, 138 and 98 with 12k. All have the same 480 entries, but in 600 to 1,542 syncs, each of which costs at least a page. So two pairs of three differ by more than the target's 20%,
with the larger cluster the cheaper. We left the round of entries where it is.
