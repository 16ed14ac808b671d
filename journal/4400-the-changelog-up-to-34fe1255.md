# The changelog up to 34fe1255

The changelog keeps the last two upgrades. These are its earlier sections, whose steps still apply to a cluster of those builds.

## `34fe1255`, since `a6452b6b`

### Upgrading

- **Stop all nodes, and start them all with the new build,** since the protocol between nodes has changed. Their folders open as they are, and `a6452b6b` refuses them afterwards.
- **While the nodes are stopped, run `runnel compare` on all of their folders.** Earlier builds could give a rebuilt or returning node a wrong copy of a shard. If it names one, [empty that node](../docs/operate/disasters.md#replicas-that-differ), and take a backup with `--full`.
- **Run `runnel cluster init` once for every new cluster,** also for a single node and for nodes with `--peers`. `runnel serve` no longer founds one, and waits on an empty folder. Don't put the command in a start-up script.
  Existing clusters and `runnel dev` need no change. A cluster with `--peers` now grows without a restart.
- **Take a backup after the upgrade, and allow for a full one.** If folders were ever put back, earlier backups may have messages of the run that was undone. Each later backup reads what it shares, and each prune one whole backup.
- **Add `--replace` to each `runnel restore` and `restore plan` that has no `--as-copy`, `--prefix` or `--plan`.** Without it, a drill could stop the live cluster.
- **Restore every node from the archive in which you planned,** and not from copies of it. If the machines share none, restore all folders on one, and move them.
- **Add `--generation` to a `runnel read --from` whose position a channel has got since a restore or a salvage that it has outlived.** `channel inspect --json` shows it. Without it the read is refused, since a position from before could skip messages. Any read from beyond such a channel's end is refused too.
- **Give a `generation` to a library's `read`, `replay`, `follow` or `tail` from such a position too,** or it gets `NOT_HELD`. Store that of the page with the position, or name `ANY_GENERATION` for one that you have just got. A `next_start` or `next_after` needs none, and nor does a cluster that was never restored or salvaged.
- **A backup of folders that may be behind, such as one node's snapshot, is now `incomplete`.** It ends with status 1, its restore needs `--accept-data-loss`, and no prune relies on it. Back up the running cluster instead. Folders that are older than the archive's newest backup need another archive.
- **`runnel cluster prune-bucket` fails while a member is down, and after a data folder has been copied, cloned, moved or put back.** After a move, after all machines have been off together, or if a disk is replaced between the upgrade and the first prune, [run it once with `--abandon-other-copies`](../docs/operate/cold-history.md#prune).
- **Load the new `deploy/monitoring/alerts.yaml`,** which has `RunnelNoBackup`.
- **In a cluster that has been salvaged or restored, `cluster erase` needs `--archive` or `--ignore-backups`,** since that may have lost the note of its first backup.
- **In Python, a plain function that gives access tokens now runs in a thread,** since a slow one froze the client. If it needs the event loop, declare it `async def`.
- **Give `consume` to a service that reads steps or headers from a topic of turns.** With only `read` it gets neither.
- **If `openai_agents.run` has a model object in `run_config`, and a streaming agent as a tool, stop its waiting turns.** Their stored steps may be the inner agent's.
- **A reader of turns' server-sent events must connect again when they end,** which they now do after 50 s and at a deletion. The browser's module does.
- **A reply to any but a turn's first wait must have the wait's `name`.** The browser's module and AG-UI give it.
- **Upgrade whatever reads or answers conversations before whatever trims them.** After a newer trim, a library of `a6452b6b` also leaves out the turns that had been queued behind the trimmed ones.
- **The topic `streams` takes no `history` but forever, and conversations cannot be closed.** A `history` that is set stays until you change it. Keep streams that need one in a topic of their own. Delete a conversation that was closed.
- **A2A refuses `ListTasks` to callers who are not authenticated.** If they are meant to see each other's tasks, give the store `owner_resolver=lambda _: ""`.
- **`ag_ui.respond` now applies the `authorize` of the router whose `turns` it is given,** and then stores the message only once your route has returned. Give that route the dependencies that `authorize` relies on.
- **Give `openai_agents.run` or `ag_ui.run` the option `show_results=True` if your pages or `turns.read` need the tools' results.** Readers now get null for those, and AG-UI's clients an empty text. Answers that are stored stay as they are. Upgrade all servers that answer a topic together, since an earlier library gives its model that null.
- **If a handler runs several agents in one turn, or retries one, [give each run a `name`](../docs/build/turns-frameworks.md#several-agents-in-one-turn).** A run that a later attempt could take for another now raises, or the wait after it does, such as a retry, a fallback, or one that follows only a step.
- **Give even a turn's only run a `name` if its handler first looks in `turn.steps` or `turn.replies` for something that is stored after the run.** It could be skipping that run, so the next attempt raises. `openai_agents.run` needs none for [a plain agent that stays the same](../docs/build/turns-frameworks.md#several-agents-in-one-turn).
- **If `authorize` is a function or a URL, and your turns wait for replies, give `authorize_reply` too.** It is `authorizeReply` in TypeScript, and `--authorize-reply` for `runnel turns serve`. Without it replies get 403. `"everybody"` lets users approve their own tools, as before.
- **A title that comes from a trimmed message goes with it.** Use `rename` for one that lasts. Checkpoints that `a6452b6b` wrote keep their copy until they are trimmed too. Its libraries list no title for a conversation that a newer one has trimmed.
- **A check of `turn.failures` no longer ends every poison message.** On a busy server one is often parked instead, so watch for parked conversations, or let users stop them.
- **Upgrade the client libraries,** and together all servers that write or read resumable streams. In Rust, `Page::next_start` now gives `Start::Next`, so change any code that matches on its result.
- **Run `certs drop-old-authority` again if your `ca.pem` has Windows' line ends,** since it dropped nothing from such a file.
- **Give `RUNNEL_INSECURE` and `RUNNEL_ALONE` as `true` or `false`.** An empty `RUNNEL_TOKEN_KEYS`, `RUNNEL_TLS`, `RUNNEL_HTTP_ORIGINS` or `RUNNEL_ZONE` no longer hides the value in `--config`, so take it out of that file to run without one.
- **Treat logs of the level `debug` as secret until their tokens have expired,** since a malformed HTTP/2 path put its `access_token` there.
- **Read a very large conversation in pages,** since every call of turns now ends by the client's `timeout`.

### Fixed

- Rebuilds, moves, splits and salvages could lose or double messages, or give up a shard's last copy.
- A node without its volume could found an empty cluster.
- Clocks that were set right, or a minority of wrong ones, ended suspensions, streams and history early.
- A node that restarted beside only one other could take the time of that node's drifting clocks. So could one that rebooted, if they were ahead.
- A short leap of most clocks could be followed at once, when nodes returned from a long absence during it.
- Backups, prunes and restores could give other data than the cluster had, or bring back what was erased.
- A gateway's error could pass for a stored pack, and a failing bucket held up calls and erasure.
- Pools starved some channels, and parked harmless jobs beside a poison message.
- Quotas and limits refused repeats, or were passed after a split.
- Withdrawn keys stayed valid, and tokens with only `read` could see steps' results.
- Turns and adapters repeated tools, mixed up runs, or outlasted their timeouts.
- The clients could hang or crash with slow name lookups, slow token functions or gevent.

## `a6452b6b`, since `4c8de10f`

### Upgrading

- **Stop all nodes, and start them all with the new build,** since the protocol between nodes has changed. Their folders open as they are, and `4c8de10f` refuses them afterwards. Upgrade the client libraries too.
- **Shards now [split by themselves](../docs/operate/splits.md#when-shards-split-by-themselves), which earlier clients don't follow.** They can lose all their holds, with `CLIENT_COPIED`. Run `runnel cluster set --auto-split off` until all libraries are upgraded,
  and any client of your own [follows splits](../docs/reference/protocol.md#when-a-shard-splits).
- **A single node with `--join`, or one that a salvage has left alone, needs `--alone`.** Without it the node waits for `runnel node vouch` at each start, since its disk may be from before the cluster grew.
  A bare `runnel serve` needs no change. To grow a single node, replace `--alone` with `--join`, vouch for it once, and start two more.
- **Folders that are copied back by hand are no longer protected from machines that return.** Use `runnel restore` on those folders or that snapshot, and restart the clients.
- **Before you upgrade, empty every machine that has missed a restore and has not stopped as `undone` yet,** since the new release cannot recognise it. A folder that has the file `undone` or `replaced` stays stopped.
  The first of those is now called `superseded`.
- **A node that is found old while it serves alone or on a vouch stops with status 5,** and keeps its data, where it used to rebuild itself. Move its folder away, and start it on an empty one.
- **If `runnel cluster salvage` is interrupted, run it again,** since the survivors that it has not reached wait for it. A program that sends its own `Salvage` must fill in `surviving_disks`, and hand the new description to each other survivor as `salvaged`.
- **Kubernetes no longer replaces pods by itself,** since it would do so while another was down. Apply the new `deploy/kubernetes.yaml` before you change the image, and from then on run `deploy/roll` after each change of the template.
- **With less than 8 GiB of memory, a node lowers [five defaults](../docs/reference/cli.md#memory).** To keep one, give its flag.
- **Each node reads and writes all of its segments once after the upgrade,** at a quarter of the disk's speed, to erase what earlier builds left. Status calls it overdue until then. Keep room for a second copy of the index.
- **With Docker,** run `docker update --restart unless-stopped runnel`, or the node stays down after its host's reboot.
- **A grant's `prefix` must end with a separator,** since `alice` also covered `alice2`. Tokens with any other are refused. Before you upgrade, end the prefix with `/` or another ASCII sign. If it is meant to end anywhere, issue `starts_with` (`--starts-with`) from the upgrade on.
- **After a restore or a salvage, give HTTP reads and `If-Match` an offset, and not a message's `position`.** A bare position is taken to be from before that, and is refused for the messages that an older channel has got since.
- **A client that keeps sending more than the cluster can take is refused after about 2 s,** with `OVERLOADED`, and not only at its deadlines. If you send in a loop without awaiting the answers, await `client.room(channel)` before each send.
- **`--max-frame-bytes` must be at least 3 MiB,** since an append can now have 2 MiB. Raise a lower value, or remove it.
- **A node that serves HTTP takes up to 6 s longer to stop,** and 26 s at worst. Let your supervisor wait 30 s.
- **A busy node uses up to 200 MiB more memory,** since it keeps the uncommitted messages of the last 10 s, within an eighth of `--cache-bytes`. Allow for that in memory limits.
- **A first `follow` or a live `GET` may stop short on a slow disk,** as later ones always could. Go on until `next_after` is `end`, or until `Stream-Up-To-Date`. A plain `read` is still whole.
- **The routes of turns require `authorize`,** since they used to let everybody in. Give `router` or `fetchHandler` a function of the request and the conversation's name
  that returns true, or `"everybody"`. If a FastAPI dependency or a middleware already does your check, keep it and pass `"everybody"`.
- **Upgrade all servers of turns together,** since `4c8de10f` misreads the new records. Stored conversations need no change. Call `turns.reindex()` once to add them to the new lists.
- **A server of turns that is told to stop first finishes its running turns, for up to 25 s.** That is `router`, and in TypeScript `serve`'s `signal`. Let your supervisor wait 30 s, or pass `drain=0`.
- **A conversation's name may not end in `/.conversations`.** That channel lists its folder, and counts towards `max_channels`. A group of your own on the topic should pass over it.
- **In a topic of turns, a `skip` appends a record,** so a script that skips until nothing is unread never ends. Skip only the turn's message.
- **With routers for several topics, `request.state.turns` raises in your own routes,** where it used to be the first router's. Use the `turns` of the router that you mean.
- **A topic of turns refuses a short `history`,** which destroyed older conversations, and the removal of its group `default`. Start one server with the new library to protect existing topics.
  To free room, shorten `idle`.
- **The TypeScript routes answer 400 to content that they would change:** an integer that JavaScript rounds, a number too large for a float, or bytes that are not UTF-8. `turns.send` refuses `NaN`. Send large ids as strings.
- **A commit that is not awaited may now wait up to 250 ms,** in every library, to be merged with its hold's next commits. After a crash or a takeover, up to that much more is delivered again. Await a commit that must be made at once, or in Rust tag it. Loans' commits never wait so.
- **Installing the Python or TypeScript client from its folder needs Rust and the whole repository,** since both now run [the Rust client's core](../docs/internals/client-core.md). For a machine without Rust, [build the packages](../docs/installing.md) on another.
  The Python wheel is now for one platform, and for CPython with its global lock.

### Added

- [Cold history](../docs/operate/cold-history.md), [backups](../docs/operate/backups.md) and restores, [erasure](../docs/operate/erasure.md), [quotas](../docs/operate/quotas.md) and [splits](../docs/operate/splits.md).
- Several [workers](../docs/internals/threads.md) on a busy node, [fair reads](../docs/internals/reads.md), and [pacing in an overload](../docs/operate/overload.md).
- Steps, approvals and long histories of turns, [`runnel turns serve`](../docs/build/turns-any-language.md), and [adapters](../docs/build/turns-frameworks.md) for the OpenAI Agents SDK and AG-UI.
- A [client for Go](../clients/go), writers in every library, `runnel migrate`, `channel purge` and `cluster drain --zone`.

### Fixed

- A damaged message is fetched from any node that has it, while its replica goes on serving.
- A node that gets SIGTERM fails no HTTP append, and the stock Durable Streams clients store whole bursts.
- A key that a node can't use no longer spoils its whole file.

## Upgrading from `b01cabf` or earlier

[Migrate each node's folder](../docs/internals/versions.md#migrate-from-format-2), upgrade all nodes and client libraries together, and take the steps above. Also:

- `runnel cluster wait` ends with status 3 on a cluster of one or two nodes. Scripts that wait only for rest must add `--allow-small`.
- A2A replicas must use `RunnelRequestHandler` in place of `DefaultRequestHandler`.
- The [records of turns](../docs/reference/turns-reference.md#records) have new fields, so upgrade the servers that answer turns first.
- After a skip or a forced delete, a `fail` must name its round. A holder's `resume` of a parked channel is refused, unless it has committed the parked message.
- A token whose `exp` is in milliseconds is refused, and so are a PUT with a body and `format=messages`, and a `Transfer-Encoding` other than `chunked`.

From a build before `b01cabf`, some of these apply too:

- The Python and npm packages are called `runnel-client`. Python still imports `runnel`.
- `runnel tail` only watches a channel. Use `runnel consume` to attach and commit.
- The alert `RunnelShardsStopped` replaces `RunnelShardWithoutLeader`.
- Start every node with `--join`, and found a cluster with `runnel cluster init`. `--peers` still works, but the Kubernetes files no longer have `FOUNDERS`.

[The journal](1392-the-changelog-up-to-4c8de10f.md) lists the other changes up to `4c8de10f`.
