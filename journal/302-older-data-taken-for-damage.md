# Older data was taken for damage

**How it showed.** Three nodes started on folders that `04d0cee` had written, and set all three aside (`earlier-folders`).

**Cause.** Formats had changed under the same version numbers, and the pinned bytes covered only some of them. A session, a record or a summary that passed its
checksum and could not be decoded then counted as damage.

**Fix.** The disk format and the protocol between nodes are now 3, so such a folder is refused before anything in it is touched. Whatever is intact and can't be
decoded stops the node, and nothing is set aside. A test [pins the source of every format](../docs/internals/versions.md#changing-a-format) to its version.

**Tests.** `versions::a_folder_of_an_earlier_format_is_refused`, `an_intact_session_that_cannot_be_read_is_no_reason_for_distrust`,
`an_intact_entry_that_cannot_be_read_is_not_damage`, and `no_format_changes_without_its_version`.

**Cost.** Earlier folders and nodes are refused, and there is no conversion. A node no longer rebuilds by itself if a bug has written an index entry that it can't read.

The client protocol had changed under its number too, and is now version 2. A client of version 1 is refused with `WRONG_VERSION`. The bare clients of the audit and the
reproductions send the new number, and are otherwise unchanged.
