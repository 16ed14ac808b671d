# A sender asks a worker for room

[3258](3258-keep-never-freed-a-full-conversation.md) left a full conversation locked if its sender's client serves no turns, which is how every deployment with separate web servers runs.

| Option | Why not |
|---|---|
| Store `keep` with the topic | It needs a new setting in the broker, and a sender with `admin`. |
| Workers note their `keep` in their records | The sender needs `admin` too. A conversation that was full before `keep` was set has no such note, and one with an old note would lose turns that are now meant to stay. |
| **The sender appends `full`, and waits for its commit** | Chosen. The worker trims before it commits, so that same message gets in, and a server without `keep` answers at once. |

The costs that 3258 foresaw remain, with or without `keep`: a refusal stores a record of 15 bytes, and puts off the conversation's expiry as a rename does. If no server runs, the first refusal takes a second longer.
A sender asks only when all is committed, so those records cannot pile up unread. Behind an unfinished turn it applies its own client's `keep` as before, and that turn's end brings a trim anyway.

The case `other` of `test_keep_makes_room_in_a_full_conversation` kept a hold on the conversation, so no worker could ever have come. It now detaches, once nothing is unread. It fails if the worker ignores `full`.

**A step still outlasts its timeout** while a quota refuses its record. I left that, for the reason in [3254](3254-open-bugs-of-turns-read-again.md): raising would fail turns that now only wait, and lose the result of a tool that has run.
