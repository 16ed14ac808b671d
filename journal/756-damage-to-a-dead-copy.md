# A seed waited for damage to be found in a copy that nobody reads

**How it showed.** [755](755-a-holder-ended-a-parking.md) changed the course of seed 13,000,050, which then "waited in vain until the damage is found".

**Cause.** The test was wrong. The node had received the shard again after the message was sent, and so had the body twice. The test damaged the old copy, which is no longer part of any replica.
It allowed for a transfer after the damage, but not for one before it.

**Fix.** If the node has had a transfer since the message was stored, the test damages every copy. The node must still find the damage within the same time.

**Test.** That seed, which is among those that CI runs. **Cost.** None.
