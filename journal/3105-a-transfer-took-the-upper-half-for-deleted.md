# A transfer took the upper half's messages for deleted

**Found by** seed 6000007600136 at `b62fb97b`. It takes another course now.

**How it showed.** A rebuilt node never got one shard, since every export from its leader began again: "a message has been reclaimed". That leader's copy lacked messages, and had no tombstones for them.

**Cause.** It had received the parent's checkpoint from before a split, and then applied the split itself. The sender had split during that export, and had reclaimed segments. An export leaves out a message that it can't find
if the space's latest record no longer keeps it. But after a split the space has no record of the upper half, so every such message passed for deleted.

**Fix.** If the space has given up a channel since the export began, a message that can't be found makes the transfer start again. With only this change the seed passes at `b62fb97b`, after one such start.

**Not done.** A copy that an earlier build has received in this way is not repaired.

**Test.** `an_export_from_before_a_split_does_not_take_the_upper_half_for_deleted`. Without the fix, it passes over 984 messages and ends as whole.
An independent test then showed it with real processes, as `a-transfer-takes-the-upper-half-for-deleted`: under a healthy status, one voter lacked 123 and 148 of 201 messages. With the fix that passes.
