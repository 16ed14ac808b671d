# A bucket without TLS needed the system's authorities

**How it showed.** An independent test of the operator's tools gave the lead. On a machine without authorities, every command on an `http://` endpoint failed.

**Cause.** The HTTP client loads them when it is made, and fails if there are none.

**Fix.** For such an endpoint it is then made without any. It still tries the system's first, since a role's keys may come over TLS.

**Test.** `restores::a_bucket_without_tls_needs_none_of_the_system_s_authorities`.
