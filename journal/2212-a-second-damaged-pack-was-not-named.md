# 2212. A second damaged pack was not named

**How it showed.** An independent test of cold history deleted two packs and read both. The log named one.

**Cause.** All failures of the bucket shared one limit of a line in 10 s.

**Fix.** Each damaged pack has its own.

**Tests.** `each_damaged_pack_is_named_once_in_a_while`, and the case `a-second-damaged-pack-is-not-named`.

**Cost.** Up to 1,000 lines in 10 s.
