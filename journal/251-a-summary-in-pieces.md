# A summary in pieces

## The problem

In a test from outside, a topic with 30 group names of 255 bytes had one more group replaced 600 times. After that an emptied node could rebuild none of its shards.
Each addition of a group [keeps the eras before it](075-forgetting-eras.md), and each era had all of the names. The summary grew to over 4.5 MB. A transfer sent
it as one item, so its first chunk was larger than the 4 MiB that a frame may have.

## Options

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Forget the eras that no record is in, after the leader's recount | This alone would bound the summary. But a recount must then rewrite every record, and a mistake would silently move a group's start. It was not built. |
| Refuse changes beyond a limit | The topic would be stuck with its groups for good. |
| **Drop the names from an era that has ended** | Records know groups only by id. An era of that topic takes under 200 bytes instead of 7,800. That only moves the limit. |
| **Send the summary in as many chunks as it needs** | It removes the limit, whatever makes a summary large. |

We did both of the last two. What remains is that every checkpoint writes the summary whole, so 100,000 replacements in such a topic would add up to 20 MB to each
checkpoint of each shard.
