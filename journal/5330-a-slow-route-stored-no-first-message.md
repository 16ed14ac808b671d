# 5330. A slow route stored no first message

**Found by** an independent test of [the provisos](5310-a-request-says-what-it-was-meant-for.md). While every POST took 6 s to reach its route, no conversation could begin: 0 of 5 first messages were stored after 30 s of repeats.

**Cause.** Each attempt's `not_after` was 5 s ahead, so each came too late, and the page had stopped waiting before it could learn that.

**Fix.** An attempt's deadline also gets the time that the earlier attempts took. Behind a route of 6 s the second one is stored.

| Option | Verdict |
|---|---|
| Give every attempt the page's whole 30 s | Not built. A first attempt in a frozen server, the common case, could revive a deleted conversation for 30 s. |
| Add the time that earlier attempts took | Chosen. A first attempt is as strict as before, and so, nearly, is a repeat after quick failures. |

**Cost.** A repeat of a first message that waits in a frozen server can act after a deletion for longer: 10 s after one attempt that timed out, and about 35 s at most, plus the time for uploads.

**Tests.** "a page's first message is stored behind a route that is slower than its patience", and the case `a-slow-route-never-stores-a-first-message`.
