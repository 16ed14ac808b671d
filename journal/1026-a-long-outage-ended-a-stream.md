# 1026. A long outage ended a resumable stream whose writer was alive

**How it showed.** A tester of the clients found it by reading, and freezing all three nodes confirmed it. An outage that outlasted the client's timeout aborted the model, and readers later found the stream abandoned.
The guide says that an outage counts as at most a quarter of `abandonAfter`, however long it is.

**Cause.** The writer gave up at its first failed append. It also stopped when its own reader ended, for whatever reason.

**Fix.** The writer repeats an append that an outage has ended, until the stream would have expired. The append requires a position, so it is stored once. If a try ended as unknown, and the open channel is then one message longer,
that message is the writer's, since everybody else only closes the channel. An outage that ends the writer's own reader no longer stops the writer.

Readers still get the client's error after its timeout, and can resume. If they waited too, they would hang on a cluster that does not come back.

**Tests.** "a writer outlives an outage that is longer than its client's timeout", and "text whose append ended as unknown", stored or not.

**Cost.** During an outage a writer keeps its model's stream, about one message of text, and its process alive. Closing its client ends that. After such an outage, a stop reaches a silent model only with the next heartbeat.
