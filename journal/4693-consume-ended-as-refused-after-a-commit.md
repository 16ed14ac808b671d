# `consume` ended as refused after it had committed

**Found by** an independent test. A displaced `consume` that had committed three messages ended with 3, and `--json` said `refused`.

**Cause and fix.** It did not end through `exit::after_effect`, and nor did `work` and `turns consume`. Now they do, once they have made a commit. `--json` said `refused` after every command's partial effect, and now says `partial`.

**Cost.** Scripts see 1 in place of 3. **Test.** `consume_commits_what_it_printed_and_the_next_one_resumes_there`.
