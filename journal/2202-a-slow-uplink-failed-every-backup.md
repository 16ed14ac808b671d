# 2202. A slow uplink failed every backup

**How it showed.** An independent test of buckets shaped the link to 25 Mbit/s. Twelve uploads shared it, and each was given up after 30 s. One 400, or 3 s of 503, also ended a backup.

**Cause.** The library limits a whole request, and its ten retries take 3 s.

**Fix.** A request fails only when none of its bytes has moved for 60 s, plus the time that it has taken so far, which covers buffers on the way. Once a store has answered, a command repeats each call for 30 s. A node's pack had the same fault, with 60 s.

**Options that lost.** A limit by size and a least rate would wait 25 minutes for a hung store, with 192 MiB under way at 1 Mbit/s. The library's read timeout does not see an upload's progress, and its client can't be given a body that does. So the archive has a transport of its own.

**Tests.** `an_upload_may_take_any_time_while_it_moves`, `a_command_outlasts_errors_of_a_bucket_that_has_worked`, and the case `a-slow-uplink-fails-every-backup`.

**Cost.** A lasting failure in the middle of a command is reported 30 s later. The library's undocumented variables for its HTTP client, such as `AWS_PROXY_URL`, no longer apply. `HTTPS_PROXY` does.
