# 5266. A failed erasure took a living channel out of every backup

**Found by** an independent test, as `a-failed-erasure-takes-a-living-channel-out-of-every-backup`. It is the cost that [4576](4576-an-erasure-s-timeout-blocked-earlier-backups.md) had accepted, but nothing told the operator, and no flag brought the channel back.

**Cause.** An erasure's names are written before its manifest. If the command ends in between, they cover all earlier backups, and no later one has the named channels that live on.

**Fix.** The archive can't tell a living channel from a deleted one, so the plan asks. While an erasure's backup is unfinished and none has come since, it needs `--accept-data-loss`, which leaves the channels out, or `--unerase`, which brings them back.

**Tests.** That case, and `an_erasure_without_its_backup_takes_no_living_channel_unasked`.
