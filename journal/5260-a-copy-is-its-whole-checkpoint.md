# 5260. A copy is its whole checkpoint

**The problem.** An independent test, `a-salvage-blocks-a-conversation-whose-messages-were-read`, found that a salvage from a fresh copy blocked channels. A transfer left out what died while it ran, since the receiver would get the log of that death. The salvage took that log away.
Deleted channels that returned as `DAMAGED` ([3760](3760-a-held-message-that-lies-nowhere-is-missing.md)) and the false reports of damage ([3970](3970-a-received-checkpoint-is-not-damaged.md)) have the same cause.

| Option | Verdict |
|---|---|
| An export keeps its checkpoint's segments from being reclaimed (`ecdfafd5`, [4933](4933-four-bugs-that-a-second-look-left-open.md)) | A later export's checkpoint lists what an earlier one has kept, so a long rebuild reclaims nothing. |
| The same, but a segment that was garbage at an export's start is not kept for it | Not built. One unread message in each segment brings the chain back. |
| The salvage commits what lies nowhere | Not built. It could not tell such a message from a lost or a cold one, and would skip those silently. |
| An export starts again when a message has gone | Not built. One that takes longer than `history` would never end. |
| **Reclaiming goes on, and only the file's removal waits** | Chosen. |

**Why it is bounded.** The segment leaves the catalog as before, so no later export knows of it. Each export keeps at most the files that existed when it began, until its last chunk. Nothing is stored: to recovery, such a file is what a crash before its removal leaves.

Only exports can read those files, through their own view of the index, so no other reader can take their state for damage. The scan visits them too, so the transfer stays sequential.

**Cost.** A transfer that is slower than `history` is longer, since it now sends what used to age out meanwhile. A node returned over links of 4 MB/s from each sender, to 200 MB that stays and up to 5 MB/s with a `history` of 20 s.
These are two runs each, the release build of `8c71d176` beside a development build, on four cores of a busy machine, with under 0.1% of steal:

| | Before | After |
|---|---|---|
| 12 shards: a sender's largest folder, MiB | 609, 608 | 718, 757 |
| Sent, MiB; until all were copied, s | 194, 198; 27, 29 | 289, 290; 41, 41 |
| 96 shards, of which some had not been copied after 200 s: the largest folder | 1,213, 1,246 | 1,263, 1,270 |

A transfer that is quicker than `history` costs what it did. To go on passing over what dies by age alone would save that time, but would keep the false reports of 3970, and needs a second rule in the scan and in the export.

**What an independent test found.** The files at first gave way to a subject's share only after it had been refused, as `a-transfer-s-files-refuse-a-token-s-sends` showed. To give them up as soon as subjects had shares was too late too, since the largest is refused at that moment. They now need a quarter of what the segments hold to be free besides.

**Still open.** The files go when the disk is short of room, since no send may be refused for them, and at the end of a pass of erasure, which also zeroes dead messages in place. The export then leaves messages out as before.
On such a disk there are only three choices: keep the bytes, leave them out, or never end the transfer. `a_copy_from_a_disk_that_is_short_of_room_has_every_message_that_its_records_hold` is expected to fail.

**Tests.** The case, `a_fresh_copy_has_every_message_that_its_records_hold` and five more beside it, with the mutants `export-keeps-no-files` and `erasure-leaves-an-export-s-files`. Five tests of what is left out now have a disk that is short of room, and are otherwise unchanged.
470 seeds passed, among them small disks, erasure, moves and splits.

**A fault of this fix.** In seed 35000033223012 a drained node kept such files for good. Its export had been abandoned, and exports expire by the logs' time, which stands still for a node without replicas.
Files are now kept only for an export whose space is still there. The test is `the_files_that_are_left_for_an_export_go_with_its_space`.
