# An interrupted restore could not be run again

**How it showed.** An independent test of buckets found it, with the case `an-interrupted-restore-cannot-be-run-again`. The second run was refused.

**Cause.** The plan's mark was written before the folder was in place, and did not say whose it was.

**Fix.** The folder keeps the mark's number (2112) until it is whole, and goes on if it finds its own.

**Cost.** None.

**Test.** The case.
