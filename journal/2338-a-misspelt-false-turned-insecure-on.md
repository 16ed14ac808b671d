# A misspelt false turned insecure on

**Found by** an independent test of security settings: `a-spoilt-false-turns-insecure-on`.

**Cause.** `RUNNEL_INSECURE` and `RUNNEL_ALONE` took any unknown text for true, such as `false` with a carriage return or quotes.

**Fix.** Space around the value is ignored, and text that is neither true nor false is refused.

**Test.** The refused settings in `processes/serve.rs`.
