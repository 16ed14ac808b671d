# 980. A library's lease displaced a holder that it had not seen

**How it showed.** A tester of the clients found two forms, with no fault.

- A stop or an interrupt of a postponed turn cancelled the next turn, whose handler then ran twice, in 38 of 300 tries (`stop-restarts-the-next-turn`).
- A handler of `Pool.run` let go of its loan and raised. A named holder that had attached in between got `DISPLACED`, and its message was charged with the attempt (`failed-handler-displaces-a-holder`).

By reading, `runnel channel delete --end-leases` could likewise displace a holder that had attached since its inspect.

**Cause.** Each decided on a lease from an inspect, and a lease takes the channel from anybody. Entries [652](652-a-stop-relied-on-a-living-worker.md) and [761](761-a-late-stop-resumed-the-next-turn.md) had accepted that as a cost.

**Fix.** Only the shard can close that gap, so `lease` has an optional condition: a committed position, and the kinds of hold to spare. It is checked as the entry is applied.

| Caller | Its condition | Why that is enough |
|---|---|---|
| A stop | The committed position that it saw | A worker commits the stopped turn's message before it starts the next turn. Either that commit refuses the lease, or the lease refuses that commit. |
| A stop that saw a pause | Also, no loan | A paused channel has no loan, so any loan is newer than the stop. |
| `Pool.run` | Its loan's committed position, no attach and no lease | It still displaces a worker that has the same message, or [nothing would be counted](651-a-handler-detached-and-then-raised.md). |
| `--end-leases` | No attach and no loan | Either has ended the lease already. |

A stop whose lease is refused inspects again. The lease that commits a turn's output needs no condition, since nobody else holds outputs.

| Option | Why not |
|---|---|
| Require the token that the inspect saw | That holder may already be the next turn's worker, just before its `start`. An inspect would also give every reader the tokens of leases. |
| Take no lease while there is a holder | A worker that is about to suspend the channel must be fenced, since it may die straight afterwards. |

**Cost.** `Call` has a new optional field, and a lease's entry has the condition, so the formats were pinned again. A lease without a condition has the bytes that it had.
A node that does not know the field ignores it. A handler's failure is not counted if a named holder has the channel by then.

**Tests.** `a_lease_whose_condition_fails_displaces_nobody`, with the mutant `lease-condition-ignored`. In Python and TypeScript, "a late stop leaves the next turn's worker alone" and those of a
handler that "displaces no" holder. All of them fail against a node that ignores the condition. The command line has `ending_leases_displaces_no_other_holder`, with the mutant `cli-end-leases-displaces-a-holder`.
