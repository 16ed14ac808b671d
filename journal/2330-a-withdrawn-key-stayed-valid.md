# A withdrawn key stayed valid

**Found by** trying the documents' caveats: `a-withdrawn-key-stays-valid`, in both of its modes.

**Causes.** A node kept its old keys for ever while their file could not be used, although the edit that broke it may have withdrawn one. And `token remove-key` replaced a symbolic link, and left the key in the file behind it.

**Fix.** The node cannot know which keys such a file means, so after five minutes it takes none until the file is mended. That leaves time for a slow copy, and for the alert. The commands write the link's target. They also keep the file's mode and owner, since a tester of this fix saw a strict umask make it unreadable.
Keeping the keys that the broken text still mentions would have kept one that was commented out.

**Tests.** `no_key_outlasts_five_minutes_of_a_file_that_cannot_be_used` and `tokens::a_key_that_is_removed_through_a_link_leaves_the_file_that_nodes_read`.

**Cost.** A broken file that reaches every node, and is left there, shuts all clients out.

**Still open** is `a-rotation-locks-the-node-out-of-its-keys`, which keeping the mode caused. The strict mode is kept even where the owner or an access list that let the node in is not.
It was not undone, since root with a strict umask is the likelier set-up. The commands should refuse when they cannot keep those. The case needs two user ids, so it is run by hand.
