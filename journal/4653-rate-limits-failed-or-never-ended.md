# Some 429s failed their turns, and others postponed them for ever

**Found by** an independent test. A 429 in a guardrail, an inner agent, a `FallbackModel`, Gemini's client or Bedrock's failed the turn. A request that never fits the limit was postponed without end. `Postpone` from a tool did nothing.

**Cause.** The status was read only from the outermost error of the outermost model, and nothing counted postponements.

**Fix.** One function reads the status among an error's causes, for whatever a run raises. It fails the turn for a 429 that waiting can't cure, and after 20 postponements without a step between them. Each postponement is a step, since `attempt` also counts waits and a handler's own postponements.

**Cost.** A turn fails in an outage of over about 16 minutes that names no `Retry-After`.

**Test.** `test_rate_limits.py`, and `test_a_provider_s_own_429_postpones_the_turn`.
