# A client for Go

**The problem.** Go needed the shared core without cgo. A port would have been a second copy of the state machine.

| Option | Outcome |
|---|---|
| **The WebAssembly module on wazero** | Chosen. It is the module that TypeScript runs, and wazero is pure Go. |
| Translating that module to Go | Not tried. It would save compiling at the start, for a very large generated file. |
| Committing the module and the wire's types | Rejected, since they would go stale with each change of the core. `build` writes them. So `go get` cannot fetch the client. |

One lock guards a client, and events are handled under it. A call blocks its goroutine, so only writers pipeline, and no finalizer has to find failures that nobody saw.
TypeScript needs a lease to count an attempt after a handler has released its loan. Go's `Close` does nothing inside a handler, which removes that mechanism.

**What I got wrong.** While a history is recorded, a writer's messages end with events of their own. The first run of the fault tests failed on that.
The client's speed is not measured. `clients/costs go` is written for it, and has not been run.
