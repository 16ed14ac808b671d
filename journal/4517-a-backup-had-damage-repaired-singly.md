# 4517. A backup had damage repaired one message at a time

**Found by** an independent test. With 128 KiB of one node's log zeroed, an online backup took 46 to 49 s in place of 0.3 s.

**Cause.** A page stopped at the first damaged message, so only that one became a suspect, and the command waited 100 ms for each.

**Fix.** The page still stops there, but its search goes on for up to 1,024 messages, across channels, within the page's time. The same damage now takes 0.6 s and 7 passes, on a busy machine.
A message that is lost on every replica costs that search once more.

**Tests.** `a_backup_s_page_stops_at_damage_and_finds_what_is_damaged_beyond_it`, and the case `a-backup-repairs-ten-messages-a-second`.
