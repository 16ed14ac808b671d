# Another site's prefetch took a hold

**How it showed.** On a node without tokens, the request that a browser makes for another site's speculation rule attached to a channel and displaced its holder
(`prefetch-attaches`).

**Cause.** Such a request has `Sec-Fetch-Site: none`, like a URL that the user has typed.

**Fix.** A request for a stream that says it is a prefetch gets 403.

**Test.** `streams::origins::tests::a_prefetch_is_refused_although_the_browser_calls_it_its_own`.

**Cost.** None. A browser asks again if the user does open the URL.
