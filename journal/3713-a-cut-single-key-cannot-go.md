# 3713. A cut single key can't go without the bucket

**Problem.** An earlier release has trimmed the first messages of an extent, and the bucket fails before the rest has been resealed. The nodes keep the extent's key past `erase_within`. This stays a known issue.

## Proof

The extent is one compressed stream, oldest message first, under one key. The pack has the only copy of its living messages, and the nodes can't read it.
Whatever the nodes keep must give the living messages together with the pack, or acknowledged data is lost. It must not give the dead ones, or nothing is erased.

The cipher alone would allow that, since the nodes could keep the keystream of a suffix. The compression does not. A living message may be stored as a reference to a dead one's bytes, and depends on the
tables of a block that they share. Only the pack says which bytes those are. So whatever is computed without the pack, and is sure to give the living messages, has the whole stream's keystream, and gives the dead ones too.

## Why no refusal helps

| Refuse | Result |
|---|---|
| The trim | The earlier release has acknowledged it. This one does refuse such trims. |
| To open the folder | The key stays on the same disks, since the earlier release needs the bucket too. Replicas' checkpoints differ, so some nodes would be stamped and others refused, and neither release could run. |
| To serve the channel | The key stays. |
| **To call it erased** | This is what happens. `cluster erase` waits, and it and status name the nodes and the cause. |

Only an operator may give up the living messages. The message now says how: delete the channel. A new test shows that erasure waits, and that the key then goes while the bucket still fails.

**The proof does not cover a bucket that can be read but takes no uploads.** The nodes could then take the living messages back to their disks. That is not built: a record's cold messages are always its oldest,
so all later extents would have to come back too, up to 1 GiB for a channel, by a new kind of entry.
