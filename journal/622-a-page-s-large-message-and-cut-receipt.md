# A page's large message, and a receipt that was cut short

| How it showed | Cause | Fix |
|---|---|---|
| 750 kB never crossed a link of 1 Mbit/s, and the page's later messages and stops waited 30 s behind it. [The other clients](366-a-slow-frame-looked-like-a-dead-node.md) had been fixed. | Each attempt was aborted after 5 s. | An attempt also has the time that its body takes at 128 kbit/s. `fetch` does not report an upload's progress. |
| `send` threw an `HttpError`, which means "not stored", for a message that was stored. | A 202 whose body had been cut short passed for [a login page](382-the-page-was-told-the-wrong-outcome.md). | Such an attempt is unknown, and is repeated. |

**Tests.** "A page waits for a large message to cross a slow link" and "A page does not take a receipt that was cut short for a refusal", in `turns.test.ts`.

**Cost.** A message that went to a frozen server is repeated later, by 1 s for each 16 kB.
