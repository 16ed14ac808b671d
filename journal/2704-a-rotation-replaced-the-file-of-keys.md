# A rotation replaced the file of keys

**How it showed.** An independent test of security found it, with `a_rotation_locks_the_node_out_of_its_keys`. The node could no longer read its keys, and went on taking a removed one.

**Cause.** The commands renamed a new file over the old. Only root can give that the old one's owner, and it had no access list.

**Fix.** They write in place. The file first grows by spaces, so that a full disk harms no key, and then gets its text in one write. A node that reads a torn text keeps its keys, and looks again a second later.
Copying the attributes lost, since it can't keep the owner, a hard link or a container's mount of the file.

**Cost.** A loss of power during that write may tear a file of several sectors. It has only public keys, and every node has a copy.

**Test.** `tokens::a_rotation_changes_the_very_file_of_keys_so_that_its_owner_and_access_list_stay`.
