# A node whose two clocks had run away passed its time on

**How it showed.** The attack in [500](500-the-attack-on-limits-and-clocks.md) found it. Both clocks of a node gain 30% while its only peer is down. The peer restarts, takes that time, and puts its own right clock in quarantine.

**Cause.** A starting node's wall clock counted only if it fitted the running node's bounds, because after a reboot it may show anything. But a node that has only restarted has saved
bounds, and so a second clock that backs the first.

**Fix.** A starting peer whose own bounds contradict this node's counts as one that serves. The two are then a tie, and the bounds take in both. Until then the starting node does not stretch its bounds.

**Test.** `drift::a_node_that_restarts_does_not_take_its_time_from_one_whose_two_clocks_have_run_away`, with the mutant `clock-starting-peer-is-no-witness`.

**Cost.** None was found. After a reboot there are no saved bounds, and the case looks exactly like a peer that has come back with a wrong clock. It needs a monotonic clock that is out by more than the tenth
that the guarantees assume.
