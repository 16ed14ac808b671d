# 4508. A quiet log grew faster than its work said

**Found by** seed 104000007460432, which refused a send on a small disk.

**Cause.** A checkpoint comes early if as much work again would make the disk nearly full. But each batch takes whole sectors, so a log of small probes lost 326 kB while it counted 68.

**Fix.** The rule goes by the room that has really gone, if that is more.

**Test.** `a_quiet_log_on_a_small_disk_is_reclaimed_before_a_send_is_refused` was an expected failure under another name.
