# The tutorial, the API references and the benchmark of turns

## The problem

A chat with reload, stop and two devices had taken a new user 17,000 words of reading. Turns made the code short, but the README still began with holds and
commits, and with a build from source. The test of the documents also gave each Python block its imports and a running event loop, so blocks passed that failed when pasted.

## Snippets

Making every block of the Python guide a whole program would have added five lines to each of twelve. That guide now says to paste its blocks into `python -m asyncio`,
and the test checks them by a prompt's rules, which found one block that lacked a blank line. On every other page, a Python block gets nothing from the test.

The tutorial's test takes the files and commands from the page. It changes one line, the stand-in model's sleep, into a wait for a file. The first version raced each fault
against an answer of ten seconds, which a slow machine could lose.

The tutorial first gave up on a message after two deaths. That would also fail an innocent turn that had shared both servers, since the broker isolates loans only from then on. It waits for three.

## API references

| Option | For | Against |
|---|---|---|
| Markdown that is generated and committed | It can be read without a build. | Every change to a signature needs a regeneration and a check for staleness. |
| HTML from pdoc, TypeDoc and rustdoc, on demand | These are each language's usual tools, and nothing can go stale. | A reader must run a command until the pages are hosted. |

We chose the second, and did not build the first.

## The benchmark

It is in Python and not a scenario of `runnel bench`, because turns exist only in the Python and TypeScript clients. The price is that the generator can be the limit, so the report shows its lag.

The first version allowed each server as many turns as the whole load has. Once one of three servers was killed and another frozen, the last one ran out of room, and some takeovers waited until the
frozen server woke. We first suspected that the pool kept offering those turns to the frozen member. With more room the delay went away. So an application needs spare `concurrency` for a takeover to meet its target.
