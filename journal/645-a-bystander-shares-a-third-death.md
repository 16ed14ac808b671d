# Open: a harmless turn can share a third death with a poison message

**How it shows.** `docs/turns.md` says that a handler may give up at `failures` of 3, because an innocent turn reaches only 2. Since [561](561-isolated-turns-stood-still.md) it can reach 3.
`worker_deaths::a_bystander_shares_at_most_two_deaths_with_a_poison_message` shows that, and is expected to fail.

**Why it stays.** `isolated-turn-waits` requires that three servers take over six turns which have lost two servers each. So some share a server, and one of those may be poison.
After that death the poison message and its neighbour have the same history. Any `failures` that stops the one also stops the other.

| Option | Why not |
|---|---|
| Undo 561 | Two crashes and no poison would again stop answers for minutes, which is the commoner fault. |
| Leave a shared third death out of `failures` | The handler could then not stop the poison message either. It also needs one more replicated count. |
| Start overdue turns 1 s apart | That spares a turn only if the poison came first and kills at once. |
