# The fourth review of changed tests

A reviewer who wrote none of the code read every change since `04d0cee` to an existing test, checker, model, audit rule, scenario or stated
guarantee. The question for each was whether it is as strict as before, or tests behaviour that was replaced on purpose.

## Weaker than necessary, and now strict again

| What | The weakness | Now |
|---|---|---|
| Promise 2 in TypeScript (`cbb5ed7`) | A refusal blocked its channel only for the client's `timeout`, and a test required that. An application that streamed for longer and awaited its sends afterwards got a hole. | The block lasts until the refusal is seen or its promise is garbage collected, which matches the dropped future in Rust and Python. The price is that a sender that never looks at a result can be refused for longer. |
| The checker's `Step::precedes` (`cbb5ed7`) | Any later commit or attach could overtake any unknown send, for ever. Only a send that is still waiting can be overtaken. | A call that began after the send had ended is ordered behind it again. Lines written ahead of a call have `end` equal to `start`, so the checker can tell them apart. |
| The simulator's model of `previous` (`cbb5ed7`), and the benchmark's acceptance of `EARLIER_SEND_REFUSED` | The model must drop outcomes as the shard does, or promise 3's memory would have no bound. But nothing then noticed a library that got a send refused for no reason. | Every simulation requires an earlier refused or unknown send for each such refusal. The benchmark uses the same library. |
| The listing rule in `ending.rs` (`d70d80b`) | Suspended names had to be listed, but the rule ignored an entry's `exists`. An expired channel could be listed as existing. | The entry's `exists` must agree with `inspect`. |
| The checker's suspensions (`d70d80b`) | A holder's resume was ignored beside an operator's suspension, even if it was answered ok and the suspension went on. | An ok resume shows that the suspension is over. |
| The audit's "inspect shows the resume time" (`d70d80b`) | An operator's suspension raised the upper bound even after it had been resumed. | It no longer counts then. |
| `reserve::a_flood_of_calls…` | With its fix removed it passed three times of three on a busy machine. It only asked whether the disk filled in 10 s, which depends on the flood's speed. | It also bounds what the shard logs, at about 7 MB of names. The shard logged 0.4 MB with the fix, and 263 MB without. It rightly kills the other follower, since one full follower no longer stops a shard. |
| `failure_timers::an_attach_waits_only…` (`45d25b6`) | The leader's death was moved to one phase of the heartbeat. | It dies at the original moment and at five phases, under the same limits. |
| `disk_space::a_node_that_returns_with_little_room…` (`2f748ec`) | It was sharpened for one shard, and lost the case of three. | Both cases run. |

The checker's two new stories fail with its old rules. All the stricter rules pass on the drawn seeds and the scripts. The review covers the commits up to `fd7dbb7`.

## As strict as before, or stricter

| Test | Verdict |
|---|---|
| `sim/src/rest.rs`, `chaos`, `chaos-short`, `neighbours` | Restored exactly: each is the inverse of the commit that eased it. `neighbours` has not been run at full size since. |
| The generator's timing of a frozen agent's attach | It leaves out only the time for which that agent itself was frozen. |
| `witness_model::a_dead_node_that_returns…` | Stricter. The three added rounds come after all the old steps, and its mutant now fails it. |
| `witness_model::no_disk_that_lacks…` | The same seeds, sizes, phrases and thresholds. Excuses have a second test. |
| `live_reads::readers_that_stop…` | The test was wrong. It still requires all 2,000 messages in order and once each. |
| `all_replicas_lose_power…`, `five_nodes_that_all_lost_power…` | Stricter, since unsynced writes are now discarded. They run only on Linux. |
| `c_is_paused_a_and_b_commit…`, and the harness's `kill_all` | A rename, and skipping nodes that are already down. |
| `disks::metadata_files`, the benchmark's `bytes_held` | They leave out only the reserve, which has no content. |
| `reclaim::a_nearly_full_disk_says_so…` | Changed and changed back. |
| The verdict helpers in `appends.rs`, `test_appends.py` and `appends.test.ts` | They check the same verdicts. New tests require that each unmet condition is raised. |
| `test_calls_that_a_stalled_socket_never_took_are_refused` | It still forbids any further send, and now expects the `release`. |
| `formats.rs`, and the unit tests of `append`, `command` and `sessions` | New fields, still compared exactly. |
| The OpenAPI test | `if-match` joins the standard headers, which have no literal in the code. |
| `rights.rs` | `release` and `deferred` name no topic, so they need no right. |
| The hostile generators, the three clients' stages, `harness/wire.rs`, `placement/tests/world.rs`, the store's rig | They only gain new fields and requests. |
| The checker's random broker and world | They follow the new rules, and plant one more bug. |
| The audit's `members` act | Stricter: status must name the shards that it used to skip. |
| The simulator's `Setup::draw`, `nemesis.rs` and seed ranges | No seed or fault was removed. Half of the seeds excuse witnesses sooner. |
| `found_in_moves::a_single_node_commits_nothing_alone…` | The test was wrong: it took any new entry for the promotion. Its assertions are unchanged, and its mutant still fails it. |
| The simulator's restart timer (`ba338c1`) | The simulator was wrong: a stale timer started a node that an outage had taken down. No rule changed. |
| `a_killed_leader_is_replaced_at_once…`, `a_move_that_stops_fitting…` | Stricter: more cases, and a check four times a second. |
| The two scripts for long leases | Rewritten so that another leader must be elected within the lease. The world still asserts that leases and fences do not overlap. |
| The audit's `lose_control`, and its new acts | More kills and more rules. No old act excuses a promise that it had to exercise. |
| `disk_space::a_full_follower_takes_deletes…` | The test was wrong: the follower could reclaim its way out of being full. The disk now stays full, and the script asserts that. |
| The mutants of the ration and of an earlier leader's offer | They now name deterministic tests. The tests that they named before remain. |
| The unit tests of `lane.rs`, `room.rs` and `waiting.rs` | Only types changed, or cases were added. |

## Tests of behaviour that was replaced

| Test | Verdict |
|---|---|
| `pauses::the_last_answered…`, `test_calls.py`, the model's suspensions, the audit's `first_override` | A holder cannot lift an operator's suspension. It must still be able to lift its own. |
| `audit/states.rs`, and the model's `delete` | Suspended names now count and can be deleted. |
| The model's `DISK_FULL` and `expected_last` | New refusals, predicted exactly. |
| `commands.rs`, `dev.rs`, `draining.rs`, `documents.rs`, the audit's command line | The same assertions on `consume`, and new ones on `tail`. |
| `one_wrong_clock_moves_nothing…` | It requires the move after ten minutes, and none before. |
| `pods.rs`, and benchmark scenarios that add nodes | They use `cluster init`. So `chaos` no longer has a founder with `--peers`, which `refounding` and the audit still cover. |
| The simulator's `is_whole` and `can_be_found_out` | They follow the documented limits of an excuse. After a `vouch` that ends one, the simulator spares that node every copy with an excuse, which is a little more than the documents do. |
| `found_here::a_followers_disk_hangs_while_it_is_nearly_full` | One full follower no longer refuses sends, so it fills two. Its mutant still fails it. |

## Guarantees that are narrower than at `04d0cee`

| Guarantee | Why |
|---|---|
| A client's calls on one channel took effect in the order of making. Now a commit, attach, suspension or read can pass a send that waits out an overload. | Commits relieve the overload. None of the numbered promises covers this order. |
| A retry was recognised for 10 minutes, and now for 1 minute if its own subject is short of memory. | The budget for sessions. A late retry still ends as unknown and is never applied. |
| A leader whose monotonic clock stood still could push for 300 ms, and now for up to 1 s on a slow network. | Slow links need a longer lease. On a quick network it is 150 ms. |
| A rollback within the last second is not noticed if only excused witnesses heard of the write. Two old copies from the time of an excuse can restore a cluster of three. | The price of restarting while a node is down. Both are outside the promises. |
| A node stops confirming writes if its remaining witnesses fail before an excuse has ended. | The same. |
| A displaced holder whose notice was lost in a failover is told only when its turn to reattach comes. | Idle holds come back gradually. Its late calls still change nothing. |
| With one replica down and another full and far behind, a shard takes no calls at all. Commits and deletes used to go on. | A full follower now pauses, so that it cannot stop a majority that has room. Promise 11 requires two replicas with room. |
| Resume times were kept to within 400 ms and the clocks' error. A crowd that resumes at once now takes turns, at 40,000 holds a second. | Live messages go first. Nothing resumes early. |
| The third replica got each entry at once. At light load it may now be 100 ms behind. | Promise 1 counts two copies. |
