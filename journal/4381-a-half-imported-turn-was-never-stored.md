# 4381. A half-imported turn counts as never stored

**Problem.** A turn that is too large for one append could be left half stored. If somebody then sent, a worker ended it as failed, and a repeat passed over its id ([4200](4200-export-and-import.md)). A stop, an interrupt or a skip did the same.

| Option | |
|---|---|
| Store the pieces first, and the turn in one last append | Results and replies need their turn, a message can fill an append alone, and a trim could take the pieces. Not built. |
| Workers wait for the repeat | The user's message would wait for an operator. Not built. |
| The repeat amends the failed turn | A reader of an earlier page stops before the amendment. Not built. |
| **Readers drop it** | Chosen. Its message has `importing`. If anything but the import ends it, it goes with its id, and the repeat stores it behind the new turn, as it would a small one. |

No writer has changed but the import, so earlier workers do the right thing, and earlier readers show the failed turn as before. A checkpoint of an earlier worker still has the id, and the repeat is then passed over.
A worker's `start` clears the mark, or a sender could have an answer that is never billed. A sent message always has `interrupt`, so the largest one has room for the mark.

**What failed.** The first version forgot the id and kept the count. The property test of copies then failed, since a copy adopts a carried turn only while it has as many ids as turns.

## The repeat of a long conversation

Each batch read the whole conversation to compare its turns. The archives of ids say before which record a batch's messages lie, so it now reads only that stretch.
In Python, with three nodes and a load of 42, one run imported 30,000 turns of 1.6 kB in 1.6 s, and repeated that in 3.1 s (1.3 s of CPU). 4200 had 15.4 s at a load of 80.
Lines in another order than the stored one still read from the conversation's start.
