# Open: a lone disk that nobody reaches

**How it shows.** It is what [786](786-a-disk-from-before-growth.md) left of a bug that a tester of the operator's tools found. A single node grows to three, and its disk is rolled back to when it was alone.
It starts while the other two are down or cut off. It gives old answers, and acknowledges sends that are lost when it is rebuilt.

**Why no fix is possible.** Take a single node that is stopped, and copy its disk. In one run it starts again, and must serve. In another it grows, gets the copy back, and starts with the same command line while it hears nobody.
Its disk, its flags and its network are the same in both, and it has no other memory. Its clock cannot help, since the first run may pause for as long. So it serves in both runs or in neither.

| What was considered | Why not |
|---|---|
| Wait for a node that `--join` names | A founder may name only itself. And the only survivor of a salvage names nodes that are gone, so it would never restart by itself. |
| Write a mark before growing | The copy is from before the mark. A mark outside the data folder goes back with a snapshot of the machine. |
| Have an operator vouch at each start of a single node with `--join` or `--peers` | That is serving in neither run: every crash of such a node would be an outage until somebody acts, and that person could not tell more than whoever started the copy. |
| Listen for longer | It delays every restart, and a cut can outlast any wait. |
| Believe a client that knows a later description | A new client knows none. |

**Test.** `disasters::a_disk_from_when_its_node_was_alone_acknowledges_nothing_while_the_others_are_away` is expected to fail.
