# 2200. A gateway's page passed for a stored pack

**How it showed.** An independent test of buckets had a gateway answer with its maintenance page, by a 303 or with status 200. All ten channels that moved meanwhile were lost, with nginx too.

**Cause.** Any 2xx with an ETag counted as stored, and the HTTP client followed a 303 with a GET.

**Fix.** Nothing is dropped on one answer. `Objects::upload` reads back the size and the last 4 KiB of every file, for packs, manifests and plans alike. No redirect is followed. Refusing redirects alone would have mended only half.

**Tests.** `objects::tests::an_upload_that_a_gateway_has_answered_fails`, and the cases `a-maintenance-page-passes-for-a-stored-pack` and `a-gateway-fails-in-every-way`, which has SeaweedFS behind nginx.

**Cost.** One small GET for each upload.
