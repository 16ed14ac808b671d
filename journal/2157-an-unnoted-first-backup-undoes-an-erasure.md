# A first backup that can't note itself undoes an erasure

**How it showed.** An independent test of the fix of 2155 found it, with the case `an-unnoted-first-backup-undoes-an-erasure`. Both commands ended with 0, and a restore had the erased channel. `a6452b6b` has it too.

**Cause.** If the cluster does not answer, `online::note` only warns, and takes that for no erasure.

**Fix.** None yet. A first backup that gets no answer should take another cut, as it does after an erasure. That has not been tried.

**Test.** The case, which is expected to fail.

**Since then.** [2702](2702-a-first-backup-must-be-noted.md) has the fix.
