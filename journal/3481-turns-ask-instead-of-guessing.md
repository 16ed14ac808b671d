# 3481. Trims, lists and workers stop guessing

Five faults of turns had one cause: a step assumed something that it could have asked or refused. Each was shown on real processes. No option was timed.

## A trim hid what it could not remove

The broker keeps all that follows an unfinished turn's message. A trim hid an old answer behind such a message and reported success, so the answer outlived an erasure.
A trim now takes only whole cuts, and raises `Busy` if an old turn is left. The hiding cut is gone, and so is a rule for libraries of `a6452b6b`. Stored hiding trims are still read, and a later trim takes what they hid.

The price is that an old turn stays visible for as long as the turn behind it waits. `keep` ran only after an answer, and a stop of a waiting turn has none, so it now runs whenever a turn has ended.
Running it after every loan was simpler, but a trim that failed after its `ids` record would then bring a loan, and so itself, without end.

## A list trusted an index that had expired

An index expires after `idle`, and an unread conversation never does.

| Option | Why not |
|---|---|
| The hourly sweep lists unread conversations again | The list stays wrong while no server runs, or if `idle` is under an hour. Every server would load every waiting conversation. |
| A worker suspends the index for as long as a turn waits | It misses parked turns, and those that no server has taken. |
| The index stays unread and suspended, and a worker gets it when that ends | Every folder would count as a backlog, and towards the limits on what is unread. |
| **A list asks every shard, until the index is marked complete** | Chosen. It holds whatever kept the conversation alive. |

The first list in each life of an index needs every shard, and a folder without conversations asks them each time. Workers no longer list old turns again to keep the index alive.

Compaction also dropped all but 10,000 entries, in order to bound its cost. It now keeps all, and runs half as often each time the index doubles beyond 512 KiB.

## An expired name stayed in a quiet folder's index

`cluster erase` now compacts every index that names an absent conversation, and fails if it cannot. Without that command, a conversation's first message of a day compacts an index whose oldest record is a day old.
An hourly sweep of all indexes lost, since each server would inspect every conversation of the topic.

## A worker took a copied epoch for a later worker's

A worker gave way to any `start` with an epoch above its token, and spun on a conversation that was copied from an older cluster. It now appends a `wake` under its fence, which the broker refuses exactly if a later worker has written.
Storing the channel's life in each `start` would not have helped the stored ones, and two clusters can give the same life.

## A posted message repeated an archived id

Readers remember 128 ids or more, and a POST to a node looks up no others. Readers cannot look them up either: a stored duplicate that was answered would lose its answer.
Ending the turn as failed would replace the original in a page, which knows turns by their ids. So the worker looks the id up, and a `duplicate` record removes the turn.
Until then readers show it as queued, and its `interrupt` has had its effect.
