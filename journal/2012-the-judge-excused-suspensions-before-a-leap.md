# The judge excused suspensions before a leap

**Found by** an independent check of the change that lets suspensions end late after most clocks have leapt back: `the-judge-excuses-suspensions-outside-a-leap`, which is also the test.

**Cause.** The allowance was a property of the whole run. The simulator also resumed far-off suspensions in runs without any leap.

**Fix.** The history says when the clocks leapt, and only later calls are excused. The simulator resumes only after such a leap. The allowance still lasts to the end of the run, since the nodes doubt their clocks for ten minutes.
