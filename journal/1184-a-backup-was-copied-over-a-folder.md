# The guide let a backup be copied over newer files

**How it showed.** A tester of the operator's tools copied a backup over a folder that had not been emptied. The node started without a complaint, and nothing had been restored.

**Cause.** The guide said only "put each folder back". Copying leaves the files that were made after the backup.

**Fix.** Both ways to restore in [the guide](../docs/operate/deploy.md#backups) now empty the folder first, and the first says why. A node still does not detect such a mixed folder.

**Cost.** None.

**Test.** None, since only the guide has changed.
