# Two kinds of HTTP body were stored undecoded

**How it showed.** A tester of the clients sent a PUT with `format=messages`, and the array's elements became the bodies. A body with `Transfer-Encoding: gzip, chunked` was stored compressed. Both were answered as ok.

**Cause.** Only a POST looked at `format`. hyper accepts any list of transfer codings that ends in `chunked`, and decodes only that one. Likewise, only the first `Content-Encoding` header was checked.

**Fix.** A PUT with a body and `format=messages` gets 400, as does one with an unknown format. Any transfer coding but a single `chunked` gets 501. Every `Content-Encoding` header is checked.
`/v1/stream/` still ignores `format`, which is no part of the Durable Streams protocol.

**Cost.** None for valid requests.

**Test.** `a_body_that_would_be_stored_undecoded_is_refused`, with the mutants `http-put-ignores-format` and `http-transfer-coding-is-stored`.
