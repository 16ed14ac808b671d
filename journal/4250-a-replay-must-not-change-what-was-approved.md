# A replay must not change what was approved, nor repeat or lose what was done

## The problem

An application that was built from the manual alone found three ways in which a second attempt differed from the first.

| Adapter | What happened |
|---|---|
| AI SDK | The SDK parses a stored call anew in each attempt. With `repairToolCall`, a person approved an amount of 5 and the tool got 500. With a deploy that changed a schema's default, the person approved JPY and the tool got USD. |
| AI SDK | `smoothStream` also slows the playback of stored responses. A stop half a second after an approval left three words as the answer, so a tool that had run was in no later prompt. |
| AG-UI | A 429 after an approved tool postponed the turn, and the run began again. One approval and two postponements made three refunds. |

## Options

| For | Option | Outcome |
|---|---|---|
| The input | Put a hash of it in the wait's name | A default that is random would ask for ever. Not built. |
| | Run the stored input | It has been through JSON and an older schema, so the new tool may not take it. Not built. |
| | **Store what was asked, and deny a call that differs** | Chosen. A repair is a step too, so that it alone denies nothing. |
| The playback | **Hold the parts until the last stored response has been played** | Chosen. Until the first part, readers keep the last attempt's answer. |
| The 429 | Store the run so far, and start another with its results as messages | AG-UI does not promise that an agent goes on from there, so it may still repeat its tools. Not built. |
| | **Postpone only a run that cannot have run a tool** | Chosen. The others fail, as in earlier releases, which is a known issue. |

## Wrong guesses

I expected a schema's `transform` to be applied twice after an approval, and half of a surrogate pair to fail a step. Neither happens.
