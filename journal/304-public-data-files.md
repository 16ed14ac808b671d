# Every user of the machine could read the data

**How it showed.** Under the usual umask of 022, the segments were readable by all (`public-data-files`).

**Cause.** The store made its files and directories with the default modes.

**Fix.** The identity and the segments get mode 0600, and a data folder that the node creates gets 0700. `log/`, `index/` and `set-aside/` are closed at each start,
which also covers the index's own files and a restored copy. The mode of a data folder that the operator made is left alone.

**Test.** `folder::no_other_user_can_reach_the_data_even_in_a_folder_that_was_restored_as_public`.

**Cost.** A backup must run as the node's user, or as root.
