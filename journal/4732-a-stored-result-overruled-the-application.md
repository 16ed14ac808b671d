# 4732. A stored result overruled transforms and `prepareStep`

**Found by** an independent test. A card's number that a transform had masked reached the page and the model whole. A result that `prepareStep` had cut came back in the next step. The SDK's hooks also got JSON in place of a tool's dates, and a `NaN` or a large `Buffer` behind `toModelOutput` failed the turn after its effect.

**Cause.** The outcome was stored inside `execute`, and was put into every prompt and part afterwards.

**Fix.** [4731](4731-an-effect-apart-from-its-outcome.md) has the design. An outcome takes a result's place once. An answer that `output` rejects fails its turn, and is in no later prompt.

**Cost.** With a transform each call has a second step, and an approved one a third.

**Tests.** The programs with transforms and `prepareStep` of `ai-sdk-parity.test.ts`, and the cases `a-masked-result-reaches-readers-and-the-model-whole` and `a-result-that-prepare-step-has-cut-returns`.
