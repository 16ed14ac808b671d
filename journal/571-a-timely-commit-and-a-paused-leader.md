# 571. A paused leader refused a commit that had been made in time

**How it showed.** In `timely-commit-refused`, a worker commits 0.2 s into a loan of 1.5 s while the nodes are paused for 3 s. All three commits were refused, so the jobs ran again.

**Cause.** A leader cannot tell how long a call has lain in its socket. [Journal 233](233-a-paused-leader-and-a-late-commit.md) therefore had it recall every loan that was
more than 1 s overdue, at its first tick or at any holder's first call.

**Fix.** Each call of a loan now says how much of the deadline had passed when it was made, which all three libraries already knew for `reattach`. For the 300 ms after a pause the
leader's ticks recall nothing, and it judges each loan by that loan's own first call. A call that was made in time is accepted. Any other, including one from a client that does not send the field,
meets the old rule. A loan is also spared while the leader has put off its timely call, as it does until it has checked its clock, or for up to 3 s when its disk fills. A member that lies gains no more than an `extend` gives it.

Accepting whatever waits would have needed no field, but brings back journal 233's bug.

**Tests.** `pools::a_leader_that_was_paused_long_beyond_a_loan_s_deadline_accepts_a_call_made_in_time`, with the mutants `pool-timely-call-is-refused-after-a-pause` and
`pool-recall-overtakes-put-off-call`, and the test of `elapsed` in each client. The second mutant has only a unit test, since no script has kept a leader waiting for that long. The test that a late call is refused is as strict as before.

**Cost.** An optional field of 3 to 5 bytes in a loan's calls, which older nodes ignore. After a long pause, a frozen member's loans are recalled up to 300 ms later. A leader that keeps being paused
recalls them up to 2 s late, where it was 1 s. If it wakes and is paused for another second before it has read its sockets, it does so without having read them.
