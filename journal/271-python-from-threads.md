# Python without asyncio, and from other threads

## The problem

The Python client worked only in asyncio, and could not be made at import time. Its calls are plain methods that return futures, so nothing stopped another
thread from calling them. Such a call changed the client's state without a lock, and set timers on a loop that was not woken. The README invited that mistake,
because it recommends `asyncio.to_thread` for blocking code.

## The blocking client

A second implementation on blocking sockets would repeat every rule of sessions, holds and pools. It would also need a thread anyway, to keep holds alive while
the application is busy. So `runnel.blocking` runs the asyncio client on a thread, and each method waits for the same method there. `ParamSpec` carries the
parameters' types over, and a test fails when the asyncio client gains a method that the blocking one lacks.

## Calls from another thread

We could have raised an error that points to the blocking client. But a model's library often streams through a callback on its own thread, and calling `send` there
is the natural thing to write. So the call is handed to the loop. The thread waits until the call has been made, though not for its answer. That keeps the rule that
a call takes its place in the order when it is called, and a fast thread cannot grow the loop's queue without bound.

The obvious bridge, `run_coroutine_threadsafe`, would have broken the promise that pipelined sends leave no holes. It awaits the send on the loop, which marks
a refusal as seen before the thread has seen it, so the thread's next send would be stored behind the hole. `ThreadFuture` marks the refusal only when the thread
asks for the outcome. A test covers that case.
