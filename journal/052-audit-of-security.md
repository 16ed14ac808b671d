# The audit of security

## The problem

The cluster had gained TLS, tokens, limits, metrics and a console. Someone who had read none of that code listed
[their promises](../tests/audit/README.md#security-limits-and-monitoring), and added the act `secured`.

**No caller reached a channel without the right to it, and no secret was logged. One promise about limits was broken.**

## The choice

An intruder's answer says little: a call could be refused and still take effect. So intruders aim at the channels of an ordinary
recorder, and their calls are kept out of its record. Any effect is then a message that nobody sent, a hold that nobody took or a
position that nobody committed, which the old rules find. Silence would pass every rule about refusals, so each kind of attempt must
have had an answer, and a caller with the right must have had its way.

The protocol between nodes is not documented. The audit listens to a real node's first words, and repeats them with each certificate.

## Findings

1. **A full topic opened again when leaders changed, and the excess added up.** With `max_channels` at 25 and 15 tries a second,
   five runs of 12 faults ended with 32 to 49 channels. `max_topic_unread_bytes` let in 30 to 57 messages where 25 fit. The documents
   allowed two seconds' worth, which is about 30, and only the last figure is beyond that; but nothing bounded the sum. One birth came with
   no fault, at a load average of 1,500. Since 7c10d48 each shard's last count stands, and two runs ended with 26 to 28.
   The rule, which had applied only before the first fault, now applies throughout. It finds 33 violations in a record from before the fix.
2. A caller with an expired certificate got a line in the log every second, where other refusals get one a minute.
3. A renewal for another subject closed the connection with `UNAVAILABLE`, which the documents said no node sends. They now say it.

## The runs

`audit/run --act secured --nodes N --seed S`, while the act was being written. An act plants 73 violations.

| Commit | Nodes | Seed | Sends | Result |
|---|---|---|---|---|
| a build from just before 175b7c8 | 3, with 24 shards | 1 | 317,188 | **finding 1**; mistakes 1 to 3 |
| 175b7c8 | 3 | 2 | 212,737 | failed by mistakes 3 and 4 |
| 175b7c8 | 3 | 2 | 206,417 | mistake 5; passed when judged again, by the earlier rule for limits |
| 175b7c8 | 5 | 3 | 209,817 | the same |
| 22ca0a3 | 3 | 4 | 201,748 | passed by the earlier rule, and **fails** by the present one |
| 10d0006 | 3, with 24 shards | 1 | 197,074 | held |
| 10d0006 | 5 | 3 | 221,396 | held |

## The audit's own mistakes

1. Before tokens were documented, it took one with no grants for valid, and a renewal for another subject for harmless. Each is now a case of its own.
2. It asked the console for a position that was not held.
3. The client that must never be refused during a flood also sent to the full topics.
4. It looked at certificates from the flooding host, and once saw none or a wrong one; the record doesn't say which. A flood displaces its own
   host, so it now looks from the good clients', and records which.
5. Two plants lowered a limit, but no send in the record was late enough to pass it. They now let in a send that was refused.

## What it does not show

The floods are one Python process's, and a stall of under 4 s passes. Logs are searched for the bodies that are marked, not the random ones.
The audit's page lists [the rest](../tests/audit/README.md#what-is-promised-and-not-checked).
