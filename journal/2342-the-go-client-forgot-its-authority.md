# The Go client forgot its authority

**Found by** an independent test of the libraries: `go-forgets-its-authority`.

**Cause.** It read the authority's file for each connection, and failed if that had become unusable. The other libraries keep the last sound one, as is promised.

**Fix.** It keeps that too. A second test, `go-takes-a-half-written-authority`, showed that a file with one whole certificate passed for sound, so all must now be whole.

**Test.** `TestAClientKeepsItsLastSoundAuthority`.
