# An erasure's timeout blocked earlier backups

**Found by** an independent test, `an-erase-s-timeout-blocks-every-earlier-backup`. Running the command again did not help.

**Cause.** The names were written after the manifest, and a manifest of an erasure without names blocks all earlier backups. The timeout could end the command in between, as Ctrl-C and an outage could.

**Fix.** The names are written just before the manifest. Letting the timeout wait would have left the other causes.

**Cost.** If the command ends between the two writes, earlier backups already lack the named channels, and no backup has those of them that still live until the next is taken.

**Test.** `an_erasure_that_ends_before_its_names_are_written_blocks_no_backup`.
