# A second reading of changed tests and checkers

Somebody who wrote none of these changes read each, and asked whether the test is as strict as before. Only `delete-without-headroom` was run.

| Change | As strict? |
|---|---|
| `overlapping-faults` lets a lease's `fail` without a round be refused with `BAD_REQUEST` (5343363). | No, since [570](570-a-late-fail-without-a-round.md) added that refusal. It needs a forced delete since the hold's attach or last counted `fail`, and a plant shows that it is caught otherwise. The excuse is wider than the protocol's rule: it does not ask whether the deleted message was unread and not parked, or whether the holder has committed since. Only the simulator's model checks those. The workload is unchanged. |
| `records-grow-when-full` and `few-records-grow-when-full` make their channels as an operator (198e439). | Yes. The attack keeps its token, sizes and limits, and the cases now also require that every channel was made. |
| The judge of availability, and `repairs.rs` (6c0980c). | Stricter than just before, but each keeps one excuse from [596](596-seeds-and-scripts-that-were-wrong.md). One is a probe that is delivered around a change of faults, and the other a damaged message that a transfer has put intact in a new place. |
| The model's rule for a skip of a parked message (5343363). | Yes. It now requires that the next `fail` counts. 88aa267 did not change the model. |
| The model's rules for acquittals (b37733e). | No in one point: it follows the broker in ending a parking without an operator, so drawn seeds can't show that broken promise. It is a known issue, with `a_channel_that_was_seen_parked_stays_so_until_an_operator_acts`. The rules against a repeated or stale acquittal are stricter. |
| Exit statuses and `allow_exit` (39a23d4, 60f61b0, 08466a2). | Stricter. Each allowed exit went unchecked before, or needed less. `replaced-machine-wakes` allows the old machine's status 1 whatever it logs. |
| The log of attempts, and the plant for B14 (39a23d4). | Yes. Lines are only padded, and the rule is unchanged. |
| `delete-without-headroom`, since the command repeats a refused delete. | It was not, and now is: each try is one call through the library, from a new client with the command's token and the same 10 s. It held in all of six runs. |
| One function judges the two cases of slow links (0fa6e14). | Yes. The code has only moved. |
| The tests of clocks (00c4571). | Yes. One helper was extracted with the same limit, and one mutant follows a changed line. The rest is new. |
