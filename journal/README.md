# Journal

Each entry records one decision: the problem, the options with their measurements, what failed, and the choice. An entry describes the
project on the day it was written and is not updated, so its figures and some of its words may be out of date. For the system as it is
now, read [the architecture](../docs/internals/architecture.md).

This page lists the design decisions. [The hundreds of entries on single bugs](bugs.md) and [the audits and reviews](reviews.md) have lists of their own.
When you add an entry, add one line for it to the list where it belongs.

## Foundations

- [001](001-what-others-taught.md) What Runnel takes from RocketMQ, TiKV and WiscKey, and which of their bugs it avoids.
- [002](002-the-record.md) One record for each channel decides whether it is alive, which messages are retained and where a group starts.
- [003](003-sessions.md) Client sessions make retries take effect once and in order, and keep fencing tokens valid without renewal.
- [170](170-copies-of-a-client.md) A hash of each call tells a retry from the call of a forked or restored copy of the client.
- [006](006-one-engine-thread.md) One event-loop thread owns the broker's state and its sockets.
- [1310](1310-a-shard-owns-its-state.md) Shards get a context in place of the whole node, and traces of 1,000 seeds show that nothing else changed.
- [1311](1311-timers-in-tables.md) A shard's timers are rows of a table, which also decides whether an idle node ticks.
- [1400](1400-four-crates-and-plain-names.md) The core became four crates with plain names, and moments got a type of their own.
- [1401](1401-decoded-records.md) The records of streaming channels stay decoded, and a call changes a copy.
- [1601](1601-http-clients-and-threads.md) HTTP has a client for each range of hashes. A runtime and a client for each thread were no faster.
- [1620](1620-what-a-message-costs-the-workers.md) A message costs the workers a third less, through fewer copies and shared cache misses.
- [1621](1621-a-chunk-still-carries-its-name.md) A chunk still carries its channel's name, and what it would take to drop it.
- [1402](1402-full-size-runs-on-a-busy-host.md) Runs of `tokens` with all channels, beside Kafka, which a busy host spoilt.
- [1610](1610-the-closing-measurements.md) Every run of `tokens` beside Kafka and of the older loads beside `4c8de10f`, and why the profile-guided build has no LTO.
- [1430](1430-workers-that-pause-together.md) Workers pass input to each other as mail, confirm syncs by themselves, and pause together for the node.
- [1440](1440-free-running-workers-or-fork-join.md) Free-running workers have half the p99 of fork-join under heavy load, for a quarter more CPU.
- [1640](1640-shorter-pauses.md) Pauses took nearly a third of the workers' time at the ceiling, and now take about a tenth.
- [1642](1642-fewer-workers.md) Workers are added only for idle cores or long steps, and a lone worker gathers its input sooner.
- [1820](1820-what-makes-the-tail.md) An overloaded worker that the balancer could not see, too many workers and the disk made the tail at 2M a second.
- [1641](1641-the-storm-of-handshakes-was-a-flood-of-pings.md) A flood of pings before `Hello`, and no worker, silenced a node in a storm of handshakes.
- [1441](1441-the-number-of-workers-follows-the-load.md) How workers share sockets, why they wait in order to batch, and what that costs at ordinary loads.
- [3380](3380-the-gate-of-formats.md) An upgrade first requires its format of every folder, and only then activates it.
- [3381](3381-a-disk-s-life-cycle.md) One state machine without IO decides whether a node keeps, sets aside or deletes its data.
- [007](007-the-baseline.md) The first commit that ran the main benchmark, and its figures before any tuning.
- [191](191-suspensions-that-outrank-and-count.md): An operator's suspension outranks the holder, and a name that is suspended before its first send counts as a channel.

## Leaders, clocks and failover

- [005](005-beats-leases-and-fences.md) Heartbeats between nodes, and the leader lease that stops a deposed leader from delivering.
- [070](070-two-bounds-on-the-time.md) A node keeps a lower and an upper bound on the time, so that a suspension never ends early.
- [089](089-waiting-for-clients.md) A restarted node takes over leadership only after its clients have reconnected to it.
- [098](098-stopping-without-a-stall.md) How a node transfers leadership when it is stopped, without stalling its channels.
- [161](161-a-pause-within-a-turn.md) The event loop reads the clock after the sockets, so that a paused process cannot backdate calls.
- [180](180-quarantine-for-clocks-that-leap.md) A wall clock that the monotonic clock contradicts has no vote on the time for ten minutes, also across restarts.
- [225](225-inviting-holds-back.md) After a failover the leader invites holds back, those with news first, so that the stall does not grow with their number.
- [220](220-timeouts-that-follow-the-heartbeats.md) The election timeout follows the measured gaps between heartbeats, which beat short fixed timers.
- [221](221-leases-that-followers-grant.md) Followers grant each lease and report it with their votes, so the fence is short and slow links deliver.
- [197](197-handing-a-shard-back.md) A shard is handed back only to a node that has caught up and is at rest.
- [3764](3764-a-split-waits-for-slow-disks.md) A split waits, while it still serves, until slow disks have ended their checkpoints.
- [3763](3763-an-election-waits-for-its-syncs.md) An election is not given up while its votes are being synced.
- [198](198-the-long-run.md) The first long run on 40 machines, and a floor for the election timeout after a mistaken election.
- [1700](1700-leaders-leave-a-gray-node.md) Leaders leave a node that loses packets or syncs slowly, and a drained zone.
- [1701](1701-stalls-at-the-peak.md) What failovers, restarts and growth cost at 1M messages a second, handovers that timed out, and the pace of catching up.
- [5000](5000-catching-up-with-what-is-to-spare.md) Only a strained leader paces a follower that catches up, so that the next fault finds it ready.
- [5001](5001-the-timeout-comes-back.md) The floor of the election timeout lasts only while stalls recur, and one late follower holds no election up.

## Lost, old and damaged disks

- [004](004-old-disks.md) How a node finds out that its disk was wiped or rolled back, and why it cannot vote until it has caught up.
- [084](084-witnesses-that-change.md) How a node's disk witnesses change when nodes join and leave.
- [103](103-salvage.md) Recovering a shard that has lost its quorum for good.
- [130](130-founding-only-once.md) A node with an empty disk must never bootstrap a second cluster.
- [132](132-copies-of-removed-nodes.md) What happens when removed nodes are restored from copies of their disks.
- [133](133-witnesses-that-learn-again.md) A disk witness that lost its own disk must relearn what it knew before it vouches for another node.
- [134](134-witnesses-must-know-of-their-relief.md) The old disk witnesses must learn that they have been replaced before the change completes.
- [135](135-a-model-of-the-witnesses.md) A small model that tests the disk witnesses with disks that have several different pasts.
- [210](210-excusing-absent-witnesses.md) A node excuses its absent disk witnesses by itself, so that it can restart while another node or a zone is down.
- [211](211-a-majority-without-witnesses.md) Why a shard whose majority lacks disk witnesses must wait, and how status names it.
- [212](212-founding-on-an-order.md) `runnel cluster init` founds a cluster, which can then grow with no restart.
- [250](250-repairing-in-place.md) A damaged replica keeps its vote and its recent log, and is repaired from any good replica while another node is down.
- [251](251-a-summary-in-pieces.md) A transfer sends a shard's summary in pieces, so that no number of group changes makes it too large.
- [1320](1320-backups-in-packs.md) A backup reads stopped folders through an overlay, takes what an election would, and a restore founds a new cluster.
- [1740](1740-a-cut-without-clocks.md) An online backup pauses the leaders' applying for one round trip, and reads that checkpoint while the nodes have cores to spare.
- [1741](1741-a-key-for-each-blob.md) Backups share extents, a key for each blob checks, encrypts and erases, and later backups say what a restore leaves out.
- [1321](1321-generations-in-offsets.md) Offsets carry a generation, so that no reader skips the messages that reuse its positions.
- [1420](1420-a-doubted-shard-s-first-entry.md) A doubted shard's first entry redates the messages that were in doubt.
- [1421](1421-a-leader-s-parts.md) A leader is made of parts with private state, and holds and follows share one delivery path.
- [1422](1422-a-stored-timer-queue.md) A leader stores its deadlines, and holds, loans and leases have one owner type.
- [1423](1423-frequent-events-by-hand.md) Encoding answers and deliveries by hand gains little, and reusing a send's buffers nothing.
- [1330](1330-no-node-guesses-a-restore.md) A cluster's identity says whom it replaces, so no node infers a restore. Running alone is a flag.
- [3762](3762-which-waits-beside-an-emptied-witness-are-needed.md) Beside an emptied witness and a node that is down, waiting is the only safe answer.
- [1340](1340-repairing-messages.md) Messages are repaired one by one, and a tombstone is never final.
- [3400](3400-a-restore-gives-its-backup.md) A restore gives exactly its backup, less what an erasure has named.
- [3401](3401-a-restore-names-what-it-replaces.md) A restore names the cluster that it replaces, and is refused where it cannot order the two.
- [3711](3711-salvages-that-format-7-did-not-record.md) A backup from before the upgrade does not order a restore, since a salvage may have followed it.

## Storage

- [010](010-using-lsm-tree-on-disks-that-lie.md) The checks that Runnel adds to `lsm-tree`, so that damage is never read as a missing channel.
- [011](011-whole-batches-and-patient-reclaiming.md) A batch never spans log segments, and when segments are reclaimed.
- [060](060-the-logs-files.md) Why log segments were not filled with zeros in advance.
- [065](065-runs-or-an-entry-for-each-message.md) The index stores message locations in blocks of eight.
- [075](075-forgetting-eras.md) Old versions of a topic's settings are dropped once they can no longer affect any channel.
- [076](076-what-a-restart-waits-for.md) Why a restart became slower with uptime, and the fix.
- [146](146-pages-of-a-former-life.md) A recycled segment is evicted from the page cache, because its old pages inflated the writes.
- [148](148-a-merge-that-does-not-fit.md) What a node does when an index compaction does not fit on the disk.
- [184](184-cutting-the-power-of-real-processes.md) A preloaded library lets tests of the real binary discard everything that was not synced.
- [182](182-a-reserve-on-the-disk.md) A preallocated reserve lets a node start, commit and delete on a full disk, and calls are rationed so that they cannot use it up.
- [183](183-a-majority-with-room.md) A follower with a full disk pauses, and its shard goes on with the other two replicas.
- [238](238-calls-wait-for-a-handover.md) Calls wait briefly, instead of being refused, while a leader with a full disk hands over.
- [239](239-a-replica-that-keeps-only-the-log.md) A full replica that is far behind keeps only the log, so that commits and deletes go on while another is down.
- [240](240-review-of-discarded-copies.md) The review of replicas that discard their copy and keep their vote, and what seeds with second faults found.
- [241](241-a-restart-keeps-what-a-follower-lacks.md) While disks are short of room, a checkpoint keeps the entries that a follower lacks, so that it needs no transfer after a restart.
- [216](216-catching-up-in-the-room-that-there-is.md) How a replica gets a new copy of a shard when its disk has no room for two.
- [217](217-the-places-of-old-entries.md) The places of old entries are archived in the log, so that a node which was long away needs no transfer.
- [1350](1350-fair-reads.md) Fair reads: memory, small reads, shares, slices and deadlines, each measured by itself.
- [1351](1351-short-pages.md) A page is short only if its caller allows it, and a disk that crawls is judged by its pace.
- [1470](1470-reads-at-the-disks-speed.md) Prefetching, threads and merged reads reach the disk's limit. Rewriting by channel goes beyond it, and costs too much.
- [1471](1471-a-rebuild-in-the-logs-order.md) A sender reads its log once for all of its transfers.
- [1660](1660-what-a-stream-costs-the-index.md) A stream's locations are stored together, and checkpoints tell reclaiming what has been read.
- [1661](1661-merges-in-turn.md) Nodes take turns at merging, and the index's pieces are no longer synced.
- [3860](3860-one-budget-for-background-work.md) Background work shares one budget, which shrinks while messages wait, and guarantees each task a share.
- [1662](1662-filler-or-receipts.md) A busy log in a new file takes receipts instead of filler.
- [1663](1663-a-rebuild-in-waves.md) A large rebuild goes in waves, so that an interruption loses only one.
- [1664](1664-the-restart-of-a-busy-node.md) A start no longer waits for spares to be removed, and reads four segments at once.
- [1840](1840-only-awaited-messages-stay.md) A busy node keeps a recent message in memory only while some group awaits it.
- [1841](1841-a-start-is-page-faults.md) A start copies no entries, loads sessions beside the log, and replays on several workers.
- [1842](1842-a-rebuild-in-two-waves.md) A wave has all of one sender's shards, exports scan side by side, and imports write runs.
- [1843](1843-sorting-long-histories.md) A history of over two hours is sorted by channel, and a drain stays bound by random reads.
- [1390](1390-migrating-format-2.md) Format 2 is migrated by a small reader inside the store, and real old folders are test fixtures.
- [1460](1460-erasing-in-place.md) Erasure zeroes dead bytes where they lie, and counts lives to know when nothing has died.
- [1461](1461-background-work-at-a-terabyte.md) Reclaiming judges messages without reading them, and old segments get only spot checks.

## Latency and CPU

- [4060](4060-long-segments-must-fit-the-reserve.md) Segments of 128 MiB could not be reclaimed on a full disk, so a peak makes them of 64.
- [4054](4054-what-stands-between-three-nodes-and-3m.md) The table again: 2M at a p99 of 26 ms, and the disk that stops three nodes at 2.8M.
- [4053](4053-the-pass-over-the-clients-in-slices.md) A worker serves its clients 0.3 ms at a time, so that commits wait for shorter steps.
- [4052](4052-a-very-busy-log-bypasses-the-page-cache.md) A log of 96 MiB a second writes directly, since fresh page cache stalls a virtual machine.
- [4051](4051-fewer-checkpoints-merges-and-segments.md) A very busy node makes a checkpoint a second, merges later, and has segments of 128 MiB.
- [4050](4050-where-the-time-goes-on-three-nodes.md) The table of where a token waits at 2M and 3M a second, beside the limit.
- [061](061-beyond-one-engine-thread.md) Which work moved from the event loop to other threads, and what each move gained.
- [063](063-few-peers-or-scattered.md) A shard's replicas are neighbours on a ring, so that each node has few peers.
- [064](064-gathering.md) A batching delay that grows with the load, and what it trades between latency and CPU.
- [192](192-when-the-engine-sleeps.md) The engine no longer sleeps to batch work, unless it has to wait for a core.
- [193](193-zeros-ahead-of-the-log.md) The log is written ahead with zeros again, in small pieces, which halves the time of a sync.
- [1450](1450-one-sync-for-each-batch.md) One sync for each batch: hashes of a recycled file's old sectors do the work of filler.
- [194](194-a-thrifty-leader.md) At light load a leader sends an entry at once to only one follower.
- [195](195-the-tail-of-dense.md) Three attempts on the tail latency of `dense`, and what is left to try.
- [196](196-the-index-is-synced-in-pieces.md) A checkpoint delayed the log through the disk, so the index is synced in small pieces.
- [071](071-a-backlog-through-a-small-window.md) Why a backlog drained slowly through a small flow-control window.
- [078](078-the-soak-and-its-host.md) The CPU steps in the soak test came from the virtual machine's host.
- [086](086-direct-or-relayed.md) Clients connect directly to shard leaders, because relaying would take more packets.
- [088](088-fewer-packets.md) Delayed TCP acknowledgments and spaced writes were tried and rejected.
- [140](140-waking-cores-that-the-host-has-taken.md) Why the p99 rises when the host takes cores away, and seven remedies that did not help.
- [151](151-what-a-null-pointer-cost.md) What an unused optional field cost on the path of every send.
- [226](226-a-crowd-that-resumes-at-once.md) Suspensions that end together resume at a pace that the cluster shares, because the consumers are the bottleneck.
- [1393](1393-what-the-new-structure-costs.md) The new structure and fair reads cost no CPU, but a quarter more memory.
- [1392](1392-the-changelog-up-to-4c8de10f.md) Every change that users could notice up to `4c8de10f`.
- [1391](1391-every-figure-up-to-4c8de10f.md) Every measured figure up to `4c8de10f`, with the plots.

## Memory and idle clusters

- [062](062-what-stays-in-memory.md) Which channel records stay in memory, and for how long.
- [077](077-what-an-idle-cluster-does.md) What an idle cluster still writes, and when it evicts its records.
- [079](079-the-allocators-share.md) How much of a node's memory is allocator overhead, and the settings that were tried.
- [141](141-what-creeps-in-a-soak.md) Why memory and the scrubber's CPU crept up during the soak test.
- [145](145-waking-together.md) Idle nodes send their heartbeats at the same moments, to wake less often.
- [147](147-background-work-at-rest.md) Background threads slow down on a node that is not writing.
- [171](171-a-budget-for-sessions.md) The leader admits sessions and remembered outcomes against a byte budget for each shard and subject.
- [4530](4530-one-budget-for-records.md) Records have one budget that follows the node's memory, and applying waits at its bounds.

## Cluster membership and placement

- [080](080-moving-replicas-in-chains.md) How replicas are rebalanced while each node keeps few peers.
- [081](081-zones-that-are-silent-or-dead.md) Where replicas go when a zone is unreachable, dead or too small.
- [082](082-how-many-shards.md) How the number of shards limits growth, and what more shards cost.
- [083](083-moving-a-shard.md) The steps of moving a replica, and when the old copy may be deleted.
- [085](085-offering-the-description.md) Nodes announce new cluster metadata and let clients fetch it, in place of sending it to all.
- [093](093-one-command-line-for-every-start.md) One command line serves a node's first start and every later one.
- [100](100-a-transfer-that-outlasts-history.md) A snapshot transfer must finish even if it takes longer than the retention time.
- [101](101-how-fast-to-heal-and-move.md) How many replicas are rebuilt or moved at once, and how fast.
- [102](102-ranges-of-versions.md) Nodes, clients and disks each state a range of versions, so that upgrades can be rolling.
- [117](117-sixty-shards.md) Why a new cluster has 60 shards by default.
- [215](215-moves-that-fit.md) Placement knows the shards' sizes and the nodes' room, and full nodes give replicas away.
- [136](136-exchanging-voters.md) A move swaps two voters by joint consensus, so that losing a zone midway cannot stop the shard.
- [137](137-moves-that-hung-on-a-zone.md) Three more changes of placement that the loss of one zone could have stopped.
- [1364](1364-what-the-surroundings-do.md) Kubernetes replaces no pod by itself, and default budgets follow the memory limit.

## Worker pools

- [105](105-lending-without-scanning.md) How a pool finds channels with unread messages without scanning them all.
- [106](106-a-member-s-room.md) How a worker's capacity is counted across shards, and how it learns that a loan has ended.
- [116](116-what-a-loan-costs.md) Where the CPU and the latency of a loan went.
- [138](138-a-deadline-that-runs-on.md) A loan's deadline keeps running through reconnects and failovers.
- [3440](3440-a-death-never-parks.md) A death only backs off, and a poison message shows itself by dying at the same point each time.
- [3441](3441-other-groups-of-a-topic-of-turns.md) A second group changes neither turns nor their alerts.

## Clients

- [243](243-relays.md) Any node relays the connection of a client that cannot reach another node, and when a client asks for that.
- [020](020-the-client-as-a-state-machine.md) The Rust client is a state machine without IO, so that the simulator runs its real rules.
- [094](094-a-client-follows-the-members.md) How a client finds the cluster after the nodes that it knew have been replaced.
- [110](110-commits-that-do-not-linger.md) The Python client sends each commit at once, and reads into one buffer.
- [111](111-continuing-an-answer-exactly-once.md) How the chat example continues an answer exactly once when another server takes over.
- [262](262-turns.md) Turns: a conversation is a short log, and each attempt's tokens go to a channel that the next worker closes. It replaces 111.
- [277](277-counting-a-worker-s-death.md) A worker's death counts as an attempt, half a second after its direct connection closes, and channels that two workers died with run one to a client.
- [113](113-the-typescript-clients-cost.md) Where the TypeScript client's CPU time goes.
- [114](114-a-message-between-promises.md) The TypeScript client withholds a message if the hold is suspended while the message passes between promises.
- [158](158-the-end-of-a-channel-in-the-clients.md) How the three clients tell an application that a closed channel has ended.
- [178](178-clients-refuse-what-they-would-change.md) The clients refuse input that they would have changed, and report an unmet condition as a refusal.
- [179](179-tail-only-watches.md) `runnel tail` watches without a hold, and `runnel consume` attaches and commits.
- [1720](1720-pushing-back.md) An overloaded node asks its heaviest senders to slow down, and clients refuse the excess themselves.
- [1721](1721-quotas.md) Records say whose bytes they hold, leaders count them, and one seat adds up each subject's use.
- [174](174-pipelined-sends-without-holes.md) A send names the unanswered send before it, and the clients wait out an overload behind a window.
- [270](270-packages-and-test-clusters.md) What the packages are called and contain, and how a test fixture owns its cluster.
- [271](271-python-from-threads.md) Python's blocking client runs the asyncio client on a thread, and calls from other threads are handed to its loop.
- [272](272-a-resumable-stream-on-one-channel.md) The replacement for `resumable-stream`, whose readers close a stream when its writer has died.
- [273](273-tasks-and-transcripts-as-records.md) How the adapters store A2A tasks and Claude transcripts, and why a cancel needs no version.
- [274](274-the-clients-counters.md) The clients count queued calls apart from calls in flight, and only when asked.
- [288](288-a-newcomer-s-chat.md) A chat built from the documents alone and tried in a browser under faults, and what that changed in the documents.
- [290](290-the-first-hour.md) How the tutorial and the snippets are tested, why the API references are not committed, and a mistake in the benchmark of turns.
- [1760](1760-turns-written-once.md) Turns run in the client core, and an append ends a pause in the same step, which removed most of their rules.
- [1761](1761-conversations-of-any-length.md) Checkpoints, pages, trimming, and the list of a folder's conversations.
- [1762](1762-steps-waits-and-tokens.md) Steps, waiting for a person, deploys, typed parts, and what a token costs.
- [1940](1940-adapters-of-turns.md) The OpenAI Agents SDK is replayed from steps, and AG-UI has an adapter at each end.
- [3500](3500-what-readers-see-of-an-agent-s-events.md) Readers see only the state and events of an AG-UI agent that the application names.
- [3501](3501-each-answer-has-its-own-thread.md) Each answer of an AG-UI agent has its own thread, and a snapshot can correct it.
- [3640](3640-a-graph-s-state-between-threads.md) A LangGraph thread begins with a copy of the last answer's checkpoint.
- [3720](3720-a-graph-behind-any-wrapper.md) A graph is found behind any wrapper, its subgraphs keep their memories, and a node that runs again is heard once.
- [3721](3721-an-ag-ui-run-and-a-back-off.md) An AG-UI run ends with an error when its conversation backs off for over a minute.
- [3722](3722-a-graph-in-another-process.md) A graph in another process is heard once and keeps its images, and is refused where its state can't be checked.
- [3723](3723-a-reply-goes-to-one-interrupt.md) A takeover gave a graph's next interrupt the last one's reply, so replies are now addressed.
- [3502](3502-adapters-that-refuse-to-guess.md) A run needs a name, a page's state is stored, and the Claude store names a session that it cannot list.
- [1941](1941-turns-in-any-language.md) A command hosts turns for a handler that speaks lines of JSON over HTTP.
- [1942](1942-watching-turns.md) Metrics and traces of turns, and how a backlog is found beside suspended channels.
- [1943](1943-what-was-left-of-turns.md) Why a handler's history stays whole by default, and what simulating the effects of appends found.
- [3480](3480-private-messages.md) A reserved header makes a message private, and steps that were stored without it are found by their type.
- [3481](3481-turns-ask-instead-of-guessing.md) A trim never hides, a list checks its index against the shards, and a worker asks the broker about a strange epoch.
- [3732](3732-a-skip-knows-when-it-was-stored.md) A skip has the time of its own storing, which tells it from its copy, and what an old one cannot tell.
- [3733](3733-a-skip-in-a-copy-of-a-copy.md) A copy of a copy is refused where nothing tells which turn a skip names.
- [3731](3731-replies-and-subscriptions-that-cannot-know.md) A reply without a mark is sent only at its click, and an A2A subscription that has lost its place raises.
- [3730](3730-a-copy-replays-its-original.md) A trimmed copy replays its original from the `trim` record, to learn what its skips name and which records are repeats.
- [3800](3800-a-feed-of-finished-turns.md) A worker reports finished turns to the feed before it commits them.
- [3801](3801-a-sender-asks-a-worker-for-room.md) A send to a full conversation has a worker apply `keep`.
- [3650](3650-copies-and-posted-repeats.md) In a copy a `start` stands in for its trimmed message, and an interrupt that may be a repeat waits for a worker.
- [1790](1790-one-approval-passed-for-two.md) A review of turns found that one reply answered every wait of its name, so a second use now raises.
- [1370](1370-the-routes-require-a-check.md) The routes of turns require `authorize`, and each router has its own `Turns`.
- [1371](1371-the-broker-knows-a-topic-of-turns.md) The broker refuses a short `history` on a topic of turns, and a worker may mark its topic.
- [1372](1372-a-deleted-conversation-s-answers.md) Outputs expire seconds after their turn, and are deleted with their conversation.
- [1373](1373-a-name-s-addresses-and-gevent.md) Clients race a name's addresses in random order, and the blocking client takes a real thread under gevent.
- [1374](1374-a-round-s-loads-wait.md) An A2A round's loads wait through an outage, which closes entry 1179.
- [1380](1380-a-page-keeps-what-was-typed.md) A page keeps its messages until they arrive, its stop overtakes them, and hidden tabs give up their connections.
- [1381](1381-the-console-knows-turns.md) The console tells conversations from their outputs, searches every topic, and keeps its news apart from its views.
- [1490](1490-one-client-core.md) Python and TypeScript run the Rust machine behind batches of bytes, as an extension module and as WebAssembly.
- [1481](1481-merged-commits.md) A commit that nobody awaits may wait 250 ms to be merged with the next ones.
- [1482](1482-a-cheaper-client.md) Six changes cut the instructions for a token by 40%, which is short of the goal.
- [1920](1920-writers.md) A writer streams an answer with one outcome, and every library merges commits. The goals for a token's CPU time were missed.
- [3541](3541-stored-positions-as-conditions.md) Appends and skips check a position's generation as reads do, and positions bring their own.
- [3590](3590-commits-of-stored-positions.md) A commit beyond what its hold has given names a generation, and the leader checks it.
- [4640](4640-one-program-run-twice.md) A suite runs each program with its framework alone and through turns, with a kill and a stop at each step.
- [4641](4641-a-replay-of-an-openai-agent-calls-nothing.md) An OpenAI agent's verdicts, context and inner runs are stored, so a replay changes no outcome.
- [4642](4642-pydantic-ai-behind-ag-ui.md) A capability makes Pydantic AI's responses and tools steps, behind its AG-UI adapter.
- [4777](4777-what-a-context-still-loses.md) What an agent's context still loses, and why no guess mends it.
- [4643](4643-answers-wait-for-their-judges.md) A text that a guardrail may reject is held back, and a graph's changes in place are stored.

## Streams and HTTP

- [150](150-appends.md) An append of several messages is one command, and its conditions are checked in log order.
- [152](152-a-read-that-waits.md) How a long poll waits for new messages without polling the broker.
- [153](153-holds-without-a-session.md) Leases let a caller hold a channel without keeping a connection.
- [154](154-http-as-a-client.md) The HTTP server is an ordinary client of the cluster.
- [155](155-live-reads.md) How live HTTP readers share one fetch, and when a slow reader is disconnected.
- [156](156-what-a-reader-costs.md) The memory and CPU that one live HTTP reader costs.
- [157](157-a-hold-in-an-offset.md) An HTTP offset carries the fencing token, so that a browser's reconnect cannot take a channel back.
- [177](177-an-append-can-require-the-last-position.md) An append can require the last position, which is what `If-Match` means.
- [282](282-waiting-for-a-channel.md) A follow can wait for its channel to be created, so watching creates nothing.
- [283](283-trace-context.md) A request's trace context becomes a header of its messages, unless it does not fit.
- [284](284-abandoned-streams.md) A silent writer's stream closes by the log's time, and only those who wait have a reminder.
- [1360](1360-bursts-of-the-stock-producer.md) An array that is too large for one append is stored in parts, which the shard counts within their producer's seq.
- [1361](1361-a-stop-that-fails-no-append.md) A stopping node serves its open connections until their callers have dropped them.
- [1362](1362-characters-split-between-appends.md) A character that is split between appends goes out with the message in which it ends.
- [3542](3542-forgotten-producers.md) A Bloom filter and one epoch fence the producers that a stream has forgotten.
- [3710](3710-producers-that-format-7-forgot.md) Where format 7 may have forgotten producers, an unknown one begins at an epoch that nobody can have used.
- [3543](3543-offsets-inside-a-character.md) An offset inside a character carries the bytes that its reader is owed.
- [3670](3670-commits-inside-a-character.md) A commit covers only the messages that its holder has had whole.

## Security

- [120](120-where-tls-runs.md) TLS handshakes run outside the event loop.
- [121](121-who-is-a-node-and-who-must-go.md) Which certificates identify a node of this cluster, and how one is revoked.
- [122](122-rights-never-shrink-on-a-connection.md) A connection's rights never shrink, and a session belongs to one subject.
- [123](123-tokens-are-verified-off-the-engine.md) Access tokens are verified on their own thread, and each connection's requests are rate limited.
- [127](127-who-may-ask-over-http.md) How the console authenticates its callers, and defends against other sites' pages.
- [160](160-attacks-over-http.md) Attacks on the HTTP interface, and the limits that they led to.
- [281](281-a-right-to-read.md) Watching needs only `read`, and `consume` can be limited to a group.
- [1363](1363-keys-issuers-and-prefixes.md) An unusable key is skipped, issuers and audiences can be required, and a grant's prefix must end with a separator.

## Monitoring

- [124](124-counting-what-dies-unseen.md) How live channels and unread bytes are counted, although an expiry writes nothing.
- [125](125-timing-sends-by-the-entry.md) Latency histograms time each log entry, so that they cost nothing for each message.
- [126](126-one-lookout-for-all-consoles.md) One poller on each node serves all open consoles.
- [256](256-status-from-evidence.md) Status judges a shard by what its leader has seen happen, and probes idle shards only when asked.

## The benchmark and the history checker

- [025](025-judging-histories-by-bounds.md) The checker judges a history by bounds on each channel's state, in place of searching for an order.
- [030](030-one-thread-owns-a-channel.md) One thread of the load generator owns each channel, so that it can check every answer without locks.
- [031](031-cleaning-up-after-a-killed-parent.md) How node processes and their data are cleaned up when the test that started them is killed.
- [032](032-partitions-as-routing-rules.md) Tests partition the network with routing rules in a private network namespace.
- [087](087-one-run-on-many-machines.md) How load generators on several machines start together and merge their reports.
- [1900](1900-tokens-on-forty-machines.md) `tokens` on six and on forty separate machines, and a zone that loses its power.
- [1901](1901-a-window-smaller-than-a-segment.md) With very large packets, TCP held a burst of calls back for as long as deliveries went on.
- [1902](1902-the-light-generator-follows-splits.md) The light generator and the judge of availability follow splits.
- [099](099-changes-beside-faults.md) The `chaos` scenario changes membership alongside its other faults.
- [107](107-judging-loans.md) How the checker judges the loans of a worker pool.
- [112](112-a-tolerance-that-hid-gaps.md) A clock tolerance once hid missing deliveries from the checker.
- [189](189-a-timer-finer-than-a-millisecond.md) The load generator wakes by a `timerfd`, because tokio's timer added up to 0.8 ms to the median latency.
- [190](190-timing-attaches-and-surges.md) How the benchmark times an attach whose agent is frozen, and many channels that resume at once.
- [1480](1480-a-light-generator.md) A second, small client offers 3M messages a second and checks each. Kafka turned out to hold 2M.

## Simulation

- [040](040-what-the-simulator-asserts.md) Which invariants the simulator asserts, and the planted bugs that show it can fail.
- [041](041-bugs-found-by-simulation.md) The bugs that the simulator found, with the cause and the fix of each.
- [095](095-simulating-changes-of-members.md) How the simulator adds, drains and replaces nodes.
- [096](096-bugs-in-changes-of-members.md) The bugs that the simulator found in membership changes.
- [108](108-simulating-pools.md) How the simulator tests worker pools, and the bugs that it found there.
- [159](159-the-log-as-the-order.md) The simulator checks streams by replaying the log against a model.
- [187](187-what-a-mutant-costs.md) Why mutants are built with the usual optimised profile, and what one costs.
- [1300](1300-test-suites-side-by-side.md) The test suites run side by side, and those that only compute get the time that the others leave.
- [188](188-a-test-for-each-old-bug.md) Each bug that a seed found, or that was planted by hand, has a mutant and a deterministic test.
- [257](257-judging-availability-during-faults.md) Promises 11 and 12 are judged from the injected faults while those last, which found five defects.
- [1305](1305-tests-of-assumptions.md) Twenty-three known issues became assumptions, and their tests must pass.
- [1600](1600-a-new-client-met-the-old-machine-first.md) A test of restores failed by chance, because its client lacked the cluster's id.
- [1680](1680-splitting-a-shard.md) A shard splits by one log entry and one checkpoint, and copies nothing.
- [1681](1681-when-shards-split.md) Leaders judge when a shard is outgrown, and a split stalls its channels for 140 to 270 ms.
- [1780](1780-the-check-of-splits-and-backups.md) An independent check crossed splits with every other feature and fault, and found a shard that stopped for good.
- [1960](1960-cold-history.md) Read messages move to a bucket. Nodes never delete there, and no two clusters share a pack.
- [3460](3460-chained-keys.md) An extent's keys are chained over one compressed stream, so a cut is erased without the bucket.
- [3712](3712-single-keys-by-topic.md) An old pack keeps new groups out of its own topics only.
- [3713](3713-a-cut-single-key-cannot-go.md) No rule erases an old extent's key while the bucket is away, if some of its messages live.
- [3461](3461-garbage-waits-30-days.md) A prune deletes only what the bucket has listed as garbage for 30 days, and no rule can stop every live clone.
- [1990](1990-an-agent-from-the-docs-and-the-changed-tests.md) An agent built from the docs alone came through deploys and kills, and one changed test was refused.
- [1880](1880-differences-of-the-description.md) Stamps let a description give its own differences, and a cluster can have 10,000 topics.
- [1881](1881-limits-count-only-what-is-there.md) A topic's limits are counted only where it has channels.
- [1882](1882-large-pools-share-out-the-shards.md) A large pool's members each join a random part of the shards.
- [1800](1800-a-client-for-go.md) Go runs the shared core as WebAssembly.
- [1810](1810-the-last-measurements.md) Three nodes and Kafka both hold 2M a second, and the disk stalls Kafka beyond that.
- [3540](3540-two-fresh-seeds.md) One failed seed was a status that hid a pledged excuse, and the other a flipped digit that fooled the judge.
- [3695](3695-a-pledge-was-shown-as-an-excuse.md) A test killed a node whose excuse was only pledged, because one gauge answered two questions.
- [3696](3696-a-node-hands-over-when-its-input-waits.md) One wait by the wall clock replaces the kernel's counts, and load is told from slowness.
- [3780](3780-the-audit-log.md) The audit log goes to standard output, from where rights are checked, and counts what it drops.
- [3700](3700-what-a-gap-still-destroyed.md) A restore is a gap, a gap puts off a turn's timeout and keeps `active_at`, and it begins at the last saved time.
- [3781](3781-an-identity-provider-s-tokens.md) A provider's keys are fetched and kept, roles replace a token's own grants, and a token sees only its topics.
- [3740](3740-large-frames-take-turns.md) A large frame is read only once its whole length is reserved.
- [3741](3741-a-dead-node-draws-no-relays.md) Nodes tell their clients which peers they do not hear, so a dead one draws no relays.
- [3742](3742-old-sends-are-refused-in-an-overload.md) In a lasting overload, a client refuses the sends that have waited 1.5 s.
- [3743](3743-a-large-message-to-a-crowd.md) What the disk has read for clients stays counted until its worker takes it, and is at most 8 MiB.
- [3744](3744-a-new-leader-hid-a-long-election.md) The time of an election counts against the new leader's first entry in status.
- [3880](3880-nameless-messages-in-the-store.md) A nameless message has a hash that checks the index and is never a key, and counts at its size with the name.
- [3881](3881-reclaiming-without-names.md) Nameless messages are judged by a scan, which is renewed when its doubt has cost as much, and by every pass of erasure.
- [3882](3882-hashes-are-kept-when-written.md) A busy log keeps its sectors' hashes, so it recycles files that have left the page cache.
- [3940](3940-the-feed-the-audit-log-and-replies-checked.md) A hidden feed lost events, a purge wrote none, a parameter hid a read from the audit log, and two ways gave a reply to the wrong interrupt.
- [3840](3840-the-standing-follow.md) A tail is a follow that its answers do not end, and its next call is its credit.
- [3841](3841-a-writer-s-flush-interval.md) A flush interval only puts off telling the connection, so order and refusals are untouched.
- [3900](3900-leaders-are-placed-by-weight.md) Leaders are placed by width times a heat that the controller records slowly, and growth splits shards to equal widths.
- [3820](3820-a-fold-repeats-its-sends.md) A fold repeats what each send would have done, so replicas agree without a new rule for the backlog.
- [3821](3821-outcomes-go-to-a-ring.md) Outcomes go to one ring, and only those that are still awaited are filed.
- [3822](3822-rows.md) Rows save 34 bytes in each log and no CPU that could be measured. They wait for format 9.
- [3950](3950-a-starting-node-outvoted-its-own-clock.md) A starting node's clock counts if its own bounds back it, and the bounds of a dispute do not put it in quarantine.
- [3951](3951-the-check-of-elections-frames-and-gaps.md) A check of slow elections, splits, large frames and gaps found no fault, and tightened two tests.
- [3920](3920-a-checkpoint-in-slices.md) A checkpoint copies a shard's records in slices, and only that shard waits.
- [3921](3921-eighteen-shards.md) A small cluster is founded with 18 shards.
- [3922](3922-where-quiet-chat-waits.md) Where a quiet chat's message waits, and why two workers step more often.
- [3970](3970-a-received-checkpoint-is-not-damaged.md) What an export finds nowhere is damage only if a later checkpoint still holds it.
- [3980](3980-a-delete-names-its-end.md) A delete names the end that the feed was told of, and a topic with a feed refuses any other.
- [3981](3981-the-audit-log-marks-its-gaps.md) The audit log marks a kill and a reader under a gateway's name, and why it can neither count nor name what they hide.
- [3985](3985-the-check-of-slices-and-streams.md) A check of slices, streams and the ring found no fault, and mended the judge of an emptied witness beside a move.
- [3975](3975-a-tail-whose-reader-is-away.md) A tail runs out of time only while its reader waits, and no rest holds up a repair.
- [3952](3952-a-wrong-clock-had-served-no-quarantine.md) A peer's leap has lasted only if its clock is wrong and outside its own bounds.
- [3953](3953-a-reboot-beside-runaway-clocks.md) A rebooted node's slow clock counts against a lone peer's, as far back as that peer's last vote.
- [3971](3971-calls-that-wait-for-room-show-in-status.md) A shard whose calls have waited a second for room is reported as full.
- [3990](3990-why-a-read-began-early.md) Most clocks within their bounds refute a leap, also over slow links and under a leader whose clock is ahead.
- [3995](3995-the-peak-and-the-groundwork-of-rows.md) The balance: what the work on the peak, rows and follows gave, and what is open.
- [4150](4150-a-short-turn.md) A client remembers its conversations, and the broker confirms each use, so a turn makes 13 calls.
- [4151](4151-an-outbox-for-the-feed.md) Events that the feed refuses wait among the outputs, and turns go on.
- [4000](4000-reads-since-a-time-checked.md) A leap begins when its words say, and what wide bounds can hide of it stays.
- [4001](4001-two-slow-clocks-look-like-a-leap.md) A lone peer's two slow clocks can't be told from a false leap, and are put right in ten minutes.
- [4002](4002-the-audit-log-counts-after-a-kill.md) Counters in shared memory tell the next run how many audit lines a kill took.
- [4003](4003-the-cost-of-a-tiny-job.md) In the strained seeds, a job's cost follows its size.
- [4020](4020-where-the-time-goes-on-forty-machines.md) Where the time goes on forty machines: the median is their network, and the tail is a machine that loses its cores.
- [4152](4152-where-a-turn-s-time-goes.md) The whole path's table: a first token is five round trips, and a lone turn costs the nodes most.
- [4080](4080-sends-go-to-open-records.md) Streams and the ring are gone. A send goes straight to its open record, which is fetched in stages.
- [4081](4081-rows-are-admitted-in-batches.md) A worker admits rows in batches, without making them calls.
- [4082](4082-appends-are-rows-too.md) A streaming channel's appends have its name nowhere either.
- [4170](4170-batches-and-streaming-bodies.md) A line of a batch is a POST, and keeps its order because no second try can overtake.
- [4171](4171-what-an-http-append-costs.md) Where the time of an append over HTTP goes, singly and in batches, and what gathering the calls gains.
- [4172](4172-lines-replays-and-go.md) `send --lines` uses a writer, a replay is a tail, long reads scan the index, and Go keeps its machine code.
- [4175](4175-what-batches-wait-for.md) Batches wait for nodes that add workers too late. Making their calls together saves a fifth of the CPU.
- [4176](4176-breaking-batches-lines-and-replays.md) A busy program failed its replay, and `send --lines` outran quotas. Batches and streaming bodies kept their promises under faults.
- [4360](4360-workers-for-input-in-bulk.md) Workers that spend much of their time in long steps become four, which batches need and bursts pay 6% for.
- [4361](4361-single-appends-replays-and-a-browser-s-token.md) A replay's call for the page ahead left too late. Single appends and a browser's token have flat profiles, and miss their targets.
- [4362](4362-the-users-paths-beside-their-targets.md) The whole path under load, and each of the users' paths beside its target.
- [4130](4130-packed-frames.md) Packed frames send what differs from a channel's last message, by whole fields. That beats zstd in bytes and CPU, and betrays no text.
- [4110](4110-rows-are-on.md) Format 9 is the newest, only finalize raises a format, and a leader measures only what it has synced.
- [4111](4111-two-real-builds.md) The previous release's source is kept for the upgrade's tests, and the image needs no daemon.
- [4004](4004-a-message-carries-its-own-doubt.md) What a read since a time needs is in the message's own entry.
- [4190](4190-the-ai-sdk-s-calls-are-steps.md) The AI SDK runs its own loop, a stored outcome overrules it, and a lasting 429 postpones the turn.
- [4191](4191-use-chat-has-one-writer.md) `useChat`'s messages come from the stored turns, and Next.js hears of SIGTERM after the drain.
- [4021](4021-bbr-starved-the-links-between-nodes.md) Links between nodes avoid BBR, whose window left megabytes unsent. A handover for congestion overloaded the two peers that a node has.
- [4200](4200-export-and-import.md) An import writes ordinary records that commit themselves, and the feed says nothing of them.
- [4201](4201-a-standby-from-the-feed.md) A follower takes events only as hints, and gives a conversation whole at first sight.
- [4202](4202-a-review-of-memory-and-outboxes.md) A purge deleted outboxes, and a remembered message could lack its headers.
- [4135](4135-packing-keeps-subjects-apart.md) A writer tag keeps one subject's guess from meeting another's text, and slots have a budget.
- [4136](4136-busy-clients.md) Tokio's budget let a busy client take only 128 events for each round of its sockets.
- [4137](4137-prompt-commits-quicken-a-crowd.md) Resumed holds that commit promptly raise the pace of a crowd.
- [4138](4138-large-messages-wait-for-the-log.md) Large messages wait in their sockets while the log is behind.
- [4139](4139-packing-yields.md) Nothing is packed by or for a node whose input waits, or on a link where it saves little.
- [4240](4240-a-graph-s-checkpoints-are-steps.md) A LangGraph graph's checkpoints are steps. A turn stores its changes of `messages`, and the other keys whole.
- [4241](4241-a-graph-s-unknowns-get-safe-defaults.md) Only a public model streams, a reply is kept with its question, and a used id is refused.
- [4250](4250-a-replay-must-not-change-what-was-approved.md) A replay must not change what was approved, nor repeat or lose what was done.
- [4221](4221-reads-since-a-time-beside-streams.md) A message's doubt covers a nearly hidden leap and unheard slow links, and a cut is no round trip.
- [4220](4220-the-check-of-rows-and-the-peak-s-log.md) Rows, mixed releases and a very busy log kept the promises on real nodes. Three fresh seeds failed.
- [4025](4025-why-sends-failed-on-forty-machines.md) The clients themselves refused every failed send. They judge each node apart, replicas are scattered, and a slow node gives up shards one by one.
- [4230](4230-the-check-of-relief-and-scattered-replicas.md) Relief, scattered replicas, a restore and mixed releases kept the promises on nine to thirteen real nodes.
- [4295](4295-rows-zones-and-the-limits-of-the-machines.md) The balance: what rows, packing, relief and users' paths gave, what limits the machines, and what is open.
- [4400](4400-the-changelog-up-to-34fe1255.md) The steps for upgrading from builds before `34fe1255`, moved out of the changelog.
- [4380](4380-a-recount-hid-the-channels.md) A restore begins a recount, during which status now tells the last count of channels and bytes.
- [4410](4410-generated-references.md) The references of commands, errors and metrics are generated, and the internals link to the modules for formats and thresholds.
- [4401](4401-one-method-for-sizing.md) Sizing takes a core for each node and the costs of a busy cluster. A turn costs the nodes 0.8 ms, and a chunk 50 µs.
- [4381](4381-a-half-imported-turn-was-never-stored.md) Readers drop a turn that ends before its import does, and a repeat reads only its own stretch.
- [4382](4382-two-hangs-and-a-graph-without-signs.md) A refused line holds up only a follower's commit, and a failed node waits five minutes for its siblings.
- [4420](4420-the-nightly-run.md) One command runs all cases, the fuzzers and the mutants. Its first 302 cases found six stale ones and no bug.
- [4430](4430-the-other-half-of-the-cases.md) The other 299 cases found five stale ones and no bug. Blocks had blinded the searches of files.
- [4421](4421-five-faults-of-the-console.md) The console times a shard's trouble by the shard, rests only for busy nodes, and finds suspended channels without an index.
- [4383](4383-three-faults-of-leaps.md) A leader logs a leap that goes further, and neither a long cut nor a reboot keeps a false leap from being refuted.
- [4384](4384-a-short-disk-checkpoints-early.md) A checkpoint is due before its log would make the disk nearly full.
- [4385](4385-a-gateway-s-proof-would-close-nothing.md) No secret of a gateway keeps the holder of a node's key from reading without a line.
- [4470](4470-every-figure-up-to-ced57a0c.md) The page of figures as it was before it became one table of one commit.
- [4471](4471-the-closing-measurements.md) The closing runs beside older builds, Kafka and the prototype. Three nodes hold 2M a second and not 3M, and the host decides the tail.
- [4340](4340-a-steady-leader-is-given-up-sooner.md) A leader whose entries had no gap is given up after 150 ms, which keeps a zone's loss out of the worst window's p99.
- [4386](4386-two-cuts-beside-leaps.md) A peer confirms that bounds were steady across a cut, and the doubt that a cut causes can be refuted.
- [4387](4387-a-new-copy-was-discarded.md) A replica that has just received its shard is not judged by the old copy's backlog.
- [4320](4320-a-throttle-without-trees.md) A client's throttle keeps its sends in one queue, and no longer feeds an overload.
- [4321](4321-the-disk-is-a-cache-up-to-7-gb.md) Every byte on the disk is accounted for. 400 B is out of reach, and the benchmark's disk is fast only up to about 7 GB of files.
- [4322](4322-filler-while-the-disk-is-quick.md) A busy log keeps its filler while the disk is quick, which gains `dense` a millisecond for half as many bytes again.
- [4300](4300-packed-answers.md) A channel's messages are compressed into blocks wherever they go to a kept segment. An answer takes 4 kB in place of 48.
- [4460](4460-trying-to-break-blocks.md) An independent test of blocks found a leak beside damage, a rewrite after each restart, and judges that could not read frames.
- [4341](4341-the-core-that-takes-the-disk-s-interrupts.md) Most bad seconds without a fault were a worker on the core that takes the disk's interrupts, so workers keep off it.
- [4342](4342-where-the-time-goes-when-a-zone-is-lost.md) Where the time goes when a zone is lost, and each of the peak's targets beside its measurement.
- [4440](4440-the-last-check.md) The last check: large messages slowed another subject, two reads begin early, and the examples and data of earlier releases still work.
- [4490](4490-the-round-beside-its-targets.md) The open bugs, each target of the round beside its measurement, why CI had failed, and what was not done.
- [4600](4600-a-removal-has-one-point-of-no-return.md) A removal has one point of no return.
- [4601](4601-the-standby-is-fenced.md) The standby is fenced.
- [4561](4561-what-a-pass-of-erasure-waits-for.md) A replica reaches a cutoff once its earlier handles are unbound, and a stuck name holds back only the claim.
- [4690](4690-a-query-saw-its-client-s-later-calls.md) A query saw its client's later calls.
- [4691](4691-one-task-s-look-freed-another-s-sends.md) One task's look at a refusal freed another's sends.
- [4692](4692-commands-committed-a-pipe-s-buffer.md) Commands committed a pipe's buffer.
- [4695](4695-a-batch-hid-failed-lines.md) A batch hid its failed lines, and stored behind them.
- [4697](4697-a-streaming-body-was-no-ordinary-writer.md) A streaming body was no ordinary writer.
- [4731](4731-an-effect-apart-from-its-outcome.md) With a transform, the AI SDK's adapter stores a call's effect apart from its outcome.
- [4890](4890-fixes-and-the-faults-of-fixes.md) The open bugs, what was fixed since `38686322`, the faults that the fixes had, and what they cost.
- [4903](4903-the-nightly-cases-after-the-fixes.md) What the nightly cases showed after the fixes, and a list of their own for those of open bugs.
- [4960](4960-which-objects-turns-share.md) A handler is called twice to learn which of its context's objects turns share. That was undone.
- [4964](4964-three-proofs-tried-again.md) The proofs about a remote graph and a copied skip, tried again.
- [5110](5110-trying-to-break-spacing-steal-and-timers.md) An independent test found that shared steal moves leaders, and that writers wait longer than is promised.
- [5030](5030-the-bad-seconds-of-three-nodes.md) The bad seconds of three nodes are the host's, new memory's and merges'. The table before and after.
- [5031](5031-a-peak-keeps-its-freed-memory.md) A node at its peak keeps its freed memory, since giving it back split its busiest huge pages.
- [5032](5032-background-work-stands-back.md) Checkpoints, merges and reclaiming run in the idle class, and a watcher keeps them from starving.
- [5100](5100-between-a-proposal-and-its-commit.md) On forty machines, over half of a commit's time is a queue that the clients' packets make.
- [5101](5101-writes-are-spaced-while-packets-queue.md) A node and its clients space their writes while its heartbeats show a queue.
- [5102](5102-a-node-with-steal-leads-nothing.md) A node whose host takes a quarter of its cores leads nothing.
- [5103](5103-where-a-failover-s-time-goes.md) Where a failover's time goes on forty machines. Reattaching busy holds unasked gains nothing.
- [5060](5060-a-client-that-sends-through-a-few-near-nodes.md) A client that sends through a few near nodes gains no more than spaced writes, and is not kept.
- [5135](5135-three-guesses-undone.md) Three guesses about contexts and graphs are undone, since they broke more than they fixed.
- [5190](5190-forty-machines-before-and-after.md) Forty machines before and after spaced writes and quicker catching up, and what stands in the way.
- [5199](5199-speed-and-what-was-undone.md) The speed work, the open bugs, the fixes that were undone, and what has had no independent test.
- [5210](5210-calls-wait-outside-the-log.md) Calls wait outside the log for their lookups.
- [5201](5201-judges-that-excused-too-much.md) The judges of clocks and of repairs are strict again, and two that demanded too much are mended.
- [5202](5202-what-two-clocks-cannot-decide.md) Four faults of time that two clocks cannot decide.
- [5203](5203-the-dependencies-and-their-advisories.md) The dependencies, checked against their advisories.
- [5310](5310-a-request-says-what-it-was-meant-for.md) A page's request names its conversation or its deadline, since no server can tell a late copy by itself.
- [5312](5312-a-watch-takes-its-place-with-one-inspect.md) A watch takes its place with one inspect, and holds up no write.
- [5260](5260-a-copy-is-its-whole-checkpoint.md) A copy is its whole checkpoint: reclaiming goes on beside an export, and only the files' removal waits.
- [5261](5261-a-backup-of-snapshots-tells-the-cluster.md) A backup of snapshots tells the running cluster, and no design covers one that can't.
- [5378](5378-what-no-replay-can-know-of-a-context.md) What no replay can know of a context.
- [5379](5379-three-refusals-that-stay.md) Three refusals that stay: two 429s and a fork.
- [5267](5267-a-very-slow-log-waits-for-answers.md) A very slow log waits for the answers to what it has confirmed, which saves a failover one or two syncs.
- [5268](5268-two-waits-that-stay.md) The wait beside a full disk is narrowed, and a fix for a missed split loses a message.
- [5270](5270-four-costs-of-the-store.md) What smaller blocks would cost, and three other costs of the store that stay.
- [5207](5207-the-waiting-room-is-undone.md) The waiting room for lookups is undone, since time ran on while calls waited in it.
- [5499](5499-the-rest-of-the-lists.md) The open bugs after the rest of the lists, what was undone, and three rounds of testing.
