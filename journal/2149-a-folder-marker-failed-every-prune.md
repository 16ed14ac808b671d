# An object that stood for a folder failed every prune

**How it showed.** An independent test of the operator's tools found it, with the case `a-folder-marker-fails-every-prune`. Each prune spent 30 s, and ended with 1. The fix of 2116 had caused it.

**Cause.** The library lists the key `backups/NAME/` without its slash. The prune deleted that other key, and then found it still listed.

**Fix.** Only what lies inside a backup's folder is one of its files. The empty object stays.

**Cost.** Each later prune lists that folder once.

**Test.** `damaged_archives::objects_that_stand_for_folders_hinder_no_prune`.
