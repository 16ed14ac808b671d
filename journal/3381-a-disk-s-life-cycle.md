# A disk's life cycle

## Problem

`node/lib.rs` decided whether a node keeps, sets aside or deletes its data. It did so among sockets and threads, with ten flags in `Process` and eleven more in `Membership`.
The simulator does not link that crate. It had a rule of its own in 25 lines, which always set a bad disk aside at once, so only real processes tested the real decisions.

## Options

| Option | Verdict |
|---|---|
| A trait for the questions, with the blocking code moved as it is | The smallest change. But the states stay hidden in the stack, and no test can go on twice from one point. |
| One enum of events and one of actions | Any event fits any state, so most pairs need an arm that can't happen. |
| **Named states, steps as values, and one method for each kind of answer** | Chosen. The machine is `Clone`, so a test can try every answer at every step. |

## What it is

`engine/life_cycle` has the machine, the record of one broker's run, and the count of other copies. `node/process.rs` and `sim/world/life_cycle.rs` carry its steps out.
Its five rules are written at its top, and one test walks every path against them.

In the existing families the simulator answers every question for copies with "enough", which keeps their stories. The traces of 400 seeds were equal before and after the move.
The new family from 14,000,000 on answers with what running nodes within reach really have, so a damaged node there keeps its last copies.

At first the simulator started a new process after each broker, as it always had. Two of 200 new seeds then waited for a witness that was down, because the proof of the last broker's mark was lost.
That was the simulator's fault, since a real process keeps it. One life cycle now lasts as long as its process, in every family.

## What is still outside

- A simulated broker meets its damage again where a real one avoids that work, and the simulator never takes the steps for a removed, replaced or superseded node. The walk and the tests of processes cover those.
- The refusals at the start, of a folder that is marked as removed, superseded or replaced, stay in `node/lib.rs`. So does, in `node/engine.rs`, the moment at which data that was set aside is discarded.
