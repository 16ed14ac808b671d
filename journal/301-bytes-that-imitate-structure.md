# A client's bytes could pass for the disk's own structure

**How it showed.** After 101 refused appends with crafted bodies and a clean restart, all three nodes set their sound disks aside (`forged-log-header`).

**Cause.** Recovery looks for headers in every sector behind the log's end, where a recycled file or a torn batch has old bodies. A header was only a
guessable address and a CRC.

**Fix.** A header ends in a 64-bit hash that is seeded with a secret from the identity file. The disk's id would not do, since status and the description
show it. No client ever sees such a hash, so it can only guess. The search for a rescue's starting note uses the same headers.

One other place read structure out of a client's bytes. Before opening the index, the store checked the last bytes of every table, including one that a crash had
left unfinished, which may end in a channel's name. It now checks only the tables that the index lists. Messages, entries, kept segments and transfers are
read by location or by length, and never searched.

**Tests.** `log::a_body_that_imitates_the_log_is_not_taken_for_it`, and `index::tests::an_unfinished_table_that_imitates_a_malformed_end_is_not_damage`.

**Cost.** Disk format 3, whose headers are four bytes longer. A log can't be read without its identity file.
