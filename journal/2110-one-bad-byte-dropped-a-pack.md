# One bad byte left a whole pack out of a backup

**How it showed.** An independent test of buckets found it, with the case `one-bad-byte-drops-a-pack-from-a-backup`. The cluster read 19 of 20 channels, and its backup had none.

**Cause.** A pack was judged by one CRC, though nodes check each extent.

**Fix.** Backups, checks and restores open each extent with its key.

**Cost.** A backup holds one shard's list of cold extents in memory for each stream.

**Test.** `cold_history::a_change_in_a_pack_is_noticed_and_costs_backups_and_restores_only_its_extent`.
