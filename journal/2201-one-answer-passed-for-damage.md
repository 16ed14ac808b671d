# 2201. One answer of a store passed for damage, absence or a deletion

**How it showed.** An independent test of buckets gave 404 for four seconds, for one HEAD, or for a whole deletion, and 403 for missing keys. A shorter `history` was given up, a prune deleted a kept backup or claimed a deletion, and no second backup could be taken.

**Cause.** `objects.rs` took each status code for a fact about the file. Reading the library showed two more: it parses any page as an empty listing, and a gateway's static page serves ranges, which then fail their checksum like damage.

**Fix.** A file is missing, short or removed only if a listing agrees, and an answer counts as a listing only if it is one. A read must have the file's listed size. A node does not know a pack's size, so it asks for that only after an extent has failed to open. Everything else is an outage.

**Tests.** Four tests in `objects::tests`, and the cases `a-missing-bucket-undoes-a-shorter-history`, `one-false-404-prunes-a-kept-backup`, `a-refused-deletion-passes-for-done` and `a-bucket-that-hides-missing-keys-takes-one-backup`.

**Cost.** One listing for each whole file that is read, and for each removal. Reads of cold history cost the same as before.
