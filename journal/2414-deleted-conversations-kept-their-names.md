# Deleted conversations kept their names

**How it showed.** An independent test of turns and adapters found it. After ten deletions at once, the command or an expiry, names outlasted an erase (`deleted-conversations-keep-their-names`).

**Cause.** A compaction dropped its condition after three races, so rivals wrote each other's names back. It never looked whether a conversation existed.

**Fix.** Whoever writes names looks for their conversations afterwards, and compacts again if one has gone. That needs no condition, which a busy folder could starve. `runnel channel delete`, and a list that meets a dead name, compact too.
The cost is an inspect for each name in each compaction. An expired name still stays until the folder is next listed or compacted.

**Test.** `test_an_index_keeps_no_deleted_name`.
