# A newcomer's chat

## The problem

Turns are meant to give a whole chat for about twenty lines of server code, but only their authors had used them. A developer who had not read the source,
the tests or the examples built a chat from the README, the pages that it links and the two wheels, in an empty folder and a fresh virtual environment.

## The server

It worked the first time that it ran against a cluster. It has 17 lines that are not blank, and 8 of them touch Runnel: two imports, five lines of the handler, and `include_router`.
Reload, stop, a second device and the poison message needed no line at all.

```python
from fastapi import FastAPI
from fastapi.responses import FileResponse
from runnel.turns import Postpone, Turn
from runnel.turns.fastapi import router

import model

async def answer(turn: Turn):
    prefix = "" if turn.content.startswith("fresh") else turn.resume()
    try:
        async for word in model.stream(turn.content, prefix, turn.attempt, len(turn.history)):
            yield word
    except model.RateLimited as limit:
        raise Postpone(limit.retry_after)

app = FastAPI()
app.include_router(router(answer), prefix="/chat")

@app.get("/")
def page():
    return FileResponse("index.html")
```

The fake model yields a known sequence of numbered words, ten a second, with accents, emoji and newlines. A message can make it refuse in the middle of an answer, or
kill its own process. Most answers continue after a takeover. A `fresh` one starts again and puts its attempt's number in every word, so mixed attempts would show.

## The trial

The trial ran three brokers (a debug build) and six uvicorn processes on one 32-core machine, which other work kept at a load of 6 to 60. A round-robin proxy without health checks stood in front.
Each conversation was open in two contexts of Chromium 156. Every render was checked, across reloads: its text had to be a prefix of the right answer, a continued answer could not shrink,
and a finished turn could not change. Both devices had to agree at the end. A model that was made to repeat one word after a takeover failed that check.
The scripts were not kept, and the times are single observations, not benchmarks.

| Case | Commit | Result |
|---|---|---|
| Reload, stop from the other device, a queued message | `4b345a7` | The text was right. The stop showed in 0.05 s. |
| A postponement of 3 s in mid-answer | `4b345a7` | The answer continued on time, and another conversation was answered meanwhile. |
| The answering server gets SIGKILL, SIGSTOP or SIGTERM | `4b345a7` | Another took over in 0.6 s, 3.5 s and 1.2 s. The last includes uvicorn's grace of 1 s. |
| Two of three brokers are down for 16 s | `4b345a7` | The answer, and a message sent meanwhile, completed 2.3 s after the restart. |
| Random faults for 90 s, in six conversations | `4b345a7`, `88f23b0` | All 251 turns and 12,909 renders of the two runs were right, through 27 kills and 28 freezes of servers, 5 kills and 5 freezes of brokers, 77 reloads and 59 stops. |
| A poison message beside six answers of 15 s, with no server restarted | both | It killed four of six servers and was parked. The six answers were right. After `skip`, both devices showed `failed`, and the queued message was answered. |

No run showed a wrong, missing or doubled word. Five of the 59 stops came too late for their answers of 3 s. The likely cause is a frozen server:
in a separate test, a stop that the proxy gave to one took effect after 5.1 s.

## What is wrong in the system

These are now in the guide to turns. None of them is fixed here.

- **A pool does not spread a light load.** Thirty simultaneous turns ran 23, 6 and 1 to a server while three servers were idle, in both of two runs. Of 300 turns, each server ran 30 to 64.
  Thirty names fall on about 24 of 61 shards, so it looks as if every shard lends to the members in the same order. That is an inference from outside.
- **So a poison message meets most of the other turns.** In both runs, four of the six innocent turns lost two servers with it, and were isolated.
- **An isolated turn can wait for a whole answer.** In the first run, one innocent answer stood still for 17 s, because each server already had an isolated turn. The poison message waited too,
  so its parking took 20 s and 25 s. A real model's answers can take minutes.

Two smaller gaps remain. `runnel channel list` shows that a channel is parked only with `--json`, and `router` takes neither `max_attempts` nor `idle`.

## What was confusing in the documents

| What happened | What the documents now say |
|---|---|
| The guide said to run `runnel channel skip`, but not that it needs a position and `--topic turns`. Without the topic, `inspect` said that the channel did not exist, and `skip` answered `NOTHING_UNREAD`. | [A poison message](../docs/build/turns.md#a-poison-message) gives the operator's commands. |
| "Tried on four servers" did not make it plain that a fleet of four would die unless something restarts it. | That section says so, and how to lower the number to three. |
| In one browser, the sixth tab's message was never answered and the seventh tab did not load. | Browsers open six HTTP/1.1 connections to a host, so serve HTTP/2. That remedy was not tried. |
| It was not said what a postponement does with the text so far, or whether `resume()` may be called in a first attempt. | Both are described. |
| The server exited when it could reach no node at its start, and an orderly shutdown with a reader logged a long traceback. | Both are mentioned beside the uvicorn command. |
| Only the script's own header said that `scripts/package` can pack an existing build. | The page on installing says so. |
