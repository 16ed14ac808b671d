# 882. An attack on ties, removals and freezes

The fixes of [880](880-a-salvage-preferred-a-waiting-copy.md) and [881](881-a-lone-disk-forgot-its-removal.md), and the second fix of [757](757-a-short-cut-parked-a-turn.md), were tried at commit 25112ccb, with each node as its own process.
They caused no new bug that was found. The later undoing of 870 was not tried.

## What broke

- [879](879-a-salvage-prefers-a-forgotten-copy.md) showed again: two waiting nodes tied, and 58 of 60 messages were lost in both runs. Commit d143c8d lost none.
- [883](883-a-freeze-passes-for-a-cut.md): a plain freeze is sometimes doubtful.

## What held

Each of these was run once.

- `salvage-prefers-a-waiting-copy`, `old-lone-disk-forgets-its-removal`, `reads-hold-up-a-failover` and `short-cut-parks-a-turn` passed. `salvage-trusts-an-unwitnessed-disk` failed, as expected.
- A serving node's copies won the tie against a forgotten node's old disk. The control group went to the old disk, and so needed a second salvage, but no message was lost.
- Sixty servers were cut off for 0.3 to 2.5 s while they streamed a last attempt. No turn was parked.

## The changed tests

These were read. No Rust test was run, and no mutant.

| Test | Verdict |
|---|---|
| `a_shard_whose_majority_needs_a_waiting_node_goes_on_from_its_best_copy` | Stricter: it gained a tie. |
| `a_disk_from_when_its_node_was_alone_stops_if_it_hears_that_the_node_has_been_removed` | Stricter: it gained a second start. |
| `salvage-prefers-a-waiting-copy` | New. Since 874 it passes without the fix of 880, so it does not test the tie. |
| The second fix of 757 | It changed no test, and added none. |
