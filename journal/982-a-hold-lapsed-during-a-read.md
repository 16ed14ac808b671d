# 982. A hold over HTTP lapsed while its holder was reading

**How it showed.** A tester of the clients read one event of 1 MB at an even pace, for longer than the hold's lease. The commit that followed was refused (`hold-lapses-during-a-read`).
With the default lease, that takes a link of about 100 kbit/s.

**Cause.** Only follows renew a read's lease, and the node makes the next follow when the last answer has been written.

**Fix.** Whenever the holder has taken part of an answer, the node renews the lease with a follow from the channel's end, at most twice a second. That covers plain reads and long polls too.
A timer would have been simpler, but it would keep the hold of a reader that has stopped reading until the node cuts it off after 30 s.

**Cost.** Up to two small follows a second for each holder that is slower than its answer. The node sees only what leaves it. Time that an answer spends in the sockets' buffers,
or in a proxy that buffers it, still counts towards the lease.

**Test.** `a_hold_lasts_while_its_holder_slowly_takes_one_large_message`, with the mutant `http-slow-read-renews-no-lease`.
