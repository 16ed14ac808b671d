# Each watcher's snapshot copied every turn

**How it showed.** A conversation had 20,000 tiny turns. Each connection that read none of its snapshot cost a Python server 6 MiB, although [watchers share the conversation](572-each-watcher-held-its-own-copy.md).

**Cause.** A snapshot was a list of copies.

**Fix.** It copies only the unfinished turns. Such a connection now costs 0.7 MiB.

**Tests.** "Watchers share finished turns", in `test_turns.py` and `turns.test.ts`.

**Cost.** An application must not change a finished turn of a snapshot. If it does, watchers that begin later still get the right one.
