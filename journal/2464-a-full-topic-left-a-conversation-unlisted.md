# A full topic left a conversation unlisted

**How it showed.** An independent test of turns and adapters found it. A user's first conversation took the last place under `max_channels`, and was in no list afterwards (`a-full-topic-leaves-a-conversation-unlisted`).

**Cause.** Only transient failures of an entry were tried again.

**Fix.** A topic's limits count too, as they do for a worker. The server tries at growing intervals of up to a minute, and a sweep keeps the output that tells of it.

**Test.** The case.
