# Answers and live deliveries are encoded by hand

**The problem.** A message should cost its leader about 2 µs, and a profile of `tokens` is flat. Reading the path showed two wastes: prost's encoding of each answer and delivery, which measures a nested message once for every level above it,
and two allocations for each send. An answer has about 20 bytes, so writing it should take a few dozen instructions.

There was no quiet machine for this. The figures are shares of all samples of three nodes under `perf`, in three alternating pairs: development builds, `tokens --scale 0.025`, and three cores of a busy machine.

| Change | Its functions before | After | Verdict |
|---|---|---|---|
| Encode `sent`, `done` and a delivery without headers directly | 3.50, 3.83, 3.50% | 2.94, 3.02, 2.99% | Kept. It gains about 0.6% of a node's CPU. |
| Reuse the buffers for a send's encoding and its fingerprint | 8.98, 7.49, 8.61% | 8.95, 8.75, 8.09% | No gain. It is in "Reuse two buffers for a leader's sends", and was removed. |

The later build had both changes. The first row counts prost's encoding, the frame writer, shared `Bytes`, `watch.rs` and `holds.rs`, and the second the allocator, the fingerprint and `calls.rs`.
**The whole CPU for a message shows neither:** 33.3, 33.2 and 31.4 µs before, and 34.5, 30.0 and 33.4 after. Under `callgrind`, over the first few thousand calls of the simulator's seeds, applying a call went from 2,160 instructions to 1,700,
and admitting one from 4,030 to 3,970. The traces of 153 seeds stayed the same.

I had expected the allocations to matter, since the allocator is near the top of the profile. Its cost must lie in others. Not tried: decoding calls without prost, decoding each command only once, and sizing a batch's buffer by the last.
