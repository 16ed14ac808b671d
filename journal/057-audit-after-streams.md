# The audit, repeated after the last fixes

At 8ff626a `secured`, `http`, `members` and `salvage` passed, and **`faults` failed**: twice a member was told that its loan was displaced, though no named
attach had come. A new leader applies attaches for a while before it may answer them. In that time an operator's suspension had ended the loan, and the channel
had been lent again, so at the answer there was a newer token. Nothing was lost or doubled, and the libraries never show such a loan. It is now
reported as ended (049d80c); the rule is unchanged. A script in the simulator reached that branch, but can't see the code through a library, so there is no test but the audit.

Then everything was run again, each once, with the auditors' commands, at 049d80c:

| | Faults | Sends | Planted violations caught | |
|---|---|---|---|---|
| `faults` | 21 | 146,555 | 49 of 49 | passed |
| `members` | 40 | 974,029 | 63 of 63 | passed |
| `salvage` | 8 | 186,857 | 60 of 60 | passed |
| `secured` | 12 | 226,539 | 83 of 83 | passed |
| `http` | 21 | 180,705 requests | 44 of 44 | passed |
| `chaos`, with its history judged | 49 | 11,209 a second | | no violation |

So did `scripts/test`, and 100,000 seeds of the simulator: the first 25,000 from 0, from 1,000,000 and from 2,000,000, 5,000 from 3,000,000 and 20,000 from 4,000,000.

Both of the audit's findings in this round were rare, and came in acts that had passed before. One pass does not show that there are no more.
