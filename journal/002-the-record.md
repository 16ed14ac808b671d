# One record says everything about a channel

## The problem

Three things must be decided identically on every replica, without a disk read while an entry is applied: whether a
channel is alive, which of its messages are held, and where a new group starts. A replica's answer must not depend on
what it has happened to reclaim, and no change of settings may bring anything back.

## Options

**Which messages are held.**
1. A time for each message, in the index. Exact, but "the oldest held message" then needs index reads, and a new
   group's start needs that for every channel.
2. A few stamps in the record, each saying "everything up to this seq was sent by this time", one for each quarter of
   `history`. At most six. A message then stays for between 1 and 1.25 times `history`.

We chose 2. It costs an eighth more disk on average, and buys a `first()` that is a function of the record.

**Changes of settings.**
1. Rewrite every record when settings change: a scan.
2. Monotonic floors for `idle` and `history`. That was the first idea, and it is not enough: adding a group would make
   read messages unread, and so revive a channel that had died but was still on one replica's disk.
3. Keep each topic's past settings, and walk a record through those that it has missed when it is next touched.

We chose 3. The list grows by one for each change of `idle`, `history` or groups. [Later](075-forgetting-eras.md) we found how to trim it.

**Where messages lie.** The record carries the locations of up to seven messages, and every eighth moves them to an
index entry of their own. A conversation of four turns is one key, so its death leaves nothing else behind, and a
cold attach is one lookup.

**In memory** a record is the same bytes as in the index, decoded for each use. Loading and checkpointing are copies,
and a channel is one allocation. We expect decoding to cost less than the cache misses that it saves.
