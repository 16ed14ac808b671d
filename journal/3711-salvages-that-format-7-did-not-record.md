# 3711. Salvages that format 7 did not record

**Problem.** [3401](3401-a-restore-names-what-it-replaces.md) orders a restore by the archive's backups and its records of salvages. Formats 6 and 7 wrote no such record.
So a salvage under fast clocks may lie behind any of their backups, and a restore then counted from below that salvage's fencing tokens.

| Option | Verdict |
|---|---|
| A margin above old backups | A guess at how wrong a clock was. |
| Trust any backup that this release has taken | It also backs up old folders, on which the old release can go on. The test has that case. |
| **Trust a backup whose sources had format 8** | Every later salvage asks for an archive. |

The manifest has a flag for that. It is set by every online backup, since older nodes take part in no cut, and by a backup of folders that are all stamped.
A plan that replaces a cluster with no such backup is refused without `--above`. One such backup is enough for restores of all older ones, since a plan counts above every backup in the archive.

**Cost.** A disaster between the upgrade and the next backup needs one more flag.

**What stays the old release's doing.** A plan that it has made keeps its numbers, and a cluster that it has restored has given out its tokens already.
To go back to copies of the old folders and salvage those is like `--ignore-backups`.
