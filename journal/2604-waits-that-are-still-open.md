# Waits of the core that are still open

A second reader checked these. Each could be fixed, and none of the fixes was built.

| Wait | What a fix would need | Why it was not built |
|---|---|---|
| An emptied node and a witness wait for each other ([2042](2042-an-emptied-witness-and-a-cut-link.md)) | A third kind of run, in which the empty disk is only a witness. Its own witnesses record that. A former disk that returns then counts as a witness that has forgotten, but keeps its replicas. So 2042's two choices are not the only ones. | The former disk's marks must then pass although a later run exists, without letting an older copy pass. That changes the comparison on which every rollback check rests, and the last attempt here lost data. |
| A node that has missed a split does not help the lower half | The old space must outlast restarts without a replica, and still answer requests for messages. | Without that, taking the lower half can destroy the last intact copy of a message ([1780](1780-the-check-of-splits-and-backups.md)). |
| A full disk beside a dead node | The leader must take back sends that it has logged, and that the dead node may have confirmed. | Only a new term in which the full replica wins can do that, and it must not win while it lacks committed entries. |
| A split beside syncs of nearly 500 ms | The child must serve before its first checkpoint. | Recovery would have to replay a child's entries into a space that does not exist yet. |

The second now has a test that is expected to fail, `a_node_that_has_missed_a_split_helps_the_lower_half_while_the_upper_is_out_of_reach`.

**A returning zone** was tried once with six nodes on three cores of one machine, in a development build with its data in memory. At 100,000 messages a second the longest wait was 518 ms, and no send failed.
That is a third of each node's load in [1900](1900-tokens-on-forty-machines.md) at most, so it proves no fix, and the issue has no failing test.

```sh
runnel bench scenarios/tokens-zones.toml --scale 0.1 --set agents=30 --set warm_up=3s --set measure=35s \
    --set 'cores={brokers=3,generator=1}' --set 'topics.chat.history="10s"' \
    --set 'faults=[{at="2s",do="kill",node={zone=1},for="18s"}]'
```

**Seed 22540045** fails, also with splits and a bucket. Its client reaches only node 1, which five of the six other nodes cannot reach. So promise 11 does not apply. The only path to the leader is through a node that shares no shard with it, and `second_relays` never picks such a node.
The judge still reads the leader's status by that path, which a real client could not do. By reading, the fault is in `Conditions::reachable`, which has not been changed.
