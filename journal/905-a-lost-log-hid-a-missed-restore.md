# A machine that missed a restore and lost its log deleted a restored topic

**How it showed.** It was found by reading ([830](830-a-restore-forks-the-history.md)), and then reproduced. A topic is deleted after a backup, a node joins, and the backup is restored while one machine is off.
That machine returns with a damaged log, and the restored nodes delete the topic again.

**Cause.** The identity file keeps a description in case the log is lost. The runs, which show which branch that description is of, were only in the log.

**Fix.** The identity file has the runs too, and they are saved with each of its descriptions. The machine is recognised, and stops as `undone`.

**Cost.** The file grows by up to 25 KB. It is written no more often.

**Test.** `disasters::a_machine_that_missed_a_restore_and_has_lost_its_log_deletes_no_restored_topic`, with the mutant `restore-missed-by-a-machine-without-a-log`.
