# 3731. Replies and subscriptions that cannot know

[3690](3690-three-guesses-replaced.md) left these two wrong answers without a test. Each now has one that failed before the fix. Nothing was timed.

## A reply without a mark

[3675](3675-the-last-click-outlasts-its-tab.md) sent such a reply as before, since to refuse it would leave a browser without `localStorage` no way to reply. That was a false choice: only a reply that *waits* can be overruled.

| Option | Verdict |
|---|---|
| Put the mark in a cookie or IndexedDB. | The setting that blocks `localStorage` blocks those too. |
| Keep the reply while the tab has listened without a break. | It must notice every break: a reload, the back-forward cache, a freeze, and timers that run before queued news. |
| **Try it once, at its click.** | Chosen. Nothing is kept, so nothing can be stale. |

If the page is not connected, the reply is `failed`. If its attempt gets no clear answer, it is `unknown`, and the same button works again. The cost is one more click after an outage, in those browsers only.

## An A2A subscription

The broker did refuse the undone version, with `NOT_HELD`. The adapter took that for a deletion, and a deletion for a normal end. It now passes the refusal on.
A task that is younger than the backup is simply absent, which nothing tells from a deletion. So both raise `TaskNotFoundError`, and a subscription ends quietly only with its task.
