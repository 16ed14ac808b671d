# A copied plan undid an erasure of format 6

**How it showed.** An independent test of the fix of 2136 found it, with the case `a_copied_plan_undoes_an_erasure`. It followed the error's advice, and an erased channel came back from a second archive.

**Cause.** The check was content with any plan of that cluster, though the plan named a backup of the first archive.

**Fix.** That of 2142, which goes by the channels. The advice is gone.

**Test.** `stored_archives::an_erasure_of_format_6_holds_in_a_second_archive_with_or_without_the_first_one_s_plans`.
