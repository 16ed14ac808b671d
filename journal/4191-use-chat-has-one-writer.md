# `useChat`'s messages come from the stored turns, and not from chunks

## The problem

The plan was `useChat({ transport })`. Reading `@ai-sdk/react` 4.0.226 showed what a transport cannot do by itself:

- It is given no way to load the history, or to add the message that another tab has sent.
- `useChat` calls `stop()` when its component goes. So a transport gets the same abort for the stop button as for a click on a link.
- `stop()` reaches no transport while an approval is open, since no request is.
- Chunks take text back only as far as the last step's start. A replay would also call `onToolCall` again, for tools that have run.

## Options

| Option | Verdict |
|---|---|
| A bare transport | It either stops answers at each navigation, or never. Not built. |
| A transport with real chunks, and a second writer for history and other tabs | Two writers of one list, and a translation of differences into chunks. Not built. |
| **A `Chat` whose messages are a function of the `Conversation`** | Chosen. The transport's streams carry only an answer's end, so the SDK still keeps `status`, `onFinish` and `onError`. |

The transport is not exported, since it is wrong without its `Chat`. The price is that `onData` and the schemas of data parts, which act on chunks, are not offered.

The seeded test found one hang. A message that was sent during an answer is queued, and if that answer then asked for approval, the page stayed `submitted`, which disables most pages' buttons.
A branch with a waiting turn is now `ready`. A waiting turn that an edit has crossed, and so hidden, is stopped.

## Next.js

`next build` imports every route, and `next start` imports none until its first request. So `serve` is called from `instrumentation.ts`, and `routes` connects at its first request.

At SIGTERM, Next.js closes its listener, waits for open requests and exits. `NEXT_MANUAL_SIG_HANDLE` turns that off, but whoever forgets it loses the drain in silence.
`serve` takes the signal's listeners instead, and calls them after the drain. It then ends the streams of events, and answers 503 with `Connection: close`, or else a page would reconnect through its old connection and keep the server alive.
