# A leader with a hung disk kept its shards for good

**How it showed.** In `hung-leader-stays`, and in seeds 12400417 and 12451839, a shard with two healthy replicas took no send.

**Cause.** A leader handed over only once it had applied the first entry of its leadership. A handover that is called off begins a new leadership, and a
leader whose disk hangs applies nothing. So it had one try, or none if its disk hung as it was elected.

**Fix.** Only changes of members, and handovers that are not urgent, wait for that. The successor learns of earlier leases from its voters, as in any election.

**Test.** `a_leader_whose_disk_hangs_tries_again_after_a_handover_has_failed`.

**Cost.** None.
