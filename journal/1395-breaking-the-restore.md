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
- **The act `http` failed, and its case was out of date.** It wanted 413 for 10,001 elements, which are now stored in parts. It now wants 413 with `Stream-Seq`, and without that, all elements in order.
- **The new act's first two runs failed by its own fault.** Their last read-back showed 5 and 18 messages that nobody had sent. I had cancelled the writers with requests under way, which were
  then never recorded. All 23 were first seen after the last recorded write. The load now lets its writes end.

I had guessed that a browser's cache would be fooled, since an `ETag` names positions that a restore gives out again. It is not: `what-a-browser-keeps-across-a-restore`.
