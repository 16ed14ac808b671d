# 5264. Small faults of the console

**Found by** an independent test in a browser, with those of [4571](4571-the-list-of-suspended-channels.md).

| What was seen | Fix |
|---|---|
| A node that woke from a freeze was "Short of witnesses" for a second. | That cause must last 3 s, like the others that a sound cluster shows. |
| A search with over 50 matches gave a sorted list with holes. | It asks every shard for 50 names, where it took 20 of each and stopped early. It then costs as much as one with few matches. |
| One click shortened an endless suspension to five minutes. | The page asks first. |
| A stream offered Suspend, which failed. | It is not offered without a group. |
| Resume said "Resumed." of a channel that was not suspended. | It says so only if something had held the channel up. |
| Before `cluster init` the page was blank, and then blamed other nodes. | It says that it is checking, and then names that command. |
| A refused token took the focus from its field. | The field gets it back. |
| On a phone, a long state squeezed the names, and the length of a suspension stood beside Resume. | States wrap, and the length stays with Suspend. |
| A topic of 125 conversations had 247 channels. | The count is right, and its label now names the folders too. |

**Left.** A search of all topics takes about 75 ms for each. It asks one at a time on purpose, so that it does not compete with messages.

**Tests.** `a_lack_of_witnesses_is_shown_once_it_has_lasted`, the last three of `test_console.py`, and `test_a_bad_token_gets_its_reason_and_never_locks_the_form`. The phone's layout has none of its own.
