# Ranges of versions, stated at the door

## The problem

One number stood for the client protocol and the one between nodes, and had to be equal at both ends, so no upgrade could
have been a rolling one. Going through each format with a wrong version showed worse:

| Met | What happened |
|---|---|
| A node of another version | It was taken for a client, and told so in a frame that it can't read. Neither end logged anything above `debug`. |
| An older disk format | It was accepted. |
| A batch, a note or an index that is intact and unknown | It counted as damage: the node set its disk aside. A rollback of a whole cluster would have done that on every node. |
| An entry with an unknown command | A panic, at every start. |

## Options

- **A version in every segment, entry and chunk.** Each piece could be judged alone. But the verdict would come halfway through
  recovery, or after a follower has confirmed the entry, and each entry would pay a byte.
- **One version for the folder and one for each connection.** The verdict comes before anything is touched. It rests on a rule that
  people must keep: stamp the folder before storing anything new.

## The choice

The second, with a net beneath it: what passes its checksum and can't be read stops the node, and is never damage. The net does not
reach the index's single entries, which still count as damage when they make no sense.

A node states a range in its greeting, and both ends log a misfit. The one that answers must greet before it hangs up, or only it
would know why. A client states one version, its oldest; a later one can offer more in `Hello`, which needs nothing from this release.

What two nodes agree on is not enough for an entry, which outlives the connection. The first release that changes one needs a switch
in the cluster's description. We did not build that switch with nothing behind it. This release only has to be refused once it is
thrown, and the ranges do that.

Tests pin the bytes of the identity, a batch, the commands, a chunk and a greeting. They were worked out from the documented layout, not
copied from the code's output. No whole folder is kept as a fixture yet, so records, summaries and notes are not pinned: they were
still changing when this was written. One should be made from the first release.
