# A review of founding only once, and a third of changed tests

## The problem

As in [115](115-second-review-of-changed-tests.md): a change to a fault test may hide a bug. Someone who had written none of them read those
below, and attacked [the rule that a cluster is founded once](130-founding-only-once.md). No limit, timing or seed had been changed. **The rule had two holes, and
three tests had become looser than they had to be.** All five are mended.

## The rule

| Attack | Result |
|---|---|
| A member asks for another zone and is removed before the request is dealt with | **It was admitted anew,** since the request named only an address. With one real newcomer that made two, which was taken as proof that a founder has `--join`. The request now names the member, and is dropped if that has gone. |
| The only founder with `--join` is removed, and the operator strikes it from the others' `--peers` | **That was accepted,** since only present founders had to be named. The other two could then found a cluster by themselves. Now all must be named that the disk first knew. A founder that was emptied after the removal no longer knows of it, but it takes all that are left to found. |
| Newcomers ask several members at once, or a new leader of the control group | Only that leader takes the first, and only with nothing on its way through its log. |
| Founders are removed until newcomers hold the shards | Three nodes must stay, so with one newcomer each shard has two replicas on founders. |
| A founder with `--join` admits a node and then loses power | It has stored that it had the flag before it answers anybody. |
| A second founder of three dies after the first was replaced | Safe, but the last founder must be restarted before its replacement is admitted, which is an outage. The operations page now says to take the step while all is well. |

Each of the first two has a test that failed before. The README said to restart a node with `--join`, and not that the flag must stay, nor what happens without it. Now it does.
`grow` at a fiftieth of its load went from 3 nodes to 12, with the fewest moves possible and no violation.

## The verdicts

| Commit | Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|---|
| `db962d3` | Tests of processes, in Rust, Python and TypeScript, restart one founder with `--join` before they grow | The system was changed. | Yes. The other founders keep `--peers`, and the restart comes before the load. After the salvage it comes later, but the old checks are made before it and again after. |
| `db962d3` | An emptied first node that founds a second cluster is started by hand | The system was changed. | Yes. The same command line, and the same end. |
| `db962d3` | The first node of a cluster that grew from one has `--join` when it is emptied | The system was changed. | Yes, for what is promised. No test now has a node without flags called within its half second, which the guarantees leave out. |
| `db962d3` | The bench restarts every founder with `--join` in scenarios that grow | The system was changed. | **It was not.** `chaos` is the only scenario that empties disks, and could no longer empty one of a node that may found. Now the first founder, which is the one that founds, keeps `--peers`. |
| `db962d3` | So does the audit, in `members` and `salvage` | The system was changed. | **It was not,** in `members`, and is mended likewise. In `salvage` any founder may be the only survivor, so all need the flag. |
| `fefdfe0` | `chaos` spares a node from SIGTERM only until it listens | Yes: [it spared a whole recovery](115-second-review-of-changed-tests.md). | Stricter. The handlers are set before the port is bound. |
| `01a8038` | The audit wants exactly one number of seats | Yes: it took either of two. | Stricter. It agrees with `seats.rs`, and the count that it goes by at eight was itself judged at the last rest. |
| `04011b8` | A loan's deadline runs on through a failover | Yes: it asserted a known fault. | Yes. The same 300 ms, around the time that the guarantees now give. |
| `99e45d9` | Two seats may change in one step | The system was changed. | Yes. Only between three and five, where the sizes leave no room for a replacement as well, and there is a new rule for zones. |
| `99e45d9` | The simulator follows exchanges of voters | The system was changed. | **Nearly.** An exchange that only adds has the same voters before its end as after, so a move could have ended in the middle of one unnoticed. That is now asserted, and a broker that was made to do so passed the old rule and fails this one. |

## A fourth review

Again by someone who had written none of them. No limit, timing or seed had been changed to make a test pass. **Four tests were weaker than they had to be,** and are tightened.
The history since `662abb2` has no other change to a fault test but additions. Those to other tests follow new routes, keys and calls.

| Commit | Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|---|
| `2efe5ca`, `821b13f` | The tightenings above, and the simulator asks for a zone as a node does | Yes, or the system was changed. | Stricter. Joiners that ask a node directly are drawn as before. |
| `3ed6259` | A disk counts as bad until its node has learnt its marks again | The system was changed. | Yes, for what is promised: a second bad disk may come once the first node is `serving`, and that now includes this. How much rarer harm became was not measured. |
| `3ed6259` | A restored node with no replica may serve, and two draws are left out | Yes. Such a node has nothing to serve, and the draws asked for what a cluster refuses. | Yes. Any Raft message from a restored disk fails the seed, with or without that check. |
| `60ecf9d` | A new test looks once at 810 ms, where it looked every 20 ms | Yes: it could not see its own limit. | Yes. The limit is the same. |
| `3772cd7` | A `fatal` is excused if the greeting was lost | Yes: [the node did as documented](054-audit-of-narrow-moments.md). | Yes. It takes the code, the flag, a recorded filter and the kernel's word that nothing arrived. |
| `3772cd7` | Deadlines run on, and members overrun long ones too | The system was changed. | Stricter: no deadline is later than by the old rule. The overruns did not starve the pools, with 9 loans to 100 sends as in earlier runs. |
| `07b1c25` | Two topics after founding | The system was changed. | Yes. Still an exact number. |
| `fc4b0b7` | Hostile requests include follows and leases | The system was changed. | **It was not.** They took 8 in 51 of the calls from the other kinds. There are now 1,200 cases for 1,024. |
| `cf92800` | Leases are exempt from the rule for absent holders, and the simulator has a model | The system was changed. | **Nearly.** With the model any call that was awaited could outlive its deadline by 30 s. Now only a follow may, by its own wait. Older seeds have no lease and no model. |
| `cf92800` | Two corrections of the new model, before it landed | Yes, [by its author's account](159-the-log-as-the-order.md). The seven seeds were not traced again. | There was no earlier rule. |
| `521e9bc` | The log's time is compared with a call's first coming, not its retry | Yes: an entry may be from the first try. | **It was not.** Where the first try was lost with its leader, the next leader's clock could be behind by the whole failover. Now it is the first try in the entry's own term. Seeds 4,000,000 to 4,002,999 pass. |
| `ea57fd3`, `8e0d547` | The new act `http` allows `EPOCH_BEGUN_LATE` with a cause, and its writer repeats it | Yes: it followed a sentence that [the table of verdicts](../docs/reference/protocol.md#appends) contradicts. | Yes. It is still a violation in epoch 0, at `seq` 0, and once an append of that epoch has been answered. |
| `8e0d547` | A plant picks only streams that are read back | Yes. | Yes. No rule changed, and it must still be caught. |
| `d5e1d7e` | The published clients across a killed leader, reworked before the first commit | Yes: the client does reconnect. | For readers, yes: the last word waits for the kill, and all 300 are compared in order. **For the producer it was luck** whether an append was repeated. Now the answer to a stored one is lost with the leader, and its repeat must get 204. A repeat without the producer's headers fails the test. |

The Python client does not resume by itself, so its test shows only that its offsets serve for that. The AI SDK's writer is never on the node that dies, as the documents say.

## The fourth review's own changes

A further reader checked these by reading alone. None is looser than what it replaced.

| Commit | Change | Is it as strict? |
|---|---|---|
| `6e41651` | Hostile requests have 1,200 cases | Stricter. The older kinds of call get 99% of the draws that they had before follows and leases; all of them would take 1,215. The test that mixes in appends draws them too. |
| `6e41651` | Only a follow may outlast the deadline, by its own wait | Stricter. Every other call is back at the deadline and a millisecond. |
| `6e41651` | The published producer loses the answer to a stored append | Stricter. Every earlier assertion stands, and there must be exactly one repeat, answered 204. |
| `eba3c56` | The log's time is compared with the first try in the entry's term | Stricter. That try is never earlier than the first of all, and without one the rule goes by the write, which is later still. A retry within one term is still judged by its first try, rightly: the entry is from that. |

The same reader checked `aad163f`, by which a leader keeps its newest untaken messages in memory. The system was changed, and no limit, rule or draw was.
Scripts and three seeds in four turn that off, and so still read every backlog from disk. The other seeds keep 1 KiB, and meet both ways. In tests of processes a small backlog
may now come from memory, but those that harm a disk restart its node before they read it back, which empties that memory. It is as strict.
