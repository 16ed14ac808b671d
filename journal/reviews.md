# Independent audits and reviews

- [050](050-audit.md) The first black-box audit, with a client and a checker written from the documents alone.
- [051](051-audit-of-members-and-pools.md) The audit of membership changes, pools and recovery without a quorum.
- [052](052-audit-of-security.md) The audit of TLS, access tokens and limits.
- [053](053-audit-after-the-last-fixes.md) The audit repeated after the security fixes.
- [054](054-audit-of-narrow-moments.md) The audit of faults that strike at one particular step of an operation.
- [055](055-review-of-changed-tests.md) The first review of tests that were changed after they failed.
- [056](056-audit-of-http.md) The audit of the HTTP interface.
- [057](057-audit-after-streams.md) The audit repeated after streams were added, which found a wrong notice to a pool worker.
- [232](232-audit-of-pipelines-and-failovers.md) The audit of pipelined sends, copies of a client, quick failovers and full disks.
- [285](285-audit-of-serving-and-status.md) The audit of serving and status during faults, relays, deaths of workers and turns.
- [115](115-second-review-of-changed-tests.md) The second review of changed tests.
- [139](139-third-review-of-changed-tests.md) The third review of changed tests, and an attack on the rule that a cluster bootstraps only once.
- [185](185-three-fault-tests-restored.md) Three fault tests that had been made easier are restored, and an overloaded node now serves its operator.
- [186](186-an-event-that-ran-on.md) A test of live readers failed because it assumed where an event ends.
- [230](230-fourth-review-of-changed-tests.md) The fourth review of changed tests, which made eight checks strict again and closed a hole in TypeScript's pipelined sends.
- [287](287-fifth-review-of-changed-tests.md) The fifth review of changed tests, which made eight checks strict again and found status calling a stopped shard serving.
- [233](233-a-paused-leader-and-a-late-commit.md) A paused leader accepts a loan's calls for at most 1 s after its deadline.
- [450](450-the-promises-checked-again.md) The promises were checked again with seven new kinds of load and fault, which found three more bugs.
- [615](615-the-third-check.md) The parts of the promises that had no check, and the documents' exceptions, were checked, which found five more bugs.
- [710](710-the-fourth-check.md) The whole check ran again. Of 128 promises, 91 held, 33 are broken and 4 were not checked. Open: a status behind a balancer gave no report.
- [530](530-sixth-review-of-changed-tests.md) The sixth review of changed tests, which found two checks that had become weaker, and a reading of the last fixes.
- [1395](1395-breaking-the-restore.md) A restore under load lost and skipped nothing. Four nodes can wait for each other.
- [1396](1396-a-review-by-reading.md) A review found a message cut in two, a crash in a listing, a needless handover and four weakened checks.
- [1510](1510-seventh-review-of-changed-tests.md) The seventh review of changed tests made four checks strict again, listed two known issues, and stopped a purge from ignoring `RUNNEL_TOPIC`.
- [1500](1500-the-check-of-workers-and-erasure.md) Workers, the new log and erasure lost nothing under faults. A founder could lose its votes in a crash, and a decoded record made development builds panic.
- [3560](3560-breaking-private-messages-trims-and-lists.md) An attempt to break private messages, trims and lists found leaks and wrong answers, and made one test strict again.
- [3570](3570-breaking-the-adapters.md) The adapters under real LangGraph and Pydantic AI: four leaks, and several lost or wrong answers.
- [3600](3600-breaking-the-last-click.md) A refused page, a second tab or a full storage could send an approval against the last click, and two kinds of commit still passed over an unread message.
- [3675](3675-the-last-click-outlasts-its-tab.md) A tab that returned sent its approval against a later click in a tab that had closed.
- [3580](3580-breaking-the-chained-keys.md) No key of cold history outlived its message. A new group could cut an old pack, and sealing takes up to 62 times as long.
- [3591](3591-breaking-stored-positions.md) Commits and leases took positions from before a restore, and a commit inside a character drops its start. The changed judge of erasure is as strict.
- [3630](3630-breaking-exact-restores.md) Exact restores lost nothing. Erased channels returned from a mirror, from the outputs and from a folder's index, and a salvage could go unrecorded.
- [3610](3610-drains-or-back-offs.md) Drains delay innocent turns for minutes, and back-offs alone starve a job among many poison messages. A short isolation mends that.
- [3641](3641-breaking-the-gate-and-the-life-cycle.md) The gate of formats held, but a rolled-back disk served before it had its stamp. The life cycle matches 34fe1255's.
- [3620](3620-breaking-the-clocks.md) The rule of most members' clocks held. The judge missed a member, a reboot moves `active_at`, and a fast clock pruned young backups.
- [3660](3660-the-check-of-deaths-restores-and-clocks.md) The promises held after the changes to deaths, restores and clocks. A restart during a leap, beside a drifting clock, dates messages a second early.
- [3690](3690-three-guesses-replaced.md) What replacing the guesses about restores, clocks and deaths has closed, cost and left.
- [3960](3960-the-check-of-tails-handovers-and-rows.md) The promises held with tails, overloads, placement by load and rows. A crowd of watchers moved leaders until the rule for slow nodes was narrowed.
