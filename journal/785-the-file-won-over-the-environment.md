# A switch in the file won over the environment

**How it showed.** A tester of the operator's tools set `RUNNEL_INSECURE=false` over a file with `insecure = true`, in `file-wins-over-environment`. The node served
on every address without TLS. `RUNNEL_OPEN_METRICS=false` was ignored too. And an empty `RUNNEL_JOIN` hid the file's `join`, so an empty folder founded a cluster of one.

**Cause.** A switch was on if either place had it on, and empty addresses were dropped only after the merge.

**Fix.** The file's switch counts only if its variable has no value, and empty addresses are dropped first. A file's `tls_cert` still wins over `--tls`,
which is another setting and gives only its default.

**Test.** `a_variable_turns_off_a_switch_of_the_file_and_an_empty_one_hides_no_address`, with the mutant `file-wins-over-environment`.

**Cost.** An empty variable can no longer be used to cancel the file's `join`, `peers` or `advertise`.
