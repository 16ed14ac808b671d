# Trying to break the restore

**Problem.** Backups, restores, identities, generations, message repair and fair reads all arrived in one day, each with tests by its author. None of those tests restores a cluster
while many clients carry on, and nothing judged a whole record against promise 15. This check was made from the documents, by someone who wrote none of that code.

## How to judge a record that is undone

The audit's rules assume one log for each channel. A restore gives a channel several, which share a start.

| Option | For and against |
|---|---|
| Take what was lost out of the record, and apply the usual rules, as the act `salvage` does | It has all the rules, but for one loss only. It removes the very readers whose offsets are in question. Not built. |
| Give each era a log, and let an accepted offset vouch for all that its reader has read | One rule then covers skipped messages, `Last-Event-ID` and `If-Match`, through any tree of restores, and knows nothing of generations. Chosen, as the act `restores`. |

A system that refused every old offset would pass that rule, so a second one requires offsets from before the backup to work. The act does not judge suspensions or expiry across a restore.

## What was found

- **No loss, and no skipped message.**
- **The id of a closure passes after the closure was undone.** A `Last-Event-ID` that ends in `;closed` gets 204 without a look at the channel, where the page on disasters promises 410.
  That reader had already been told that the stream was over, and an `EventSource` stops at either status, so it is a known issue: `undone-closure-passes`.
  A fix would have to read the channel, and still answer 204 once it has expired or its hold has moved.
  It was fixed in just that way afterwards, since it is a wrong answer: `check_closure`. A holder's closure id still gets 204 unchecked.
- **Four nodes stop beside an emptied disk and one cut link,** in seed 22814013. Nodes 2 and 4 cannot reach each other, so each needs node 1's records to confirm writes. Node 1 is empty, and its
  records count only once its shards have leaders. `first_run.rs` breaks that circle for a peer that needs the record to start or to end an excuse, but not for one that merely needs it to confirm.
  That rule is older than this round. A script was still stopped after 120 s, and served once the link was mended. It is a known issue, since [the last change to that rule](1120-a-returned-volume-revived-an-excuse.md) was about lost data.
- **`chaos` panicked in the benchmark's own load.** After a stall, a delivery ended a pause whose resume was still planned, and began a `fail`. The stale resume then ended the new pause. Only its resume now ends such a pause.
  I found that by reading from the backtrace, and have no test that provokes it.
- **`long-page-on-slow-disks-moves-leaders` counted the founding's handovers.** Of ten runs on one core, four failed, and each had all its handovers before the read. It now counts from there, and still fails at `4c8de10f`.
- **The exact model wanted a whole page from every follow.** One ended at message 11 of 17, just as the leader found message 12 damaged. By hand, such a page gives the true `end`, and the next
  has the rest, as the documents allow. The model now follows to the end, and compares all of it.
- **The act `secured` had three tokens that tested nothing.** Their prefixes ended in a word, so nodes refused them whole. Two plants that found no place showed it.
- **Two runs were starved,** with up to eight runs on my seven cores. In `secured` the auditor itself stalled for 9 s, and its tokens of 20 s expired. `reads-move-the-leaders` had lost its leaders before its reads began.
  Neither showed that beside fewer runs.
- **The act `http` failed, and its case was out of date.** It wanted 413 for 10,001 elements, which are now stored in parts. It now wants 413 with `Stream-Seq`, and without that, all elements in order.
- **The new act's first two runs failed by its own fault.** Their last read-back showed 5 and 18 messages that nobody had sent. I had cancelled the writers with requests under way, which were
  then never recorded. All 23 were first seen after the last recorded write. The load now lets its writes end.

I had guessed that a browser's cache would be fooled, since an `ETag` names positions that a restore gives out again. It is not: `what-a-browser-keeps-across-a-restore`.

## The runs

All used the test profile, on a machine with a load of 30 to 200. A number is a seed. The failures are explained above.

| Commit | Held | Failed |
|---|---|---|
| Before 7f5f7855 | | `restores` 1 |
| 7f5f7855 | The acts `members` 61301, `outages` 61302, `failovers` 61305, `faults` 61308 and `salvage` 61311. The modes `disks` 61318 and `readers` 61329. `overlapping-faults` 61320 and 61321. 3,920 seeds, from 613,000 in each family. | `http` 61307 |
| a086403e | `restores` 3 and `http` 61307. `exact-model` 61321 and 61322. The cases that the rows from D70 on name, but for those on the right. | `restores` 2, `long-page-on-slow-disks-moves-leaders`, `reads-move-the-leaders`, `undone-closure-passes` |
| fa28bc4a | `restores` 5. The acts `agents`, `overload`, `relays`, `crowded` and `full`, 61342 to 61346. The modes `repair`, `conditions`, `slow` and `topics`, 61347 to 61350. 5,039 seeds, from 314,000. | `chaos` 61340, `secured` 61341, seed 22814013 |
| 06f081bd | `chaos` 61340 at half its scale, `secured` 61341 with its tokens mended, `reads-move-the-leaders`. 3,360 seeds, from 415,000. | `secured` 61341, by its plants |
| 1f54ef25 | `restores` 6, `http` 61362, `overlapping-faults` 61360, `undone-closure-passes` | `exact-model` 61361 |
| fc0b1e10 | 2,520 seeds, from 116,000. The tests `stored::`, `backups::`, `generations::`, `replaced::`, `disasters::`, `alone::` and `message_repair::`. `restores` 7, `overlapping-faults` 61370, and `exact-model` 61361 with the new model. | |

A run of `restores` has about 700,000 requests and 550,000 acknowledged messages. It sees about 1,100 undone offsets refused, 900 requests of old holds, and 100 to 200 messages repaired.
With the mutant `generation-of-an-undone-restore-passes` in the nodes, seed 4 found 11,475 positions with two messages. Each run also catches 11 false records.
