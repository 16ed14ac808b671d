# 606. Under a low limit on open files, reads could stop a node

**How it showed.** By reading. A node stops if its store cannot open a file.

**Cause.** Sockets leave the store 1,024 files, or half of a lower limit, and HTTP's probes may take a quarter of those. The store's caches keep up to 128 segments and 256 tables open. That fits with a limit of 2,048
or more, so there no caller can take the store's files. With a limit of about 1,100 or less it does not, and a flood of connections together with reads all over a large folder would have ended the node.

**Fix.** Below 2,048 both caches shrink in proportion to the limit.

**Test.** `segments::tests::reading_many_segments_stays_within_a_low_limit_on_open_files`, with the mutant `bounds-store-keeps-too-many-files`.

**Cost.** Under such a limit, files are opened more often. A node still stops if other programs use up the files of the whole machine, as it does for any error of its disk.
