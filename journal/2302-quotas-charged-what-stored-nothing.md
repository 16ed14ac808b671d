# Quotas charged and refused calls that stored nothing

**Found by** an independent test of HTTP and quotas, as `a-full-quota-refuses-a-stored-append`, `a-quota-strands-a-large-array`,
`a-quota-starves-a-pipelining-producer` and `a-full-quota-refuses-attaches-after-a-restart`.

**How it showed.** The repeat of a stored append got 429, which says that it had no effect. A repeated array paid for its first part again, and never reached the second. A producer with five requests
in flight got a tenth of its rate, since its early ones used the rest. After a restart, attaches and closes of existing channels got 429.

**Cause.** A leader charges a call before it logs it, and the verdict is known only when it is applied. A record that was not in memory was taken for absent.

**Fix.** A quota refuses only new data. The leader forecasts an append's verdict from the record, and from the producer's last append that is still in the log. One that should have no effect is logged
behind the new command `Unpaid`, uncharged and without its messages. So is one that a quota refuses while its record is not in memory, and so are an attach and a close. Every replica then
gives the call its true verdict, or refuses it if it would store anything. A wrong forecast gets `OVERLOADED` with no delay, which the libraries and the HTTP server repeat.

| Option | Why not |
|---|---|
| Refund when the call is applied | Repeats of 2 MiB would be written for free, and a refusal would still come first. |
| Answer as an `inspect` is answered, with no entry | A session would not remember the outcome, and the sends pipelined behind it would be refused. An attach needs an entry anyway. |
| Load the record first | A session's calls must enter the log in order, so all would wait for the disk. |
| Judge by the applied record alone | Each pipelined append would look early, so a producer would be held to one for each round trip. |

**Cost.** The command is part of format 7. A conditional append with a token decodes its record once more. Some refusals now write a few dozen bytes to the log.
A repeat to a channel that is not in memory yet is still charged if it fits, though never refused.

The HTTP server now waits by the one list of transient refusals, and for as long as each says, where it used to ask every 100 ms. That caused [2321](2321-a-producer-no-longer-waited-for-readers.md).

**Tests.** In `quotas::`, `a_rate_neither_charges_nor_refuses_what_stores_nothing`, `a_full_quota_refuses_only_new_data_when_no_record_is_in_memory` and
`a_native_pipeline_goes_on_behind_repeats_that_its_quota_has_no_room_for`.
