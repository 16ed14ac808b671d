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

The next crawled, because all 40 parts had pinned themselves to one core. Two more, with 3,000 agents and a twentieth of the rate, had about a
third of a machine that others were using. Both got through preloading or nearly, and neither to a report: 200 nodes cost about four cores at 600 messages
a second. What taught us something was smaller: six nodes with 3,000 agents, which is exactly one node's share, and 200 nodes with 100.

So the real run came before a whole rehearsal, which is the wrong order. With the machine to itself the rehearsal then ran through at the first try, in under three minutes
(`results/rehearsal.json`), and found nothing new.

On separate machines the generator's limit was its tunnel's one thread, at about 12,000 messages a second, while `generator_lag_p99_ms` showed nothing.
More and smaller machines cured that.
