# 1490. One client core for Rust, TypeScript and Python

## The problem

The client's state machine existed three times: 4,700 lines of Rust, and about 3,000 each of Python and TypeScript. Of 43 commits that changed
one copy, 22 changed all three. The copies had drifted, too. Running the other two suites on the Rust machine showed that it blamed a node for
the client's own pause while it waited for an `Opened`, and that it kept a loan however late the answer came. It now does the first as they did,
and the second for them (`Config::borrow_timeout`).

## The interface

[The client core](../docs/internals/client-core.md) describes it. The alternatives here were reasoned about, and not built.

- **Fixed heads for tokens, protobuf for the rest.** A head is one `struct` call in Python and a few `DataView` calls in TypeScript, with no
  `bigint`. A record for every call would have declared `runnel.proto` a second time, and the hosts need protobuf anyway for their public types.
  A macro declares the records, and a test generates each host's code from it.
- **Copies that can be revoked.** A message counts only once the application has it, or a failover would leave a gap. Asking the core for each
  message costs a crossing. Handing all messages to the host would put the rules of suspension and reattachment into each language again. So the
  host gets copies of up to 64, and reports what it took ahead of the next input.
- **The host numbers calls and stamps their time,** so a call needs no answer before its promise exists, and batching moves no deadline.
- **Histories and questions for one node** moved behind the interface, since Go would need both. Checks of arguments stayed in the hosts, which
  must check types anyway. The core checks names and sizes again.
- **Python's commits do not linger.** They never did, and 5 ms for each awaited commit would limit a conversation to 200 messages a second.

## Native or WebAssembly

All four were built. The commit "Try a native core for Node.js, and a WebAssembly core for Python" has the two that lost, and `clients/compare`,
which made this table. It gives the client's CPU time as the median and range of three alternating runs, against three nodes of `4c8de10f`.
**The machine was shared with other builds and tests,** with 0.02 to 3.8 s stolen in a run. Only differences beyond the ranges mean anything,
and a quiet machine has not repeated them.

| | Send, deliver and commit 512 B, µs | The same at 200 a second, µs | Loan, µs | Replay 40 B, µs | Send 500 kB, ms | Replay 500 kB, ms | Start, ms | Resident, MB |
|---|---|---|---|---|---|---|---|---|
| TypeScript before | 44 (38-63) | 998 (805-1,349) | 278 (257-366) | 3.2 (3.1-5.2) | 1.6 (1.5-2.9) | 0.7 (0.6-1.4) | 85 (53-97) | 115 |
| **WebAssembly** | 41 (32-48) | 740 (617-1,238) | 170 (170-255) | 5.2 (5.0-7.2) | 1.8 (1.5-2.1) | 1.2 (1.1-1.7) | 86 (84-113) | 125 (108-139) |
| Node-API addon | 42 (38-43) | 831 (803-1,052) | 112 (108-158) | 3.7 (3.7-3.8) | 1.9 (1.8-2.5) | 1.0 (1.0-1.2) | 125 (78-135) | 106 |
| Python before | 79 (74-87) | 538 (463-593) | 163 (154-292) | 2.5 (2.1-2.6) | 0.5 (0.4-0.5) | 0.6 (0.6-1.0) | 110 (88-117) | 49 |
| **PyO3, abi3** | 58 (52-96) | 422 (404-641) | 75 (59-77) | 3.0 (2.8-3.1) | 1.3 (0.5-1.7) | 0.6 (0.4-0.7) | 80 (65-94) | 47 |
| wasmtime | 66 (50-66) | 1,021 (926-1,344) | 498 (433-616) | 4.5 (3.2-4.6) | 1.2 (1.1-1.5) | 1.3 (0.9-1.4) | 1,622 (1,466-1,675) | 133 |

**TypeScript runs WebAssembly.** The addon wins on loans and replays, but not measurably on tokens. It would need a package for each platform, and
bundlers would leave it behind. The module is 1.6 MB of Base64 in a JavaScript file, or 0.5 MB compressed. Each client has its own instance, so a
trap ends one client and its memory can be freed. Address space ran out at 12,759 live instances.

**Python runs an extension module.** wasmtime is a dependency of 30 MB that compiles the module at each start. `ctypes` was not built: it needs
`unsafe`, and tools that follow imports would miss its library.

## Building

- A hatchling hook and every script in the repository call one `build_core.py`. With maturin there would be two ways to build, since the
  reproductions and the audit import from `src` without installing. A check that nothing has changed takes 0.2 s.
- conda-forge listed the WebAssembly target for Rust 1.94 and 1.96, and a target fits only its own compiler. So where `micromamba` exists, the build
  takes both from there: 0.9 GB without the C toolchain, and 1.9 GB with it. Elsewhere it runs `rustup target add`, which was tested only with stand-ins.

## Wrong guesses, and what is left

- I expected the core to halve TypeScript's cost. In a profile at full load the core has 29% of the main thread, the garbage collector 19%, socket
  writes 6%, and the generated codec 1.4%. Most of the rest is promises, generators and one `setImmediate` for each message. In Python the core has
  about a tenth of the profiled time, and the rest is mostly futures, waiters and wrappers.
- So the goals of 10 and 20 µs need the hosts' APIs to stop making a promise for each send and commit. At 29% of 41 µs, the core alone is also
  near TypeScript's whole budget, so it needs merged commits. The bridge does not use them yet.
- Pages are decoded by the core, encoded again, and decoded by the host, which made replays slower. A record for each message of a page would
  remove the host's share. Large sends are copied twice more than they need be in Python.
- TypeScript first copied each body and page once more. A replay then took 7.2 and 7.6 µs.
- The host and the core each counted one second for an unseen refusal, so a channel could recover before its failure was logged. The forced
  collection now waits for the core's warning.
