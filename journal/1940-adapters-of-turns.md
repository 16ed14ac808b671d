# Adapters of turns

## The problem

In a trial of `4c8de10f`, tool calls and an approval with the OpenAI Agents SDK took 30 lines and a second topic, and a deploy refunded an order twice.
AG-UI's events took 141 bytes a token, and failed the turn at token 7,097. [Steps, waits and parts](1762-steps-waits-and-tokens.md) made both possible, but left each user to wire them into a framework.

## The OpenAI Agents SDK

| Option | Verdict |
|---|---|
| Store the SDK's `RunState` at each approval | Not built. A crash after an approved tool would go back to that state and run the tool again. The state also has a schema of its own, which a turn that waits for days would carry across upgrades. |
| The SDK's `Session` | Not built. It stores history, which turns have already. |
| **Each response of the model and each tool is a step, and every attempt replays them** | Chosen. It stores nothing of the SDK's, and one mechanism covers approvals, deploys and crashes. |

A response's last event is held back until its step is stored. So a tool runs, and a person is asked, only for a call that every later attempt will see.
Models and tools are copies with one method replaced. A wrapper class would have failed the SDK's checks for its own model classes.

Replay has three traps, and each is closed in `_Steps._tool`:

- A policy that changes during a wait would run a rejected call. A stored reply now overrules the policy.
- The SDK asks a person if a default argument would change what a policy has seen, but only if it recognises its own invoker. The first draft lost that silently. The adapter now calls the SDK's check on the original tool.
  That function is not exported, so the extra allows one minor version.
- The SDK applies a timeout outside the tool, which would cancel the step and run it again in each attempt. It now applies inside.

An approval inside an agent that is used as a tool fails the turn. The inner model's calls are not steps, so a later attempt could run other arguments than the approved ones.

## AG-UI

It is a protocol, so it has two ends, and each got an adapter. Both use the same four types of part as the first adapter, so an AG-UI page can front any handler.

AG-UI cannot take text back, but a takeover must. `respond` sends `MESSAGES_SNAPSHOT` and then the answer again. AG-UI's client keeps reasoning that a snapshot leaves out, so the snapshot lists it as empty.

An AG-UI agent runs its own tools, so they cannot be made steps from outside. Only a run that ends in an interrupt is stored.

## What it costs

For an answer of 20,000 tokens, one process with the SDK and the stand-in took 95 and 70 µs of CPU for a token without Runnel, and 73 and 83 µs with the adapter and a watcher. On that busy machine the difference is noise.
