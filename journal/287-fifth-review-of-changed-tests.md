# The fifth review of changed tests

A reviewer who wrote none of the code read every change since `e01659d` to an existing test, checker, model, audit rule, scenario, mutant or stated
guarantee. The question for each was whether it is as strict as before, or tests behaviour that was replaced on purpose. The review covers the commits up to `7f70b17`.

## Two failed seeds that had only changed their course

Both passed again after unrelated commits, and neither had been fixed.

- **Seed 7,000,043: the system was wrong.** A shard had refused sends for more than 10 s, and then its full node died. The leader stopped refusing, could commit nothing, and reported
  for 3 s that it served, which breaks promise 12. Seed 7,000,109 still showed it. A leader now reports the shortage until its end has been committed (`941a66f`), and 260 seeds with small disks then passed.
- **Seed 15,000,786: the test was wrong.** An idle client had not yet noticed a power cut, and wrote its attach to the dead connection. The drawn session age of 3.2 s had run out, so
  promise 3 required the outcome unknown. The check now attaches once more, only for that outcome and only if the session age has passed since the fault, within the same 10 s (`176a3c4`).
  With that change alone the seed passes at `bdb397e`, where it failed.

The reviewer wrote both changes, and someone else checked them.

## Weaker than necessary, and now strict again

| What | The weakness | Now |
|---|---|---|
| The exception in `sim/src/repairs.rs` for a node without witnesses | It rested on the node's own gauges, so a node that waited needlessly would have excused itself. | The injected faults must also have left it too few witnesses, and allowed an excuse. |
| The same check's reason to wait | A replica could wait whenever its log ended in a later term than the other's, even if the other had the entry. | The other must have applied less, and have synced a different entry at that index. |
| `failover::status_names_the_shards_whose_majority_lacks_witnesses` (`f6883cd`) | Only the JSON had to name the shards. | The printed text must name exactly those too. |
| `disk_space::two_replicas_with_room_go_on…` (`82a5815`) | Any three of four replicas could be the ones that wait. | They must be those of the three shards with channels. |
| Two scripts with full disks (removed in `970306e` and `25b060b`) | Their mutants moved to unit tests, and nothing played the stories any longer. | Both are back, and pass. |
| The test of the timeout floor (`dc5b20d`) | It paused three of the other nodes, and not all. | It pauses all eight. |
| `worker_deaths::a_leader_that_was_paused…` (`c16e5e7`) | It was sharpened for a dead worker, and lost the case of a living one. | Both cases run. |
| The audit's count of attempts | A connection that closed after a loan had been suspended or failed still excused an attempt. | It no longer does. The short audit passed, and caught 56 of 56 plants. |
| The table of failures, for a relay that fails | Its times added up to 11 s for an idle holder, beyond promise 11. | It says 10 s, and a new script requires that. The slowest of 45 trials took 9.0 s. |

The stricter check of repairs passed in 600 seeds from 13,000,000 on.

## As strict as before, or tests of behaviour that was replaced

| Test | Verdict |
|---|---|
| Larger new disks in a crowded seed (`9f98645`) | The test was wrong. The exception needs a node that is full with one shard, whose unread messages alone leave less than twice the threshold of an empty disk. |
| The simulator keeps a damaged disk's recent log | It follows the node. It still forbids distrust of a healthy disk, and now also any vote during a repair. |
| `found_here::a_node_returns_to_its_peers…` | Its assertions are unchanged, and blocking relays restores its premise. |
| The 2 s for a node that returns out of reach after a power cut | The script is new, and a kill keeps the limit of 1 s. The client must first find its old connection silent. That took up to 1.8 s, which the table of failures states. |
| Older scripts that stall a client, now that a relay could rescue it | Every mutant that names such a script is still killed. |
| The tests that use the shortest lease | They test the lease's rule and not its length. All 11 `lease-*` mutants are still killed. |
| The unit tests in `loans.rs` | They test the exact rule that replaced a guess, and add that one loan holds up no other. |
| `draining.rs`, the tests' ports, and TypeScript's "a refusal by the library blocks…" | Races in the tests were removed. The last now keeps its promise from being collected, and checks one more refusal. |
| The chat in a browser | The example was rebuilt on turns. A frozen server must be out for longer than the new deadline of 4 s, and a reload rightly moves no turn. It adds a second device and a stop. `test_a_worker_that_wakes_up_late_changes_nothing` replaces the removed test. |
| `test_package.py` | Each of the three pages that it leaves out is run by another test, and the other snippets must now be whole programs. |
| The checker's and the audit's rules for attempts, lending and parking | A worker's death now counts. They allow one only for a client that was gone, frozen or cut off. |
| The model's follows and closures, `rights.rs`, `formats.rs`, the hostile generators and the clients' stages | They gain new fields and calls. |
| The mutants whose text was changed | Each plants the same bug. The eight that were run are killed. |
| `test_console_access.py` | Stricter: it tries one more guarded route. |
| The two tests in `reserve.rs` that failed now and then | They are unchanged. The system was fixed (`7b42215` and `0cfd989`). |
| `chaos` | Stricter: the same faults, and a judge of promises 11 and 12. |

## Guarantees that are narrower than at `e01659d`, or than they read

| Guarantee | Why |
|---|---|
| A loan's commit that was made in time is refused if its leader sleeps more than 1 s past the deadline. | The leader cannot tell it from a late one, and a delay in the network always had this effect. Nothing is lost. |
| A living pool worker had 3 s to reconnect, and now has 0.5 s. It then loses its loans, and an attempt is counted. | A dead worker must be replaced within 1 s. |
| A TypeScript sender that never looks at its results can stay refused for as long as it keeps sending. | Promise 2 forbids the hole, and only the garbage collector knows that a promise was dropped. Such a sender sees no error. |
| Data that a node has set aside can be deleted before its rebuild has ended. | Only if the rebuild has no room, and other nodes offer every shard. |
| Promise 11 takes a round trip of more than 600 ms for a cut link. | Witnesses must record a write within 900 ms. |
| "Automatic repair never stops a shard that was serving" holds for healing, but not for damage. | A leader that finds damage while a node is down stops its shard until it has a new copy, which needs room for two. Promise 10 requires that, and promise 11 excepts it. |

## Attacks on the new code

These were made by reading, and none broke promise 1, 5 or 10.

| Attack | Why it fails |
|---|---|
| A repair installs a checkpoint and drops entries that the replica confirmed | It takes none from before its applied entry, and keeps what follows a matching one. After one that does not match, nothing can be committed. |
| A repaired or log-only replica forgets a lease that it granted | The leases outlive the copy, and a start with a new index assumes the longest. |
| A stale offer of a log replaces a committed entry | The candidate's last term is no later than the offer's, so it is in no later majority, and it leaves its term. |
| A restart gives the entries that a checkpoint has kept a wrong base | The base is an applied entry, whose term cannot change. Recovery still compares the log with the checkpoint. |
| A client gains a node's rights through a relay | The relay writes a client's preamble itself, and shows its certificate only for a client that showed one. |
| A welcomed client asks for a relay, and fills the buffer of early requests | Only a first `Hello` is heeded, and the connection is handed over after that frame. |

One wait is longer than it need be. A node that has lost both witnesses pledges to excuse the first. If it then replaces its index, the pledge binds it as after a crash, and it waits for the second
witness although the first is back. Seeds 13,000,027, 13,000,074 and 13,000,090 met that. Promise 11 excepts it, and status names the node to bring back.
