# The caveats of restores and buckets were tried, and the operator's documents made to agree

**A restore that is planned under a wrong clock** showed a wrong answer, which 2133 has fixed.

**Two archives.** The case `two-archives-give-two-live-clusters` restores from one archive and then from another, while one machine misses the second restore. The restored nodes have only their own data, and that machine stops with status 1 and keeps its own.
By the code it would wait instead if it had `--cluster`, and two such machines would go on serving whoever has no id or theirs. The second plan prints which clusters it replaces, and the first restore's is not among them.
Nothing but a clock could order two restores of which neither knows, and a wrong clock would then stop the live cluster. So the documents now promise that order only within an archive, and say to back up to every archive after a restore.
With such a backup, the machine stopped with status 5.

**`--bucket` is tried only from the command.** In `a-bucket-that-only-the-command-reaches` no node can reach it. Reads, erasures and backups go on, no message is lost, and packing begins once the nodes are given the endpoint.
To change a bucket would be a new feature.

**Documents that disagreed.** These were settled by reading. In each pair one sentence lacked a condition that the other had.

| Subject | Now says |
|---|---|
| Stored data opens in later builds | That holds for the builds that the changelog names. |
| Running beside the release before | It is an aim, and no release does so yet. |
| One moment, although a backup goes on | Every shard is taken again. |
| An extent's key | A backup has a copy. |
| The least `erase_within` | 10 s is accepted, an hour is advised, and status names a node that is late. |
| SIGTERM fails no call | While each shard keeps a majority. |
| A zone that was healed | The cluster then has two. |
| A dead node that returns | It keeps what may be a last copy. |
| Another cluster's folder | It is refused if `--cluster` is given. |
| Reads put off a TTL | Not those of `runnel tail` and the console. |
| Quotas across nodes | Each node counts native clients for itself. |
| Taking over a hold | An attach may displace one. A session can't be taken. |
| Tokens need TLS | Beyond loopback. |
| The sample status | It has 60 shards. |

Those on erasure after a salvage, on parts of extents and on `cluster wait` had gone with earlier fixes. "No subject can stop another" already names the quotas as its condition, and a proxy's rate limit is advice that does not contradict them.
