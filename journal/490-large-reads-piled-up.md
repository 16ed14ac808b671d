# Large reads piled up faster than the engine took them

**How it showed.** A token that could read one channel asked for a message of 1 MB, 16 times on each of 2,000 connections. The node grew by 2.1 GiB in
seconds, and the case was stopped there (`reads-at-once`).

**Cause.** `--max-buffered-bytes` is applied between turns, and a turn takes every result that the disk has. Three threads read faster than the engine copies,
so each turn was longer than the last and brought more.

**Fix.** A thread that has read messages or a listing waits while the engine has 32 MiB of those to take. A limit on the number of reads would have slowed a
mass resume, whose reads are tiny. With this and [491](491-slow-readers-were-closed.md), the node grew by 197 MiB in one run and 623 in another.

**Test.** `untaken::tests::a_reader_waits_while_the_engine_has_too_much_to_take_and_no_other_work_does`. Only the case shows that the engine uses it.

**Cost.** Two locks for each read. Reads still shared one queue, until [604](604-large-reads-delayed-others.md).
