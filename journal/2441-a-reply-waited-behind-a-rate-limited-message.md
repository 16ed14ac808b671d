# A reply waited behind a rate-limited message

**How it showed.** An independent test of these fixes found it. An approval that was given in time got 409 (`a-reply-waits-behind-a-rate-limited-message`).

**Cause.** [2420](2420-a-refund-ran-after-decline.md) put a reply behind all of the page's earlier requests.

**Fix.** It waits only for earlier replies to its question, and for an earlier stop.

**Test.** "a reply does not wait for a message that is held up".
