# The parts of a run meet in a channel, and share nothing else

**A common start.** `--start-at` needs a guess of how long preloading takes. Too early wastes the run, and too late wastes 250 machines'
time. A coordinator would be one more program and port. The parts already share a broker, so each sends one message when it is ready, and
the last message's time is the start.

**Faults from outside.** Working out bystanders afterwards needs a histogram for each shard and second, 160 times what a part saves now.
So the scenario names the nodes and the times beforehand. A fault that comes a few seconds late is still counted, and one that never comes goes unnoticed.

**CPU.** A node could report its own, but that leaves out interrupts and whatever carries its traffic. A meter on each machine reads both from
`/proc`, and writes a line a second, so that a loss of power takes only the meter.

**What failed.** The first rehearsal with 200 nodes never began. Each part first waited for a whole cluster, and two of 40 never saw one, since
the others were preloading already: 280 threads with up to 8,192 channels each, on cores that builds had too. Leaders lost their majorities
623 times. That wait is gone, and `at_once` bounds the preloading of all parts together.
