# 876. An attack on the last fixes

The fixes of 815, 819, 835, 837, 838, 874 and 875 were tried at commit eda22b35, with each node as its own process. The three bugs below also show with the fix of [880](880-a-salvage-preferred-a-waiting-copy.md).

## What broke

- [879](879-a-salvage-prefers-a-forgotten-copy.md): a salvage loses whole shards that a sound disk had. Commit d143c8d does not.
- [878](878-a-salvage-deletes-forgotten-copies.md): a salvage still deletes good copies. Commit d143c8d does not.
- [877](877-a-newer-backup-after-a-restore.md): the restored nodes can still be the ones that stop.

## What held

- Nine orderly restarts under load failed none of 31,360 sends, and lost none. Each stop took at most 0.4 s. Slow disks were not tried.
- `a-distant-stop-ends-no-turn`, `racing-stops-after-a-skip`, `a-late-load-refuses-a-new-session`, `one-slow-disk-fails-every-page` and `client-cannot-reach-leader` passed in one run each.
  The changes to stops of turns, to loads and to pages were otherwise only read.

## The changed tests

These were read. No Rust, Python or TypeScript test was run, and no mutant.

| Test | Verdict |
|---|---|
| "a stop gets in although records keep coming", in both clients | As strict without a skip. Weaker with one, which passed before and is now expected to fail. That is a real step back, which the known issues list. Any wrong list of statuses counts as the expected failure, so a stop that ended the second turn would go unnoticed. In Python so would a starved stop. The skip's new trigger is right, since the old one would never fire. |
| The set-up of `client-cannot-reach-leader` | As strict. It looks at the links to all nodes, so it excludes more. The fault and the verdict are unchanged. |
| `a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end` | Weaker: 14 ms in place of 40 ms. That follows from undoing the fix, and `page-on-slow-disks-moves-leaders` shows what was given up. |
| `on_a_disk_that_crawls_a_page_shows_no_progress_and_a_delivery_ends_early`, and its mutant | Stricter: a quicker disk, and no pause at all. But neither now aims at the limit of 6 s on a page's rest. |
| `page-on-crawling-disks-moves-leaders`, which is gone | No loss. It was the case that is now expected to fail, with a slower disk. |
| `a_shard_whose_majority_needs_a_waiting_node_goes_on_from_its_best_copy` | Narrower, as the rule is. A node that merely waits is now trusted, and `salvage-trusts-an-unwitnessed-disk` shows the price. It has no tie between two waiting nodes. |
| The mutant `salvage-trusts-unapplied-voters` | As strict. It removes the rule that its test is for. |
| The tests of `history`, and the simulator's check of forks | As strict, with a new name for one method. `a_later_restore_undoes_a_salvage` is new, and lacks the order of 877. |
| `a_node_that_stops_stays_until_its_successor_has_been_elected_over_slow_disks`, and the four cases of 4ee1933f | New. `salvage-deletes-good-copies` empties no node, and so misses 878. |
| Three cases left `expected-failures.txt` | Stricter. They are unchanged, and pass. |
