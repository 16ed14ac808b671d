# A new client met the old machine first

`a_machine_that_missed_a_restore_and_has_lost_its_log_deletes_no_restored_topic` failed once in CI, whose output had lost the panic. It failed in 1 of about 480 runs here, so this is the likely cause and not a proven one.

The test starts a replaced machine, and meanwhile runs `runnel read` again and again with all three addresses. For a few milliseconds that machine listens and has not met a restored node. A command that it welcomes then keeps to the old cluster's id, and the restored nodes tell it so: `WRONG_CLUSTER`.
That is what `docs/disasters.md` says of a client without the id, and promise 15 holds.

| Option | Why not |
|---|---|
| A client that has never been served goes over to the restored cluster. | Its calls, holds and pools already have shards and numbers, and all would have to be routed again. |
| A node refuses new clients until it has met a peer, for up to a second. | It only narrows the window, and every first connection to a starting node could then be refused. |

The test asked for more than the contract gives. It now passes the id, as the guide tells operators to. It still reads the restored topic throughout, through all three addresses.
A failed run of the tests now ends with its panics.
