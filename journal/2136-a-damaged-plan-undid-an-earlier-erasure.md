# A damaged plan undid an erasure of format 6

**How it showed.** An independent test of the fixes of backups found it, with the case `a-damaged-plan-undoes-an-earlier-release-s-erasure`. An erased channel came back.

**Cause.** The fix of 2114 let a restore go on without a plan, which alone ties a backup of format 6 to the cluster before.

**Fix.** Such a restore is refused, and names the plan.

**Test.** That of 2143, whose fix has replaced this one.
