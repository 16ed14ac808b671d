# A bad URL logged its token

**Found by** an independent test of HTTP and quotas, as `a-bad-url-logs-its-token`.

**How it showed.** With `RUNNEL_LOG=debug`, an HTTP/2 request with a space in its path put its whole `access_token` into the log.

**Cause.** The filter let every library log, and `h2` quotes a malformed path.

**Fix.** Below `info`, only Runnel's own crates, the index and Raft may log, whatever `RUNNEL_LOG` names. Silencing `h2` alone would have left the next library to be found.

**Test.** `tokens::the_libraries_for_http_log_nothing_of_a_request`.
