# A flood starved a send

**How it showed.** A tester of the fixes to turns found it. A conversation got 400 records a second, over a round trip of 10 ms. Plain and interrupting sends, in both clients, neither returned nor failed until the flood ended 4 s later.
At 5 records a second they are ok.

**Cause.** `send` requires the last position that it has read, so that racing senders cannot all pass its checks. It tries again without bound, and holds its server's lock on the conversation meanwhile.

**Fix.** After three refusals a send races only with other checked messages, which keeps `max_bytes`. One that still cannot get in is refused after 10 s. [Entry 931](931-writers-that-lose-races.md) has the design and its cost.

**Tests.** "Racing sends get in and keep the limit although records keep coming", in both clients. `flood-starves-a-send` now passes.
