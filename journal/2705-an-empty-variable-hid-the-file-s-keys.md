# An empty variable hid the file's keys and zone

**How it showed.** An independent test of the operator's tools gave the lead. With `RUNNEL_TOKEN_KEYS=`, a node on loopback ignored the keys in its `--config`, and asked for no tokens.

**Cause.** Only empty addresses counted as absent. The zone and the settings of TLS had the same fault.

**Fix.** They all count as absent. An empty `RUNNEL_HTTP` still closes that port, which is the safe side.

**Test.** `serve::tests::an_empty_variable_hides_neither_the_file_s_guards_nor_its_zone`.

**What failed.** The fix at first missed `RUNNEL_HTTP_ORIGINS`, as an independent test of it found. With tokens, every origin was then allowed.
