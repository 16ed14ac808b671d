# An outage passed for a writer's silence

**How it showed.** A tester of the clients restarted all nodes for 8 s while the models of 24 resumable streams were silent. Readers closed up to all 24 as `abandoned`, so the rest of each answer was lost,
although no call of the writer had failed.

**Cause.** A reader measured the silence with one follow, whose wait runs on while the shard is away. The follow was answered as soon as the shard was back, and the reader's close then raced the writer's heartbeat.

**Fix.** A reader closes the stream only after four empty answers in a row, each to a wait of a quarter of `abandonAfter`. An outage can use up only one of those waits.
To start again after any late answer would count no outage at all, but a reader with a slow link would then never give up on a dead writer.

**Test.** "A reader does not take an outage of the brokers for the writer's silence", in `resumable-stream.test.ts`. The case `living-writer-abandoned` then lost no stream in six outages.

**Cost.** While a model is silent, a reader makes up to twice as many follows. An outage fails a reader once it outlasts the client's timeout by at most a quarter of `abandonAfter`, where that was the whole of it.
