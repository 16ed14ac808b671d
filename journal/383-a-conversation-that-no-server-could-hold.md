# A conversation that no server could hold or read

**How it showed.** Thirty messages of 1 MB and three watchers took 2.2 GiB in a turns server (`huge-transcript`). One message of 981 nested lists made
every read of its conversation raise `RecursionError` (`deeply-nested-message`).

**Cause.** Nothing bounded a conversation, and parsed JSON takes up to 24 times its bytes. `send` accepted whatever depth its own stack could encode,
and readers parse with less stack to spare, or in another language.

**Fix.** `send` reads the conversation, and refuses a message that would take its estimated memory past `max_bytes`, 16 MiB by default. The append requires
the position that was read, so senders that race cannot all pass. Both languages refuse content that is nested more than 128 deep, and ignore such a record if it
was written some other way. Python's reader also no longer accepts NaN or an infinity, which its routes could not send.

Making readers ignore what is past the size would have needed no read in `send`, but would drop messages that had been acknowledged.

**Tests.** "A full conversation refuses new messages" and "No message makes its conversation unreadable", in `test_turns.py` and `turns.test.ts`.

**Cost.** Every `send` now reads its conversation first, as one with `reject` always did, and one server's sends and stops to a conversation run one at a time.
That is one more round trip for each MiB of the conversation, and has not been timed. A stored message that is nested more than 128 deep is no longer shown.
