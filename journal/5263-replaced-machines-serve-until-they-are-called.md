# 5263. Replaced machines serve until they are called

**Found by** an independent test of [4568](4568-replaced-machines-went-on-serving.md), as `replaced-machines-take-messages-before-they-are-called`. It has three parts.

**A second restore forgot the first one's machines.** A was restored as B, and B as C. C called only B, so A served for good when it came back. A restore now also calls whom the named cluster was calling, which the archive's plans say.
The test is `a_second_restore_goes_on_calling_the_machines_that_the_first_has_replaced`, and the case with `MODE=again`.

**A returning cluster serves for up to 1.2 s.** 4568 had guessed that a start takes longer than the 500 ms between two calls. It takes 60 ms, and a call to a dark machine waits for its next SYN besides. This is open.

Nothing closes that window. Machines that were only cut off are serving already when the cut ends, and a client's packet can arrive before any restored node's. To refuse it, they would need a word from outside for every write, and an unreplaced cluster has nobody to give one.

| Option, for machines that start | Verdict |
|---|---|
| A cluster with backups waits 2 s at each cold start | Not built. It would pass the case, but delays every recovery from a power cut and every restart of a single node. It is still a guess at the network's delay, and does nothing for a cut, or for machines on an earlier build. |
| Calls every 20 ms | Not built. That is 50 connections a second to each dead address, for good, and a slow link still loses. |

A client that has the new cluster's id is refused by those machines at once, and the manual asks for that.

**Rebuilt disks forget the addresses,** with `MODE=disks`. They are in the restored folders' `identity`. To pass them on needs a field in the description, and so a new format. This is open too, and begins only when every restored disk has been replaced.
A second restore from another archive forgets them for the same reason, as another independent test has shown in `a-second-restore-from-another-archive-forgets-the-first-machines`.
