# An older manifest passed for the newest

**How it showed.** An independent test of backups found it, with the case `an-older-manifest-passes-for-the-newest`. Without the key, one manifest was copied over another, and `verify` passed.

**Cause.** Nothing tied a sealed file to its name.

**Fix.** A manifest's blocks must lie in its own folder, and a plan's cluster must have its name. Adding the name to the associated data would not have protected the files of format 6.

**Cost.** None.

**Test.** `damaged_archives::no_manifest_or_plan_passes_under_another_s_name`.
