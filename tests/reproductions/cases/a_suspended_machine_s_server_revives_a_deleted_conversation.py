"""A server's machine is suspended with a message in its socket. The message is repeated elsewhere, and its conversation is deleted.

The promises (T2, T25): a repeated message is stored once, and a deletion removes the conversation. The machine's monotonic clock stands
still meanwhile, as docs/internals/time.md says that it may, and its wall clock is right afterwards. With CONTROL=1 both go on.
"""

import asyncio
import http.client
import json
import os
import pathlib
import signal
import socket
import subprocess
import time

from cluster import BIN, Cluster, Knob, sh
from turn_servers import until
from verdict import SCRATCH, judge, require

import runnel
from runnel.turns import Turns

PORT = 22501
# It takes the milliseconds in the file LOST off the monotonic clock.
CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *lost;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = real(clock, time);
  if (clock == CLOCK_MONOTONIC) {
    long ns = time->tv_sec * 1000000000L + time->tv_nsec - *lost * 1000000L;
    *time = (struct timespec){ns / 1000000000L, ns % 1000000000L};
  }
  return result;
}
"""


def listens():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


async def main():
    servers, lost = Cluster(3, shards=3).servers, Knob()
    turns = await Turns.open(await runnel.Client(servers))
    pathlib.Path(SCRATCH, "clock.c").write_text(CLOCK)
    sh(f"cc -shared -fPIC -o {SCRATCH}/clock.so {SCRATCH}/clock.c -ldl")
    options = f"--handler http://127.0.0.1:{PORT + 1}/ --authorize everybody --listen 127.0.0.1:{PORT}"
    env = os.environ | {"LD_PRELOAD": f"{SCRATCH}/clock.so", "LOST": lost.file.name}
    server = subprocess.Popen([BIN, "turns", "serve", "--servers", servers, *options.split()], env=env)
    require(await until(listens, 60), "The server did not start.")
    server.send_signal(signal.SIGSTOP)
    await asyncio.sleep(1)
    suspended_at, late = time.monotonic(), http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    body = json.dumps({"id": "first", "content": "A secret"})
    late.request("POST", "/chat/chat/messages", body, {"Content-Type": "application/json"})
    await asyncio.sleep(5)
    await turns.send("chat", "A secret", id="first")
    await turns.delete("chat")
    await asyncio.sleep(2)
    if not os.environ.get("CONTROL"):
        lost.set(1_000 * (time.monotonic() - suspended_at))
    server.send_signal(signal.SIGCONT)
    status = (await asyncio.to_thread(late.getresponse)).status
    left = [turn["content"] for turn in await turns.read("chat")]
    judge(not left, f"The late message got {status}, and the deleted conversation has {left}.")


asyncio.run(main())
