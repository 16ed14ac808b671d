# 2204. A copied folder's prune deleted its original's history

**How it showed.** An independent test of cold history copied a stopped folder, deleted a channel in the copy and pruned. The original's message was `DAMAGED`.

**Cause.** A copy has the same bytes, and so the same id and the same folder in the bucket.

**Fix.** A folder notes a hash of its machine's id, its path, and one file's inode and time of birth. Status reports that and the present one, and a prune refuses if they differ on any node. A move looks the same as a copy, so `--abandon-other-copies` records in the bucket which folders count. The original is refused from then on.

**What no fix can cover.** A counter or a lease in the bucket fails, since the copy may run first, while the original is stopped. A clone of a whole machine, with its id and its blocks, gives the process exactly the inputs of a restart, after which a prune must work. The same goes for a copy that is made before this build has run on the original: nothing in it says where it was. Refusing every upgraded cluster's first prune would cover that, at the price of stopping every daily prune.

**Tests.** `cold_history::only_one_copy_of_a_data_folder_may_prune`, and the case `a-copy-s-prune-deletes-the-original-s-history`.

**Cost.** After moving a folder, an operator must prune once with that flag.
