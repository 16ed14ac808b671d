# A stray file passed for a damaged index

**How it showed.** A tester of the operator's tools let a backup tool leave `SHA256SUMS` in each folder, in `stray-file-discards-every-index`. All three restored nodes set their intact indexes aside,
and 2,400 of 2,400 messages were lost.

**Cause.** `lsm-tree` gives the same error for a name in `index/tables` that is not a number as for a missing table. It panics on a folder there. The store took both for damage.

**Fix.** The store looks at the names first. If one is not a table's, the node exits, names it, and changes nothing. It does not delete the file, which is not its own. Stray files in the other folders are ignored, as before.

**Cost.** Such a node stays down until the file is moved.

**Test.** `a_stray_file_or_folder_among_the_tables_is_named_and_is_not_damage`, with the mutant `index-stray-file-is-damage`.
