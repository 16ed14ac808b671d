# 500. The attack on the fixes to replicas, limits and clocks

Somebody who wrote none of the fixes [320](320-replicas-disagreed-on-a-limit.md) to 324 and [330](330-a-drifting-clock.md) to 335 tried to break them.

## A delete ended a lease

**How it showed.** In `overlapping-faults`, a lease of 600 s got `HOLD_LOST` after 3 s. `delete-ends-a-lease` shows it every time.

**Cause.** Fix 322 let a `delete` end the leases of a name that had nothing else. A name is in that state whenever a channel has expired or been deleted under its lease,
so a late or repeated delete took away a hold, which must outlast its channel.

**Fix.** Such a delete answers `NO_SUCH_CHANNEL` again. Leased names are still counted, listed and bounded. An attach displaces an unwanted lease.

**Test.** `a_lease_outlasts_any_number_of_deletes_and_sees_the_next_life`, with the mutant `stream-delete-ends-a-lease`.

## Under a stopped wall clock, connections outlived their tokens

**How it showed.** By reading. It was not run with real processes.

**Cause.** A node closed the connections whose tokens had expired only when its wall clock showed a new millisecond. New tokens were judged rightly, by the cluster's time.

**Fix.** It also looks once a tick has passed. Nothing changes for a clock that runs.

**Test.** `expired_connections_are_looked_for_although_the_wall_clock_has_stopped`, with the mutant `clock-unchecked-once-it-has-stopped`.

**A wrong guess.** Such a node seemed never to check its clock at all, but every beat from a peer has it do so. The two scripts with a stopped clock in
[`drift.rs`](../crates/sim/tests/simulation/drift.rs) therefore pass without this fix too.

## A lease let an attach past the limit on holds

**How it showed.** By reading, and then in the simulator. A lease and then an attach to the same name left a hold that nothing had admitted, and gave the name's place in `max_channels` back.

**Cause.** Only an attach to a vacant record was checked.

**Fix.** Every attach to a name that has no channel and no holder is checked.

**Test.** `max_channels_bounds_the_holds_on_names_that_have_no_channel`, with the mutant `channel-lease-excuses-an-attach`.

**Cost of all three.** No format has changed. A leased name could not be deleted until [603](603-a-leased-name-could-not-be-deleted.md), and at the limit on holds an attach to a leased or suspended name is refused too.

## What held, and what did not

No way was found to make replicas differ, to expire a channel early by changing settings, or to outlast a fence with a lease.

The clocks of three to five nodes were also run by themselves, in 10,500 random histories of jumps, drift, cuts, pauses, restarts and slow links, with one clock wrong.
While its monotonic clock stayed within 8%, no node's confirmed time was ever more than 106 ms ahead. These remained, and journals 550 to 554 take them up:

- With only two nodes up, a clock that loses time holds the log back, and what began meanwhile ends early by that lag. `slow-clock-and-one-down` shows it. A clock that gains
  makes suspensions late instead, which is why seed 16001239 failed. Journal 330 says what a fix would take.
- A monotonic clock that drifts with its wall clock by more than an eighth can pass its time to a restarting node that hears no other. To the first node, that looks the same as a peer that has rebooted with a wrong clock.
- Over slow links the log lags by the delay of one way, which passes the tolerance of 400 ms from a round trip of about 1 s on.
