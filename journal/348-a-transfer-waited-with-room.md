# A transfer waited although room had come

**How it showed.** In seed 7952925 a message was not delivered in time on a healed cluster.

**The cause.** A transfer that the store had refused for lack of room was not begun again for 10 s, whatever happened meanwhile.

**The fix.** The wait also ends when the disk is no longer nearly full. It cost nothing.

**The test** is `a_transfer_that_did_not_fit_begins_again_as_soon_as_there_is_room`.
