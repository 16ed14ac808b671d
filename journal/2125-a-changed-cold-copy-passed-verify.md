# A changed copy of cold history passed verify

**How it showed.** An independent test of buckets found it, with the case `a-changed-cold-copy-passes-verify`. Five bytes changed in an encrypted archive, and the restored message was damaged.

**Cause.** Only a CRC was checked, which needs no key.

**Fix.** That of 2110.

**Cost.** None.

**Test.** `cold_history::a_change_in_a_pack_is_noticed_and_costs_backups_and_restores_only_its_extent`.
