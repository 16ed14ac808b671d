# One damaged message kept a shard's only copy from being copied

**How it showed.** A tester of the operator's tools restored a snapshot with one flipped bit. After the salvage that shard stayed at one copy, even once the channel was deleted. Its move held up others.
Status called the holder `serving`, with no detail, and said that the receiver was being rebuilt.

**Cause.** A damaged replica exported nothing until it was repaired, and an only copy has nobody to repair it.

**Fix.** A damaged leader that is its shard's only voter exports its checkpoint. A message that fails its checksum goes as a tombstone, which keeps its position. A read that meets a tombstone is refused with
`DAMAGED`, and starts no repair, since no replica has more. Once a receiver votes, the first replica is repaired from it. Until then the node's detail says that its only copy is damaged.

**What lost.**
- To leave the message out. A replica takes a held message that it lacks for damage, so all three would be damaged.
- To send a tombstone for any damage. A disk that fails every read for a while would then give up its whole shard, and be repaired from that. So a message in a bad sector
  still holds up the copying, until it can be read or is no longer held.
- To give such a message up once it has failed for a minute, while other reads succeed. Those may come from the page cache, and no wait shows that a read will never succeed. That would trade a stall,
  which an operator can end, for lost data. A safe fix needs tombstones that are replaced when the message can be read again, which is a new kind of repair.
  `the_rest_of_an_only_copy_is_copied_although_a_message_is_in_a_bad_sector` is expected to fail.

**Cost.** The disk format and the nodes' protocol have tombstones. The damaged bytes are not kept. A tombstone has no exact time, so a read since a time is refused if its search meets one and finds nothing earlier to begin with.

**Tests.** `damaged-last-copy-is-never-copied` passes. `an_only_copy_with_a_damaged_message_gets_three_copies_which_all_refuse_that_message` has the mutant `damaged-only-copy-is-not-exported`, and
`an_only_copy_gives_up_no_message_that_it_merely_cannot_read` has `only-copy-gives-up-unreadable-messages`. `an_only_copy_sends_a_tombstone_for_a_damaged_message_and_so_do_its_copies` covers the store.
