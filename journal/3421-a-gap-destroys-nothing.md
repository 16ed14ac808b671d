# A gap that no monotonic clock has measured destroys nothing

**Problem.** After a reboot of all machines, the cluster believed the wall clocks. One boot with clocks 40 days fast deleted conversations that were seconds old, on one node or three.
Nothing tells that from 40 days without power.

| Option | Result |
|---|---|
| Hold the new time in quarantine for ten minutes | A wrong clock that lasts longer still deletes everything, and every honest start dates its messages wrongly. |
| Log `LeapTo` for a gap of over ten minutes | It leaves a `ttl` of a minute to a clock that is five minutes fast, and protects no `expires_at`. Old logs have that command, so it can't be changed. |
| Put off every span after every gap | Each reboot would lengthen the suspensions and leases that users wait for, although their end destroys nothing. |
| **A new command, `Gap`: lifetimes are always put off, and waits only after ten minutes** | Retention counts only the time for which the cluster has run. Each reboot of all machines costs a recount. |

None but the last was built.

- The gap is tied to the record `powered_on_at`, and not to a jump of the log's time. After a fast boot and a right one, the log is ahead, so a second fast boot moves no time. It only drops the lead, which would end each stream
  that was made in between. So a `Gap` of no width is logged too, and a stream keeps the overtime that it had.
- A node with an empty disk can be the first to take the time from the wall clocks, and its rebooted peers then take its bounds. So heartbeats say that their sender has rebooted.
- Messages keep their dates, and a trim by age allows for `Summary::doubts`. Those take the widest doubt, but gaps add up. So each gap moves the earlier doubts too.
- The gap begins at the shard's last entry, up to an hour before the reboot. The saved bounds would be closer, but a node may have saved them in a fast boot in which the shard had no leader.
- A restore is no gap. Its first entry numbers the generation by the present time, and the backup is still there if the clocks were wrong.

The simulator's model replays each `Gap` exactly. The judge of histories failed one drawn seed, whose message outlived its history after a blackout. It now counts a lifetime from the healing that follows a blackout, when it looks for late ends.
