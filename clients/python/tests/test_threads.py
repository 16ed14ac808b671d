"""The blocking client, and the asyncio client when other threads call it."""

from __future__ import annotations

import asyncio
import concurrent.futures
import math
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import pytest
from cluster import PATIENCE, Cluster

import runnel
from runnel import blocking
from runnel._threads import Errand
from runnel.testing import LocalCluster

GEVENT_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import gevent, runnel.blocking

def talk(name):
    with reader.attach(name) as hold:
        for number in range(20):
            writer.send(name, str(number))
            hold.commit(message := next(iter(hold)))
            assert message.text == str(number)

def handle(loan):
    assert gevent.get_hub() is hub
    message = next(iter(loan))
    if loan.attempt == 1:
        raise ValueError("the first attempt fails")
    loan.commit(message)
    print(message.text)
    pool.close()

hub = gevent.get_hub()
# The reader is left open, which must not keep the process alive.
reader = runnel.blocking.Client(timeout=60)
with runnel.blocking.Client(timeout=60) as writer:
    gevent.joinall([gevent.spawn(talk, f"green-{number}") for number in range(50)], raise_error=True)
    writer.send("green/job", "lent")
    pool = reader.join(prefix="green/")
    pool.run(handle)
"""

GEVENT_REFUSAL_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import sys, runnel.blocking

sys.setswitchinterval(1e-6)
for _ in range(300):
    try:
        runnel.blocking.Client(timeout=-1)
    except runnel.Refused:
        print(end=".")
"""

GEVENT_OTHER_THREAD_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import gevent, runnel.blocking

for _ in range(10):
    gevent.get_hub().threadpool.apply(runnel.blocking.Client(timeout=60).close)
"""

GEVENT_CLOSE_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import gevent, gevent.hub, runnel.blocking

def destroy_slowly(hub, *args, destroy=gevent.hub.Hub.destroy):
    gevent.sleep(1)
    destroy(hub, *args)
    print("ended")

gevent.hub.Hub.destroy = destroy_slowly
with runnel.blocking.Client(timeout=60) as client:
    pass
print("closed")
client.close()
"""

GEVENT_OPEN_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import runnel.blocking

client = runnel.blocking.Client(timeout=60)
"""

GEVENT_EXIT_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import gc, os, socket, gevent, gevent.hub, runnel.blocking

def destroy_slowly(hub, *args, destroy=gevent.hub.Hub.destroy, **options):
    if hub in of_tokens:
        of_tokens.clear()
        gevent.sleep(1)
        print("ended")
    destroy(hub, *args, **options)

def token():
    of_tokens.add(gevent.get_hub())
    return ""

def look_up(*args, cooperative=socket.getaddrinfo, **options):
    lookups.extend(set(args) & {"localhost"})
    return cooperative(*args, **options)

of_tokens, lookups = set(), []
gevent.hub.Hub.destroy, socket.getaddrinfo = destroy_slowly, look_up
servers = os.environ["RUNNEL_SERVERS"].replace("127.0.0.1", "localhost")
with runnel.blocking.Client(servers, token=token, timeout=60) as client:
    print(len(lookups), "lookups by gevent")
del client
while of_tokens:
    gc.collect()
    gevent.sleep(0.01)
"""

GEVENT_TIMEOUT_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import sys, gevent, runnel.blocking

def note_shared_lock(frame, event, _):
    code = frame.f_code
    if event == "call" and (code.co_name.startswith("notify") or "run_callback_threadsafe" in code.co_names):
        print("the client's thread woke a greenlet in a way that races with timers")

def handle(loan):
    loan.commit(loan.next())
    pool.close()

with runnel.blocking.Client(timeout=60) as client:
    client._run(lambda: sys.setprofile(note_shared_lock))
    client.append("hasty", [str(number) for number in range(300)])
    taken = []
    with client.attach("hasty") as hold:
        for attempt in range(10**6):
            with gevent.Timeout(0.0001 * 2 ** (attempt % 12), False):
                taken.append(int(hold.next().text))
            if 299 in taken:
                break
    assert taken == list(range(300))
    client.send("hasty/job", "a")
    pool = client.join(prefix="hasty/")
    pool.run(handle)
    client._run(lambda: sys.setprofile(None))
"""

# The main thread has ended before the first job is sent.
OUTLIVING_SCRIPT = """
import sys, threading, runnel.blocking

def handle(loan):
    loan.commit(loan.next())
    print(loan.attempt, threading.Thread().daemon)
    done.set()

def produce():
    threading.main_thread().join()
    client.send(prefix + "job", "a")
    done.wait(30)
    if not is_daemon:
        pool.close()

prefix, is_daemon, done = f"outliving-{sys.argv[1]}/", sys.argv[1] == "daemon", threading.Event()
client = runnel.blocking.Client(timeout=60)
pool = client.join(prefix=prefix)
threading.Thread(target=pool.run, args=(handle,), daemon=is_daemon).start()
threading.Thread(target=produce).start()
"""

FORKING_SCRIPT = """
import os, runnel, runnel.blocking

client = runnel.blocking.Client(timeout=60)
client.send("forked", "before")
if not (child := os.fork()):
    try:
        client.send("forked", "child")
    except runnel.Refused as error:
        print(error.code.name, flush=True)
    client.close()
    with runnel.blocking.Client(timeout=60) as own:
        own.send("forked", "own")
    os._exit(0)
os.waitpid(child, 0)
client.send("forked", "after")
print(*[message.text for message in client.replay("forked")])
"""


@pytest.fixture
def shared(cluster: Cluster) -> Iterator[blocking.Client]:
    with blocking.Client(cluster.servers, timeout=PATIENCE) as client:
        yield client


@pytest.mark.parametrize("name", ["Admin", "Client", "Hold", "Lease", "Loan", "Pool"])
def test_a_blocking_class_has_every_public_member_of_the_asyncio_one(name: str) -> None:
    public = {member for member in dir(getattr(runnel, name)) if not member.startswith("_")}
    assert not public - set(dir(getattr(blocking, name))), "add these to blocking.py"


def test_threads_share_a_blocking_client_through_the_death_of_the_leader(
    fresh_runnel_cluster: LocalCluster,
) -> None:
    cluster, has_failed = fresh_runnel_cluster, threading.Event()

    def write(writer: int) -> int:
        sent = 0
        while not has_failed.is_set():
            client.send("shared", f"{writer} {sent}")
            sent += 1
        client.send("shared", f"{writer} {sent}")
        return sent + 1

    with (
        blocking.Client(cluster.servers, timeout=PATIENCE) as client,
        client.attach("shared") as hold,
        concurrent.futures.ThreadPoolExecutor() as threads,
    ):
        writers = [threads.submit(write, writer) for writer in range(4)]
        try:
            texts = [hold.next(PATIENCE).text for _ in range(20)]
            leader = client.inspect("shared").location.leader
            assert leader is not None
            cluster.kill(leader)
        finally:
            has_failed.set()
        counts = [writer.result() for writer in writers]
        client.close_channel("shared")
        texts += [message.text for message in hold]
        assert hold.finished is not None
        hold.commit(hold.finished)
        assert client.inspect("shared").groups["default"].unread == 0
    for writer, count in enumerate(counts):
        own = [text for text in texts if text.startswith(f"{writer} ")]
        assert own == [f"{writer} {number}" for number in range(count)]


def test_a_wait_that_times_out_loses_no_message(shared: blocking.Client) -> None:
    with shared.attach("quiet") as hold:
        with pytest.raises(TimeoutError):
            hold.next(timeout=0.01)
        shared.send("quiet", "late")
        assert hold.next(PATIENCE).text == "late"


def test_a_pool_runs_blocking_handlers_side_by_side_and_retries_one_that_raises(
    shared: blocking.Client,
) -> None:
    shared.admin.create_topic("blocking-pool", backoff=0.01)
    for user in "abc":
        shared.send(user, "job", topic="blocking-pool")
    pool = shared.join(topic="blocking-pool")
    all_running = threading.Barrier(3, action=pool.close)
    attempts: list[str] = []

    def handle(loan: blocking.Loan) -> None:
        for message in loan:
            attempts.append(loan.channel)
            if loan.channel == "a" and attempts.count("a") == 1:
                raise ValueError("the first attempt fails")
            loan.extend(PATIENCE)
            all_running.wait(PATIENCE)
            loan.commit(message)

    pool.run(handle)
    assert sorted(attempts) == ["a", "a", "b", "c"]
    assert not list(shared.channels(topic="blocking-pool", unread=True))


def test_closing_wakes_the_threads_that_wait_and_refuses_later_calls(cluster: Cluster) -> None:
    client = blocking.Client(cluster.servers, timeout=PATIENCE)
    hold = client.attach("closing")
    with concurrent.futures.ThreadPoolExecutor() as threads:
        waiting = threads.submit(hold.next)
        client.inspect("closing")
        client.close()
        error = waiting.exception(PATIENCE)
    assert isinstance(error, runnel.Error) and error.code == runnel.Code.CLOSED
    with pytest.raises(runnel.Refused, match="CLOSED"):
        client.send("closing", "late")
    hold.release()
    client.close()
    with pytest.raises(runnel.Refused, match="BAD_REQUEST"):
        blocking.Client([])


def test_a_forked_child_is_refused_and_can_make_its_own_client(cluster: Cluster) -> None:
    command = [sys.executable, "-c", FORKING_SCRIPT]
    printed = subprocess.check_output(command, env=cluster.environment(), text=True, timeout=PATIENCE)
    assert printed.splitlines() == ["CLIENT_COPIED", "before own after"]


async def test_another_thread_calls_the_asyncio_client(client: runnel.Client) -> None:
    # In debug mode, asyncio raises when any other thread touches the loop.
    asyncio.get_running_loop().set_debug(True)

    def work(hold: runnel.Hold) -> list[str]:
        sends: list[Any] = [client.send("from-a-thread", str(number)) for number in range(50)]
        positions = [send.result() for send in sends]
        texts = [blocking.wrap(hold).next(PATIENCE).text for _ in sends]
        hold.commit(positions[-1]).result()
        return texts

    async def work_in_another_loop() -> int:
        return (await client.inspect("from-a-thread")).groups["default"].unread

    async with client.attach("from-a-thread") as hold:
        assert await asyncio.to_thread(work, hold) == [str(number) for number in range(50)]
    assert await asyncio.to_thread(lambda: asyncio.run(work_in_another_loop())) == 0
    with pytest.raises(RuntimeError, match="own event loop"):
        blocking.wrap(client).inspect("from-a-thread")


async def test_a_thread_s_pipelined_sends_leave_no_hole_behind_a_refusal(client: runnel.Client) -> None:
    await client.admin.create_topic("thread-holes", max_message_bytes=100)

    def work() -> None:
        refused: Any = client.send("chat", "x" * 200, topic="thread-holes")
        concurrent.futures.wait([refused])
        with pytest.raises(runnel.Refused, match="EARLIER_SEND_REFUSED"):
            client.send("chat", "would follow a hole", topic="thread-holes").result()
        assert isinstance(refused.exception(), runnel.Refused)
        client.send("chat", "sent again", topic="thread-holes").result()

    await asyncio.to_thread(work)
    assert [message.text async for message in client.replay("chat", topic="thread-holes")] == ["sent again"]


class Interrupt(BaseException):
    """What a signal's handler raises."""


def interrupted(call: Callable[[], object]) -> None:
    """Interrupts a blocking call at the worst moment, when the client's loop has just finished it."""

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event in ("return", "exception") and frame.f_code is Errand.wait.__code__:
            raise Interrupt
        return trace

    sys.settrace(trace)
    try:
        with pytest.raises(Interrupt):
            call()
    finally:
        sys.settrace(None)


def test_an_interrupted_wait_loses_no_message_and_no_end(shared: blocking.Client) -> None:
    shared.append("interrupted", list("abc"), close=True)
    with shared.attach("interrupted") as hold:
        interrupted(hold.next)
        interrupted(lambda: hold.next_event(PATIENCE))
        assert hold.next(PATIENCE).text == "a"
        for messages, texts in [(iter(hold), "bc"), (shared.replay("interrupted"), "abc")]:
            for text in texts:
                interrupted(messages.__next__)
                assert next(messages).text == text
            interrupted(messages.__next__)
            assert not list(messages)


def test_an_interrupt_on_the_way_out_of_the_library_loses_no_message(shared: blocking.Client) -> None:
    def trace(frame: FrameType, event: str, result: object) -> Any:
        # Python 3.10 may run a signal's handler after each return. This picks the last one in the library.
        is_last = frame.f_back and frame.f_back.f_back and frame.f_back.f_back.f_code.co_filename == __file__
        if event == "return" and is_last and isinstance(result, runnel.Message):
            raise Interrupt
        return trace

    shared.append("way-out", list("abcd"))
    with shared.attach("way-out") as hold:
        takes: list[Callable[[], object]] = [hold.next, hold.next_event, iter(hold).__next__]
        for text, take in zip("abc", takes, strict=True):
            sys.settrace(trace)
            try:
                with pytest.raises(Interrupt):
                    take()
            finally:
                sys.settrace(None)
            assert hold.next(PATIENCE).text == text


def test_a_wait_that_is_interrupted_before_the_loop_has_begun_it_takes_nothing(
    shared: blocking.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(*_: object) -> None:
        raise Interrupt

    shared.append("unbegun", list("ab"))
    with shared.attach("unbegun") as hold:
        may_go_on = threading.Event()
        shared._inner._engine.loop.call_soon_threadsafe(may_go_on.wait)
        with monkeypatch.context() as patch, pytest.raises(Interrupt):
            patch.setattr(Errand, "wait", interrupt)
            hold.next()
        may_go_on.set()
        assert hold.next(PATIENCE).text == "a"


def test_a_message_that_an_interrupt_gave_back_waits_out_a_suspension(shared: blocking.Client) -> None:
    shared.append("given-back", list("ab"))
    with shared.attach("given-back") as hold:
        interrupted(hold.next)
        hold.suspend(math.inf)
        with pytest.raises(TimeoutError):
            hold.next(0.1)
        hold.resume()
        assert [hold.next(PATIENCE).text for _ in range(2)] == ["a", "b"]


def test_an_interrupted_wait_for_a_loan_gives_the_channel_back(shared: blocking.Client) -> None:
    shared.send("interrupted-loan", "job")
    with shared.join(prefix="interrupted-loan", concurrency=1) as pool:
        loans = iter(pool)
        interrupted(loans.__next__)
        assert next(loans).next(PATIENCE).text == "job"


async def test_a_cancelled_wait_does_not_end_a_tail(client: runnel.Client) -> None:
    await client.send("cancelled-tail", "a")
    messages = client.tail("cancelled-tail")
    assert (await anext(messages)).text == "a"
    with pytest.raises(asyncio.TimeoutError):
        await asyncio.wait_for(anext(messages), 0.05)
    await client.append("cancelled-tail", "b", close=True)
    assert [message.text async for message in messages] == ["b"]


@pytest.mark.parametrize(
    "kind", [StopIteration, SystemExit, asyncio.CancelledError, concurrent.futures.CancelledError, Interrupt]
)
def test_whatever_a_handler_raises_counts_as_an_attempt(cluster: Cluster, kind: type[BaseException]) -> None:
    channel, attempts = f"raises-{kind.__module__}.{kind.__name__}", []

    def handle(loan: blocking.Loan) -> None:
        attempts.append(loan.attempt)
        if len(attempts) == 1:
            raise kind
        pool.close()

    with blocking.Client(cluster.servers, timeout=PATIENCE) as client:
        client.send(channel, "job")
        pool = client.join(prefix=channel)
        worker = threading.Thread(target=pool.run, args=(handle,), daemon=True)
        worker.start()
        worker.join(PATIENCE)
    assert attempts == [1, 2]


async def test_a_handler_that_is_cancelled_with_its_pool_counts_no_attempt(client: runnel.Client) -> None:
    await client.send("cancelled-pool", "job")
    handlers: asyncio.Queue[Any] = asyncio.Queue()

    async def handle(_: runnel.Loan) -> None:
        handlers.put_nowait(asyncio.current_task())
        await asyncio.Event().wait()

    running = asyncio.create_task(client.join(prefix="cancelled-pool").run(handle))
    (await handlers.get()).cancel()
    running.cancel()
    await asyncio.wait([running])
    assert (await client.inspect("cancelled-pool")).groups["default"].paused.attempts == 0


def test_the_blocking_client_works_under_gevent(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "lent\n"), ran.stderr


def test_a_closed_client_leaves_no_thread_in_a_greenlet(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_CLOSE_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "ended\nclosed\n"), ran.stderr


def test_an_exit_under_gevent_waits_for_the_hubs_of_tokens_and_makes_none_for_lookups(
    cluster: Cluster,
) -> None:
    command = [sys.executable, "-c", GEVENT_EXIT_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "0 lookups by gevent\nended\n"), ran.stderr


def test_an_exit_under_gevent_with_an_open_client_prints_nothing(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_OPEN_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stderr) == (0, "")


def test_another_real_thread_can_close_a_client_under_gevent(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_OTHER_THREAD_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert ran.returncode == 0, ran.stderr


def test_a_commit_does_not_pass_over_what_a_forgotten_thread_has_taken(shared: blocking.Client) -> None:
    shared.append("forgotten", ["1", "2", "3"])
    with shared.attach("forgotten") as hold:
        thread = threading.Thread(target=hold.next)
        thread.start()
        thread.join()
        with pytest.raises(runnel.Refused, match="pass over"):
            hold.commit(hold.next())
        hold.suspend(0)
        assert [hold.next().text, hold.next().text] == ["1", "2"]
        hold.commit(hold.next())


def test_a_commit_does_not_pass_over_what_an_earlier_job_of_its_thread_has_taken(
    shared: blocking.Client,
) -> None:
    shared.append("pooled", ["1", "2", "3", "4"])
    with shared.attach("pooled") as hold, concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: [hold.next(), hold.commit(hold.next())]).result()
        executor.submit(hold.next)
        last = executor.submit(hold.next).result()
        with pytest.raises(runnel.Refused, match="pass over"):
            executor.submit(hold.commit, last).result()


def test_a_commit_does_not_pass_over_what_an_ended_thread_of_its_number_has_taken(
    shared: blocking.Client,
) -> None:
    shared.append("reused", ["1", "2"])
    outcomes: list[object] = []

    def commit_the_next() -> None:
        try:
            outcomes.append(hold.commit(hold.next()))
        except runnel.Refused:
            outcomes.append("refused")

    with shared.attach("reused") as hold:
        for work in (hold.next, commit_the_next):
            thread = threading.Thread(target=work)
            thread.start()
            thread.join()
            # The system gives a number out again only once its thread has gone.
            time.sleep(0.05)
    assert outcomes == ["refused"]


def test_a_bad_argument_always_raises_under_gevent() -> None:
    command = [sys.executable, "-c", GEVENT_REFUSAL_SCRIPT]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, 300 * "."), ran.stderr


def test_a_client_whose_loop_cannot_start_raises(monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(main: Any) -> None:
        main.close()
        raise OSError("too many open files")

    monkeypatch.setattr(asyncio, "run", refuse)
    with pytest.raises(OSError, match="too many open files"):
        blocking.Client()


def test_greenlets_share_no_lock_with_the_client_s_thread_and_survive_timeouts(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_TIMEOUT_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout[:100]) == (0, ""), ran.stderr


@pytest.mark.parametrize("thread", ["ordinary", "daemon"])
def test_a_pool_outlives_the_main_thread_and_lets_the_process_end(cluster: Cluster, thread: str) -> None:
    command = [sys.executable, "-c", OUTLIVING_SCRIPT, thread]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "1 True\n"), ran.stderr


def test_a_thread_that_cannot_start_costs_a_job_no_attempt(
    shared: blocking.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(_: threading.Thread) -> None:
        pool._inner.close()
        raise RuntimeError("can't start new thread")

    shared.send("threadless/job", "a")
    with shared.join(prefix="threadless/") as pool, monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse)
        with pytest.raises(RuntimeError, match="can't start"):
            pool.run(print)
    assert shared.inspect("threadless/job").groups["default"].paused.attempts == 0
