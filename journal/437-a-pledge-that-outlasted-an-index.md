# A node waited for a witness because of a pledge that nothing relied on

## How it showed

In `pledge-outlasts-index`, node 1 loses both of its witnesses, 3 s apart, and then replaces a damaged index. When the first witness returned, node 1 went on waiting
for the second, and no shard took a send.

## The cause

Node 1 had pledged to excuse the first witness, and nobody was left to record that, so the excuse was never granted. Replacing the index starts a new broker from the log.
The log does not tell a pledge from a grant that is being recalled, so the new broker assumed the worse, and did not count the first witness's record.

## The fix

The process already tells its next broker how far the disk had got. It now also says whether the excuse may have been granted. If not, the new broker drops it, as the
old one would have done on the witness's return. After a real restart nobody remembers that, and the node still waits.

## The test

`a_process_that_knows_that_its_pledge_was_never_granted_is_not_bound_by_it`, and the mutant `witness-pledge-outlasts-an-index`. The fix costs nothing.
