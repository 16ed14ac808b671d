# Caveats of clients that were tried and stay

Each of these was tried on real processes, with a control. The first three show, and are now among the known issues.

**A forgotten producer** (`a-forgotten-producer-s-repeat-is-stored-again`, which takes 10 minutes). A record has a bounded size and a channel may have any number of producers, so some forgotten name must look like a new one.
Refusing every producer after the 1,024th would be exact, but would stop for good each long-lived stream whose writers take a new id at each start. A filter of forgotten names only puts that off, and refuses at random before.

**The loser of a `Promise.race`** (`a-race-s-loser-takes-a-message`). JavaScript does not tell a promise that it has lost. A `then` getter on the message would show that nothing has taken it yet, but `Promise.all` looks the same, so handing it out again would double messages.
Refusing overlapping calls would break those that are meant, and miss a loser that has had its message before the next call. Neither was built.

**From plain reads to events inside a character** (`a-change-to-events-repeats-part-of-a-character`). An event is decoded alone, so without its first bytes the character would be lost.
Holding them back in plain reads would hide confirmed bytes, for good in Latin-1. What is left is to mark such offsets and refuse events from them, which would end a stock client's stream for one stray U+FFFD. That was not built.

**A `consume` grant and other groups** is no bug. A grant for one group got 403 for every attach, commit, fail, suspend, resume and detach of another, with either group's hold.
A grant that names no group is for all of them, as one with an empty prefix is for all channels.

**Documents that disagreed.** The blocking Python client must not be made before a fork, and a silent worker is dead only if its connection has closed. Both are corrected.
The libraries promise more than promise 2 does, since they drop repeats. A 503 is a refusal from a node, and unknown from an application's route of turns.
