# An earlier build's going back passes for deletions (open)

**How it showed.** An independent test of backups found it, with `an-earlier-release-s-going-back-passes-for-a-deletion`. Folders were put back between two backups by `a6452b6b`. A restore of the first lacked a channel that nobody had deleted.

**Cause.** Format 6 records no lineage, and `lineage::traced` goes only by the manifests, which need not show the going back (2138).

**Fix.** None has been tried. A restore could compare the two backups' records, and take a life that belongs to two channels for a divergence. That would miss a history in which the second of those has died too.

**Test.** The case is expected to fail. It restores an archive that `a6452b6b` has recorded.
