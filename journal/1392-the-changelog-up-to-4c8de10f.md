# The changelog up to `4c8de10f`

The changelog had 300 lines on single fixes, among which nobody could find how to upgrade. It now has what a user notices since `4c8de10f`, and the steps from earlier builds.
This is the list as it was.

## Added

- Channels that are replicated by Raft, with consumer groups, exclusive holds, suspension, retries with back-off, replay and expiry.
- Worker pools, leases, and appends with conditions and producers.
- Clients for Rust, Python and TypeScript, and a command line.
- The Durable Streams protocol over HTTP, with long polls and server-sent events.
- Adding, draining and removing nodes in a running cluster, with zones and automatic rebuilding of a dead node's replicas.
- TLS, access tokens, and limits on connections and topics.
- A web console, Prometheus metrics and alerts, and files for systemd, Docker and Kubernetes.
- `runnel bench` and `runnel check`, which load a cluster and check its answers.
- A pool worker's death counts as an attempt, and its loans move after half a second. `fail` takes a reason, and an operator can skip a message from the command line and the console.
- An append can require the channel's last position, which over HTTP is `If-Match`.
- A tutorial, generated API references, the benchmark of turns, and a Kubernetes Service for HTTP.
- Any node relays the connections of clients that cannot reach another node. Clients and commands work through one load balancer's address, and through stale DNS.
- The benchmark scenarios `steady`, `frugal`, `dense-failover`, `surge` and `light`.
- `scripts/package` builds the wheels and npm tarballs of `runnel-client` and `runnel-server`. Both clients have a test fixture that starts a cluster with `runnel dev --port 0`.
- Adapters for the Vercel AI SDK's `resumable-stream`, for `a2a-sdk` and for `claude-agent-sdk`.
- `client.stats()` counts reconnects, retries, queued calls and calls in flight, in all three clients.
- Python has a blocking client, `runnel.blocking`, and other threads can call the asyncio client.

## Changed

- `runnel cluster wait` ends with status 3 on a cluster of one or two nodes, since no node can be spared there. Scripts that wait only for rest must add `--allow-small`.
- Subjects take turns at reading from disk. On Linux, the system keeps little for a client that does not read. The store fits its caches to a low limit on open files.
- A subject's share of the disks leaves out what is reclaimed meanwhile, includes the reasons of `fail`, and comes back seconds after a delete. Status, `RunnelDiskFull` and the new metric `refuses_subjects` show a refusal. A long queue of reads no longer makes a node hand over its shards.
- `runnel channel delete --end-leases` removes a name that leases keep in use.
- When the disks get short, the token's subject that has stored most gets `DISK_FULL` first, and the log names it. Appends of very many tiny messages are paced for each subject.
- A message that freezes servers of turns is parked like one that kills them. An isolated channel waits only 5 s for a worker of its own, unless it is on its last attempt, and that attempt's worker puts off other loans.
- A freeze stays counted when its server reconnects, and a relay that stops is not taken for a frozen server.
- A parking never ends by itself. If one of the deaths behind it may have been a cut, the channel first backs off for 10 minutes, and goes on if that worker comes back. A death that `resume` has cleared is no longer taken back from later ones.
- A slow worker's attempts are taken back after a failover too, and a death in the middle of a frame counts behind a relay.
- A node that returns is given its shards back only once it has caught up and is at rest, which can take up to a minute.
- After a healthy leader has been taken for dead, the cluster uses a longer election timeout for an hour.
- A leader that lacks disk witnesses gives its shards up, and elections no longer back off for over 6 s. Either could stop a shard that had a majority, as could a hung disk beside a slow link.
- A damaged replica keeps its vote and repairs itself from any good replica, even while another node is down. A sector that can't be read no longer stops the node.
- A shard can be rebuilt after any number of changes to a topic's groups.
- The Python and npm packages are called `runnel-client`. Python still imports `runnel`.
- `cluster status`, `cluster wait`, the console and the alerts judge each shard by whether it commits and can deliver. Status leads with what is wrong and its remedy, and shows nodes that wait to join. `RunnelShardsStopped` replaces the alert `RunnelShardWithoutLeader`.
- `/readyz` no longer fails on a node to which shards are moving, or because one of its shards has no leader.
- Start every node with `--join`, and found the cluster with `runnel cluster init`. It then grows with no restart. `--peers` works as before, and the Kubernetes files no longer have `FOUNDERS`.
- A node restarts unaided while another node or a zone has been down for 10 s. `runnel cluster status` names the shards that wait for disk witnesses.
- A paused or cut-off leader is replaced after 280 ms instead of 800 ms, unless heartbeats have recently been late. Attaches wait less after a failover.
- A leader behind slow links hands over its shards, and a cluster whose links are all slow still delivers.
- After a failover, messages no longer wait for every hold to be reattached. Holds with something to deliver come back first, and idle ones in the background.
- Suspensions that end together resume at a pace that the whole cluster shares, and the Rust client's inbox gives live messages ahead of backlogs.
- Messages wait less, because a node no longer sleeps to gather work unless it is short of cores, and most syncs of the log no longer extend a file.
- At light load a leader sends entries at once to only one follower. The third copy may be up to 100 ms behind.
- `runnel tail` only watches a channel. Use `runnel consume` to attach and commit.
- A holder can no longer lift or shorten an operator's suspension.
- The clients refuse input that they used to change silently, and report an append's unmet condition as a refusal.
- A topic without groups refuses limits on unread messages, which had no effect there.
- On Linux, `runnel bench` keeps to its schedule more precisely. Its latencies are up to 0.8 ms lower, and cannot be compared with earlier results.

## Fixed

- A cut link no longer keeps a topic full that has been read. A new node that is removed before it has served stops, and does not join again.
- A node that can't be rebuilt advises keeping the other node's disk, and every offer of a vouch says if the node's folder is empty.
- A leader whose disk hangs hands its shards over even while another node's disk is slow.
- Failovers over slow links no longer take over 10 s now and then. Leaders stay through TCP's stalls, and an election that cannot be won is replaced at once.
- Watchers of a conversation whose channel has been closed no longer call the broker in a tight loop, and they show its parking.
- The guide's steps for restoring a backup empty each folder first. A backup that is copied over newer files may restore nothing.
- When `runnel cluster salvage` finds nothing lost, it names the nodes that are waiting. It used to say that every shard had a majority.
- A duration of over 285,000 years in a flag such as `--deadline` is a usage error. It made `runnel cluster init` panic, and one of exactly 2^64 seconds could make other commands panic too.
- A PUT with a body and `format=messages` is refused with 400, and a `Transfer-Encoding` other than `chunked` with 501. Such bodies were stored undecoded.
- An attach or a lease that is retried under a token with fewer rights gives its true position while it still holds the channel, and the hold ends with `FORBIDDEN`. It gave 0-0.
- A stop or an interrupt that takes the last room under a limit on what is unread ends a parking that an earlier stop has left. So does one that finds no room, unless that earlier stop is unsettled.
- Cancelling an A2A task at a replica that ran an earlier round no longer erases the later rounds.
- The Claude store writes a batch that the SDK gave up in an outage together with the next one. The hole used to hide stored turns from a resume.
- A2A replicas use `RunnelRequestHandler` in place of `DefaultRequestHandler`, whose subscribers hung if the task went on at another replica. A subscriber that waits for a follow-up now sees its round.
- Cancelling a streaming A2A task no longer drops the events that were stored during the cancellation.
- A running A2A task that expires or is deleted stays gone. Its rest used to pass for the whole.
- An A2A task goes on after its replica's token is renewed late. It used to stay `WORKING` for ever.
- An A2A task that reaches its topic's limit fails, and its subscribers are told. It used to stay `WORKING`, and they hung.
- The Claude store writes a subagent's last batch that the SDK gave up, once the main session goes on.
- An A2A task goes on after an outage that outlasts the client's timeout. It used to fail, or to stay `WORKING` for ever.
- Any Claude store refuses a gone subagent's rest, and a gone session's rest that begins with a compaction. They used to load as the whole. It accepts a fork whose compaction has kept no message.
- A change of `history` is answered although that topic's `history` keeps changing, and a small topic's no longer waits until a large one has been gone through, unless both happen at once.
- After a pause of all nodes, a leap of the wall clocks that is up to 250 ms more than an eighth of the pause is no longer followed.
- One node's restart or pause no longer makes the cluster follow a small leap of the wall clocks that it had ignored.
- A flood of idle connections no longer makes a machine that is marked `replaced` stop although its address leads to it.
- The disk of which a restored snapshot was taken stops as `undone` when it returns, also if its node had not restarted since the snapshot.
- Records that a witness made on an empty folder end no excuse, and let no node start unaided. Once its volume was back, a rollback could go unseen and lose messages, or sound nodes could wait for a vouch.
- Machines that missed the restore of a snapshot are also refused if the restored node crashed during the salvage. They could make it discard its disk.
- A single node that crashed as it grew no longer keeps the mark `irreplaceable`, which could leave a later repair without room.
- A restored single node that has once met its former second machine still refuses that machine after it has grown again.
- A disk from when its node was alone also gives way to members that joined after a second salvage, and learns of its own removal. It used to serve old answers beside them.
- Messages that a shorter `history` takes stop counting towards `max_unread_bytes` at once, however many they are, and even if the topic gets that limit or loses its last group only later. The change first looks up their sizes, at 200,000 a second in each shard on slow disks, so with millions in one channel the call may end as unknown.
- Checkpoints no longer write all topics again for each shard, which could fill the disks of a cluster with many shards and topics for good. Data folders of earlier builds are refused.
- On short disks, changes of topics are answered even while more keep coming.
- A relay also reports a pool worker whose machine vanishes after its socket has filled.
- A shard that has grown from one voter to three survives the first node's death at once, and not only when the cluster has come to rest.
- A leader that hands a shard over no longer campaigns against its successor. When all nodes stopped at once, that could leave HTTP requests unanswered.
- The Claude store accepts the import of a compacted session's fork after it has refused its rest, and such a fork whose original is only on local disk.
- The Claude store's `list_sessions` leaves out a session whose messages it has refused. It now reads each session's last record.
- What a refused Claude session leaves no longer loads after a long answer, or after its run was killed.
- A page's `stop()` passes over a turn that has been stopped or interrupted already. For that, a turn has the field `stopping`.
- After a group is added, `oldest_unread_age_seconds` and `unread_since` take in the older messages that it has yet to read.
- A message no longer stays for more than 1.25 times a `history` that has been made longer. Such a change is now answered as a shortening is, unless the new value is never or a multiple of the old.
- Large sends over slow links no longer make messages' times early. While heartbeats are late, two nodes keep a second connection for readings of their clocks.
- The writer of a resumable stream outlives an outage that is longer than its client's timeout.
- A parked turn that was stopped in a race no longer shows as `failed`.
- `Turns.read` no longer fails if the conversation is deleted during the call.
- A deeply nested reply to an A2A task is refused, and no longer makes the task and its owner's list unreadable.
- `continue_conversation` and the SDK's listing pass over a Claude session whose messages the store has refused.
- The Claude store refuses the rest of a session whose start it does not have, also after a restart. It used to load as the whole session.
- The Claude store no longer refuses a new session because the old one under its key appended during the `load`.
- An old copy of the disk of a node that had been taken for dead no longer passes for the restore of a backup.
- One `runnel node vouch` releases a node that starts beside only the witness that it had excused.
- A shard whose only copy has a damaged message gets three copies again, which all refuse that message with `DAMAGED`. Status names the damage meanwhile.
- A new replica of a shard whose only voter is damaged copies from another learner, which may have the damaged messages intact.
- A learner that is far behind a damaged only voter keeps the messages that it has intact, and passes them on. So does one that is half way through its copy.
- Such a learner is not replaced for lack of room before another has its messages, and gives up none because a read has failed. An empty node with room goes on in its place.
- A read since a time is no longer refused for a damaged message that is known to be earlier.
- A read since a time is no longer refused for a lost message that is known to be earlier.
- Nodes that boot without their volumes no longer condemn those disks while a shard needs them. An empty disk is rebuilt only once all of its node's shards have leaders, or after a `vouch`.
- A node that waits for leaders on an empty folder keeps no other from restarting, and status offers no vouch for it. Its records as a witness confirm no writes, since its volume may return without them.
- A damaged only copy keeps serving while it is copied. It stays its shard's only voter until two other nodes have copies.
- A restored single node that has grown again refuses the machines that had joined it after its backup.
- Idle connections no longer make a machine that was once marked as replaced stop with status 5, although its name leads to it.
- One machine that missed the restore of a newer backup no longer stops the restored nodes, unless it had the snapshot that was restored before.
- Machines that missed the restore of a snapshot are also recognised if the snapshot's node was later removed, or was down for good. They could make restored nodes discard their disks.
- The older data of a disk that is marked `irreplaceable` is also kept when it is set aside for damage.
- A rolled-back disk that a salvage had left alone no longer serves once it has heard of a second node.
- A restored single node that has restarted no longer passes for current when the nodes that joined after its backup return. That mixed the two histories, and destroyed messages of both.
- A salvage is refused while the wall clocks of the survivors differ by over 10 s, since lives could then go back.
- A clock that was wrong while other nodes outvoted it no longer makes a later restore pass for the older one.
- A hold over HTTP no longer lapses while its holder is slowly reading a large message.
- The Claude store accepts a fork of a compacted session under the id of a session that has expired or been deleted.
- A shorter `history` is answered only once no channel holds older messages. In a large topic the call may therefore end as unknown; repeat it to wait longer.
- A reader that awaits a channel's creation is told at once when the topic is deleted, and no longer holds up readers of a new topic of that name.
- A pool keeps its order while it has no members, and a new pool lends the channels that have waited longest first.
- Short-lived pool workers no longer starve some shards, the channels that their library borrowed ahead, or those of pools beyond the 64th. A channel that has been served stays at the back through a failover. `Call` has the optional field `untaken`.
- In Python and TypeScript, a channel keeps its place in a pool if its loan arrives while the client closes, or after the timeout.
- Short-lived pool workers with room for several loans no longer starve the shards of a farther node.
- A lasting backlog of channels whose names rise no longer keeps a pool from lending the others, nor a recount from ending.
- A pool no longer takes the channel of a holder that reconnects while its shard's log is stalled, or on an offer from an earlier absence.
- A pool worker whose machine vanishes behind a relay now costs an attempt, as it does on a direct connection.
- A stop without an `id` passes over a running turn that has been stopped or interrupted already. It used to end no turn.
- A stop of a postponed turn no longer restarts the next turn. Neither `Pool.run` nor `channel delete --end-leases` displaces a holder that has attached meanwhile. For that, a `lease` can have a condition.
- `send --lines` and `channel delete --end-leases` no longer end with status 3 once they have had an effect. `node status --check` fails for a node that is short of witnesses.
- With `--log-format json`, the error with which a node ends is JSON too.
- An empty `Stream-Seq` gets 400. It used to turn the guard off.
- A stray file in `index/tables` no longer passes for damage. The node names it and exits.
- A disk read that hangs is found although long pages keep the node's other threads busy. A page on slow disks no longer moves leaderships if it ends within 7 s.
- Nodes that are all stopped at once first answer the HTTP requests under way, and a node that stops sends HTTP/2 callers a GOAWAY.
- A shard no longer stops for good when its leader is damaged, one replica keeps only the log, and the third returns from far behind.
- Deleting a topic no longer runs a nearly full node with many shards and large topics out of space.
- After `history` is shortened, a message that was taken just before doubt about the time ended no longer leaves early by that doubt.
- A flood of changes to a large topic no longer makes its replicas grow without bound. While a shard is more than 128 changes behind, a longer `idle` or a new group gets `OVERLOADED`.
- With synchronised clocks, a message's time is no longer a millisecond before its send, so a read since a time does not leave it out.
- An operator's suspension of every group outlasts the removal of the topic's last group. `runnel channel inspect` shows it meanwhile.
- A holder's commit of the message to blame ends the 10-minute back-off before parking.
- A `fail` after the commit of a parked message is refused. It used to count against the next message, which an operator could then skip untried.
- A Claude session store refuses the rest of an expired or deleted session even after a new one has begun under its key, and after its own `delete`.
- Sends, stops and starts of turns get in although other records keep coming, and a send that cannot is refused with `OVERLOADED` after 10 s. A skipped turn stays `failed` after any client's stop.
  The [records](../docs/build/turns.md#records) have new fields for this, so upgrade the servers that answer turns first.
- A running turn whose records have all been skipped ends at a server's next sweep, even if none of its readers may send.
- An A2A subscription fails if a shorter `history` has taken events that it should give, instead of leaving them out.
- The `problem` event that answers a reconnect repeats its `Last-Event-ID`, so that an `EventSource` keeps its offset.
- A started turn ends as `failed` even if an operator has skipped all its records.
- A stop of a parked turn is no longer ok if an operator's suspension has kept it from ending the parking.
- A Claude session store accepts a new session under a key that it has found to be gone.
- A stop of a turn gets in although other records keep coming.
- A node whose disk is rolled back to before its cluster grew rebuilds it, or stops if it has been removed. To notice that, a single node with `--join` or `--peers` restarts up to 2 s later.
- A single node, or any other without which a shard has no majority, answers the HTTP requests under way before it stops.
- A Claude session store accepts a new session under a key that it has found to be gone, and still refuses the old session's rest.
- A stop of a turn gets in although other records keep coming, and stops that race each end a turn, also after a skip or from a distant server.
- A `load` that ends late no longer makes a Claude store refuse a new session.
- Recounts and a pool's search for unread channels end even if a page of the index takes longer than the time between checkpoints.
- A node notices a nearly full disk while it reclaims a segment of many tiny messages.
- Limits on hundreds of topics no longer stop a cluster whose nodes have over a thousand replicas each.
- A node's status can be read however many topics and shards have something unread.
- After `history` is shortened, old messages leave a channel that is still in use by their own times, and not with its newest.
  Doubt about the time delays that by no more than itself.
- `RUNNEL_INSECURE=false` and `RUNNEL_OPEN_METRICS=false` win over the file, and an empty `RUNNEL_JOIN` no longer hides the file's `join`.
- `skip` is refused in a parked channel whose holder has committed the message that failed, and the console does not offer it. It would drop a message that nobody had tried.
- A topic's `max_channels` or `max_topic_unread_bytes` no longer refuses sends by its old value once it has been raised.
- An operator's suspension of every group also holds for a group that is added later.
- A group that has just been added has all its unread channels listed, and its pools get them even while the disks are nearly full.
- A holder's `resume` of a parked channel is refused with `SUSPENDED_BY_OPERATOR`, unless it has committed the parked message.
- A salvage names the shards that have a replica on a waiting node, whose disk may be old. They keep all their copies, their holds end, and they give out no life or token again.
- `runnel cluster salvage` vouches for a survivor that a shard needs, if its witnesses have lost their disks. It puts the control group on a node that is not waiting, if it can.
- A second salvage no longer gives out the ids of nodes that joined after the first.
- A backup that is restored after an older snapshot no longer loses to a machine that missed it.
- A machine that missed a restore is still recognised after it has lost its log, and after any number of rolling restarts.
- A disk from when its node was alone waits for its witnesses if it hears of a second node. If it is set aside, it is never deleted automatically.
- A replaced machine that is started while its successor is down stays stopped, unless its name leads to it again.
- A salvage no longer leaves a survivor waiting for a removed witness.
- After a salvage, status and `cluster wait` show that shards have too few copies, and `--move-rate` does not hold back their rebuilding.
- A machine that has been replaced ends with status 5, which the systemd unit does not restart.
- The console's skip button acts on the message and the group that it shows now.
- Readers of a resumable stream no longer take an outage of the brokers for their writer's silence.
- In Python, a read since a time has the messages of that time's own millisecond.
- Turns work off a backlog that is far above a limit which was set later.
- Over HTTP, a new live reader no longer waits for a stalled reader's backlog.
- The Claude store refuses to continue a transcript that has expired or been deleted. The A2A store refuses a task that has lost all its records.
- A stop or an interruption tries again to resume its conversation after an outage, and raises `Unknown` if that may have failed.
- A stop that is held up no longer clears the next turn's attempts, or ends its suspension.
- A queued turn that is skipped while it is being stopped, interrupted or started stays `failed`. For that, an append can require that a message is unread.
- A pool worker whose machine vanishes costs an attempt. A relay that stops costs none, in a cluster of any size.
- A worker's death in the middle of a frame counts behind two relays, even if its first token has expired.
- A topic's old settings no longer pile up in memory and in checkpoints when its `idle` grows or its groups are replaced.
- A subject that writes very fast is no longer refused for its share on disks that get no fuller.
- Changes and deletions of topics, and moves, no longer run a full node out of space, also outside the control group.
- A paused lease that commits a channel's last message is told at once when the channel is abandoned.
- A node's death during a burst of sends, beside a full disk, no longer stops commits in every shard. Log-only replicas also hold over twice as much in the reserve.
- Set-aside data is deleted only if it is proved to be the present cluster's, and a start closes an `identity` file that was restored with a wide mode.
- A node's witnesses are no longer replaced too soon if they change just as it starts.
- After a node's death beside a full disk, a shard no longer stops because its leader has reclaimed the entries that a log-only replica needs.
- `runnel cluster status`, `wait` and `salvage` no longer take nodes behind a slow load balancer for silent.
- They also reach the living nodes when the balancer still gives connections to a frozen or dead one.
- A client whose only connection came through a load balancer also seeks a relay at that node's own address.
- A machine that returns with its old disk after a backup was restored, or that wakes up then, is now refused by every restored node, and stops with status 5. It used to make them discard their data or delete restored topics.
- On full disks, changes of topics no longer take the last room, and the session for a delete does not wait behind all other new ones.
- Floods of new sessions, reads or recalled loans can no longer take the room that a full disk needs for deletes.
- After a delete, sends no longer wait for minutes behind unmerged tables and an unfinished segment of the log.
- On full disks, refused calls take turns, and `runnel channel delete` and `runnel topic delete` wait for theirs.
- A replica that needs a transfer catches up although all disks are full, and commits go on if a full node restarts just as another fails.
- A stop or an interruption that comes just before a turn is parked lets the conversation go on. A short `idle` on the output topic no longer restarts a silent handler.
- A pool's handler that raises counts an attempt, also inside `async with loan` or after it has detached.
- A pool's handler can't commit after it has released its loan, which could pass over a message.
- A stop of a postponed turn takes effect although its worker dies. Skipped turns stay `failed` after a stop or an interruption.
- A conversation that has lost its start to a short `history` is an error, and no longer passes for whole. Watchers share a snapshot's finished turns, which must not be changed.
- The browser's module can send a large message over a slow link, and no longer takes a receipt that was cut short for a refusal.
- The adapters refuse to load data that has lost its start to a topic's `history`, and work in a topic with a low `max_message_bytes`. A2A's store refuses an event that is nested too deeply to be read.
- A turn that an operator skips before it has started shows as `failed`, and no longer keeps its conversation busy.
- Turns go on at a limit on what is unread, because in a topic whose `history` is never, the producer `loan` of the worker that has the channel on loan has a bounded headroom.
- A `fail` that names no round is refused with `BAD_REQUEST` after a skip or a forced delete, until the holder's next commit, unless the channel was parked. It used to count against the next message.
- A leader that was paused accepts a loan's calls that were made in time, however long the pause was.
- The watchers of a conversation in one turns server share one copy of it, and the routes send a snapshot in pieces.
- After a change of leader, `inspect` waits up to 3 s for a channel's holder to return, where it used to show none.
- The disk format is now version 5, and the protocol between nodes version 6. Earlier folders and nodes are refused, and nothing is converted.
- The disk format and the protocol between nodes are now version 4. Folders and nodes of version 3 are refused, and nothing is converted.
- `runnel cluster wait` goes on waiting while only some nodes refuse its token.
- Damage to the last batch of the log is noticed, and no longer loses an acknowledged message. A message's body can no longer pass for a log header.
- The disk format and the protocol between nodes are now version 3, and the client protocol is version 2. Earlier folders are refused unchanged, and data that is intact but unreadable is never set aside.
- What a node set aside before a salvage is never deleted automatically.
- What a node set aside before a salvage, or in another cluster, is never deleted automatically. A repair that lacks room deletes set-aside data only
  while two other nodes have good copies.
- Other users of a machine can no longer read a node's data.
- A machine that wakes after another has taken over its name stops with an error, and no longer makes its replacement discard its data.
- Two lost nodes that are witnesses for each other can be removed with `--heal-after never`.
- A late `fail` for a message that an operator has skipped or deleted is refused, with `WRONG_POSITION` or `NOTHING_UNREAD`, and no longer counts against the next message.
- One subject can no longer take all of a node's live reads or room for bodies, or all of a shard's pools, and a few dozen can no longer lock new clients out of a shard.
- A frame with very many calls or headers no longer stalls a node. Records of channels with producers have a new format on disk.
- Live reads with `format=messages` share one follow, and a trace context is left out where its copies would dwarf the body.
- Doubt about the time no longer ends back-offs, leases, `idle`, `ttl`, `history` or `abandon_after` early: they count from the latest that the time can be, and `active_at` shows that.
- Two nodes that reboot while the third is down serve after 4 s if their clocks are within 9 s of each other.
- A jump of both clocks of a leader no longer prolongs a lease or ends anything early. Nor does a clock that loses time shorten a suspension over links that are slow both ways.
- A drifting wall clock has no effect while only two nodes hear each other, or while other clocks have leapt.
- A clock that drifted while its node was cut off no longer ends suspensions, `idle`, `history` or `abandon_after` early.
- A node whose clock is wrong judges access tokens by the cluster's time.
- Nodes connect, restart and recover from a pause over round trips of 500 ms and more.
- A shard keeps serving over round trips of a second, and with one node down while another has a slow disk or slow links.
- Under load, a shard is back within 10 s when one node dies while each sync on another takes a second.
- Status gives a shard behind very slow links the state `slow`, names slow witnesses as a cause, and no longer calls a hung disk full. `runnel_stopped_shards` counts shards whose nodes all lack witnesses.
- A node that has heard none of its witnesses no longer ends up depending on just half of them.
- A leader hands over if its reads hang, if it cannot tell the time, or if its disk hangs before its first entry is applied.
- No call can fill the disks beyond recovery any more. Attaches and commits are refused with `OVERLOADED` before they take the room that deletes need, and a close that would lengthen its channel's `order` is refused with `DISK_FULL`.
- A move under load ends on smaller disks, and a node repairs a new index file that it cannot read back.
- Stopping or interrupting a parked or postponed turn lets the conversation's next turn run. An answer that is too long for the topic's `max_message_bytes` fails instead of parking its conversation.
- A conversation of turns refuses new messages beyond `max_bytes`, 16 MiB by default, and content that is nested more than 128 deep.
- The browser's module throws `UnknownOutcome` instead of a refusal if an earlier attempt may still be stored. It no longer drops a stop when it is behind, or takes a login page for success.
- The adapters refuse to write to a topic whose `idle` or `history` would expire their data.
- A turn that is parked, or has no server, keeps its text for as long as it is open. The topic `TOPIC.output` now has the group `default`, which `Turns.open` adds.
- A salvage no longer leaves a restored node waiting if its snapshot was taken soon after an earlier salvage.
- A leader that has just been replaced no longer refuses a call for a topic or group that was created meanwhile.
- Restoring one snapshot a second time no longer gives out the same lives again, or leaves running clients refused.
- A change of a topic is answered only when every shard has it, so a shard that is cut off no longer loses messages under the old settings. While a shard is down, such a change ends as unknown.
- A `follow` with `goes_on`, and so a live read over HTTP, no longer returns messages that have expired or been deleted.
- Callers without a token can no longer end a node by taking all of its open files, or fill its memory with unfinished HTTPS handshakes.
- One token can no longer fill a node's memory by opening many connections. Unread answers (`--max-buffered-bytes`), holds and waiting reads are limited for the whole node.
- The last eighth of `--max-connections` is kept for subjects that have few connections.
- A node goes on serving, and stops when told to, while nobody reads its standard error.
- A token whose `exp` is in milliseconds is refused, and so is a browser's prefetch of a stream. The reason of a `fail` is shown only to those who may consume for its group.
- When many nodes fall silent, a client has about two sockets for each, where it had seven.
- A client no longer gives up on a token that only one node refuses. A bad token is reported after about 1.5 s.
- A large message gets through a slow uplink: the node tells the client that it is still arriving.
- A Python or TypeScript worker goes on getting loans after an upload that outlasts its timeout.
- A Python pool counts an attempt when its handler raises `StopIteration` or a `CancelledError` of its own.
- The Python client works with eager tasks, and reconnects by name while asyncio's default executor is busy.
- In Python, a `detach` that is refused leaves the hold as it was.
- In Python, a signal during a blocking `next` no longer skips a message, and a cancelled wait no longer ends `tail`, `replay` or `channels`.
- All three clients log a failed send that nobody looks at. A TypeScript channel recovers from such a refusal by itself, and seeing one refusal is always enough to send again.
- A node keeps a reserve of 128 MiB on its disk, with which it starts, commits and deletes when the disk is full.
- One full disk no longer stops sends, healing no longer fills the remaining disks, and a full cluster recovers when nodes join. Commits and deletes go on if another node fails beside the full one.
- A node that returns after a long absence catches up in the room that it has, and from the log for as long as the leader's disk has what it missed.
- A power cut can no longer take a new data folder whose parent directories had not been synced.
- A node that is overloaded by messages still accepts an operator's changes to topics and members.
- A send from a copy of a client, as after a `fork`, is no longer mistaken for a retry and lost.
- One token can no longer exhaust the nodes' memory with remembered call outcomes. `--max-session-bytes` sets their budget.
- A leap of most wall clocks that lasts less than ten minutes no longer ends suspensions or expires channels. It raises the alert `RunnelClockLeapt`.
- While all wall clocks have leapt, a node whose clock also drifts keeps the right time if it hears two others.
- A name that is suspended before its first send now counts towards `max_channels`, appears in listings and can be deleted.
- `runnel bench` no longer counts the time for which it froze an agent towards that agent's own attach.
- A pool worker's death behind a relay or a load balancer now counts as an attempt. A worker that reconnects, quickly or slowly, no longer costs its channels one.
- Isolated channels no longer keep a pool from lending the others, and a loan is no longer recalled while its `extend` waits.
- An old copy of the disk of a node that had been taken for dead can no longer pass its witnesses.
- A rebuilt or moved replica no longer counts unread bytes differently from the others, which could lose sends that were acknowledged near `max_unread_bytes`.
- Hundreds of changes of one topic's settings no longer stall the other topics.
- A leased name that has no channel now counts towards `max_channels` and appears in listings.
- Expired channels no longer count towards `max_channels` for hours because other channels have long suspensions or expiries.
- `max_unread_bytes` can now be set on a topic without groups, such as `streams`, where it limits what each channel holds.
- `max_channels` now also bounds the holds on names that have no channel, at twice as many for each group and shard.
- Clients' reads no longer hold up a failover, and a connection's backlogs no longer starve its `read` and `list` calls.
- A long read on a slow disk no longer passes for a hang. Rebuilds now end with tiny messages on a cold disk, and over a narrow link.
- A node that stops first answers the HTTP requests that are under way.
- The command line refuses a time with an offset from UTC, which it ignored after a fraction of a second.
