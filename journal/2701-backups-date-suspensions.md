# Backups now date suspensions

**How it showed.** An independent test of backups found it (2156): a passed-over backup brought back a suspended channel that had been deleted.

**Cause.** A record does not say when its suspension began. 2156 argued that only the common ancestor can tell, and that a restore must not read it. That is so, but the backup reads it anyway.

**Fix.** If a channel has the same suspension as in the backup before, the new backup notes that one's time, or carries its note on. A suspension from before the branches parted is then no change.
A date in the record lost, since every suspended channel on every node would have paid for it.

**Limit.** Backups by earlier builds have no such notes. `cluster erase` names them.

**Test.** `lineages::a_suspension_from_before_the_branches_parted_brings_no_deleted_channel_back`.
