# 1370. The routes of turns require a check, and each router has its own `Turns`

**The problem.** The routes let anybody read, write and stop any conversation, and only a bold sentence in the guide said so. And with routers for two topics,
`request.state.turns` was the first one's everywhere, so a message for `billing` was stored in `support` (`a-second-router-gets-the-first-s-turns`).

These options were reasoned about, and not measured.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| How to have no check | `authorize="everybody"` | `None` is also what a missing setting gives. |
| What the check is in FastAPI | A function of the request and the name, as in TypeScript | A dependency could use `Depends`, but FastAPI would read a misnamed parameter from the query string, which the caller controls. |
| Which answers let a request in | Only true | A check that returns a `Response` with status 403 is truthy. |
| `request.state.turns` in a router's requests | A route class sets it | A dependency of the router runs after those of `include_router`, which are the ones that use it. |
| The same in the application's own routes | A proxy that raises once routers of different topics run | Removing it would break every application with one router. |

**A wrong guess.** The second router's lifespan cannot take the first one's state back. FastAPI copies each lifespan's state as it starts, and the earliest wins.
That is why the proxy exists. It is not an instance of `Turns`.

**Content.** The TypeScript routes rounded 7340032991827364513, stored `1e999` as null, and replaced bytes that are not UTF-8. They now answer 400, as [entry 178](178-clients-refuse-what-they-would-change.md) decided for other input.
Keeping the digits would not help, since the handler and the page parse them again. The rule is that an integer must print as it was sent. "At most 2^53" would refuse
`2 ** 60` from a page, which works. Fractions are not checked, because C prints 0.1 as 0.10000000000000001, and Python rounds those too.
