# 603. A leased name could not be deleted

**How it showed.** `channel list` showed a name that had only a lease, and `channel delete` answered `NO_SUCH_CHANNEL`. The name kept its place in `max_channels` for as long as the lease was renewed.

**Cause.** [322](322-invisible-leases.md) let a delete end such leases, and [500](500-the-attack-on-limits-and-clocks.md) undid that, because a hold must outlast its channel.

**Fix.** No rule in the shard can keep both. A name with only a lease looks the same whether its lease is unwanted, or awaits the next life while an earlier delete comes again, forced or not. So the operator
must say which is meant. `runnel channel delete --end-leases` deletes what there is, displaces each lease with another and detaches that, which promise 5 allows. Without the flag, the refusal now says why the name is listed and names the flag.

**Test.** `commands::a_leased_name_is_deleted_only_when_the_operator_asks_to_end_its_leases`, with the mutant `bounds-leased-name-stays`. `delete-ends-a-lease` still passes, and `invisible-leases` now uses the flag and requires that the names go.

**Cost.** No format has changed. It takes several calls, so it also displaces a holder that attaches between them, and it is refused while the disks have room only for deletes.
