# 2211. A hung bucket blocked HTTP reads from the disks

**How it showed.** An independent test of cold history had one subject ask for 100 old streams while the bucket hung. Its reads of a new stream got 503.

**Cause.** The HTTP server gives a subject 32 turns at a shard, and a read kept its turn while it waited for the bucket.

**Fix.** `ChannelInfo.last_cold` says how far a channel is in the bucket. A read that has taken 50 ms is checked against that, and gives its turn up if it begins there. Releasing every slow read would have undone the protection of [entry 160](160-attacks-over-http.md).

**Tests.** `cold_history::http_reads_that_wait_for_the_bucket_keep_none_of_their_subject_s_others_waiting`, and the case `a-hung-bucket-blocks-http-reads-from-disk`.

**Cost.** One inspect for each slow read.
