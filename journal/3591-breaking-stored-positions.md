# Breaking stored positions, forgotten producers and split characters

| Tried | Result |
|---|---|
| A hold's and a lease's commit of a position from before a restore, alone or with a suspension | They passed over new messages. [Fixed](3590-commits-of-stored-positions.md). |
| A lease's follow from such a position | It ignored its generation. Fixed there too. |
| An HTTP holder commits an event's offset inside a character, and its successor reads plainly | The character's first bytes reach nobody. It is among the known issues. |
| The filter of forgotten producers, and the count of pledged excuses, by reading only | No fault was found. |

Three fixes of the split character were rejected. To look the bytes up for the successor fails once they have left the history. To commit less delivers messages again after an answered commit.
To refuse the commit would refuse two in three for Japanese text that is cut into blocks of bytes.

| Changed test | Verdict |
|---|---|
| The judge of erasure undoes flips | As strict. It excuses no body, and only puts back what the node wrote. A damaged body that has been moved keeps its flip, as before. |
| A forgotten producer gets `StaleEpoch`, not `Gap` | As strict. It is still an exact refusal, and the test of the repeat now names its verdict. |
| The bytes of an append with a producer | As strict. The bytes of format 7 are still pinned, and must decode to the same terms. |
