# A token whose expiry was in milliseconds never expired

**How it showed.** A token that was meant to last two seconds was welcomed for 56,955 years (`expiry-in-milliseconds`).

**Cause.** `exp` had no upper limit, and milliseconds are what JavaScript's clock gives.

**Fix.** An `exp` of 10^11 or more spoils a token, and the refusal names the unit. That needs no clock, and `runnel token create` applies it too.

**Test.** `crates/auth/tests/tokens.rs`, among the bad claims.

**Cost.** No token can last beyond the year 5138.
