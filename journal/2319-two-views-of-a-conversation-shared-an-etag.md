# Two views of a conversation shared an ETag

**Found by** an independent reading of the change that keeps steps' results from tokens that may only read.

**How it showed.** Such a token got 304 for the `ETag` of a consumer's answer. A browser that had used both would then have shown it the steps' results from its cache.

**Cause.** The tag named only the range that was read.

**Fix.** It also says whether the reader may consume. `Vary: Authorization` would not do, since a cache may still offer the other answer's tag.

**Test.** `tokens::a_cache_cannot_give_a_consumer_s_answer_to_a_token_that_may_only_read`.
