# A start is mostly page faults

**The problem.** A node of `dense` served 193 to 306 ms after its start, against 132 to 247 at `4c8de10f`, and after 527 to 795 ms at 2M a second ([1664](1664-the-restart-of-a-busy-node.md)).

I profiled one start at a quarter of `dense`, on a busy virtual machine. Of 213 ms of CPU before the log's thread began, 96 cleared fresh pages, and most of the rest looked up sessions. Decoding the entries took about 12.
Each batch was copied out of its file's buffer, so the replayed log was faulted in twice. Reading four files at once had added to that, since one buffer used to be reused.
The node then applied all entries on one worker, because a second comes only after two reviews of its load, and has only clients.

| Option | Verdict |
|---|---|
| More frequent checkpoints | They write every streaming record again. Not built. |
| `mmap` of the segments | A bad sector would be a signal, and not an error. Not built. |
| **Entries share their files' buffers** | Chosen. A buffer stays until its last entry has been applied and has left the recent messages, which is within 10 s unless a replica is stuck. |
| **Up to four threads look up sessions while the log is read** | Chosen |
| Cut the first steps short, so that the node answers sooner | It would say that it serves, and be no further. Under overload the same rule would starve shards. Not built. |
| **Begin with four workers if there is much to replay** | Chosen. The usual policy removes them after a second. |

The three changes were not timed apart.
