# 4737. The AI SDK's history lacked reasoning

**Found by** an independent test. A model that wants the reasoning of its earlier calls refused every later turn.

**Cause.** The history was made of text, files and calls alone.

**Fix.** It has the reasoning too. A response with signatures or a provider's own calls is stored once more, as the SDK's content after the transforms. That takes the parts' place only if it says the same, since a handler may have redacted them. The stored response could not serve, as it is from before the transforms, and metadata in the parts would have shown readers a provider's sources. A model that refuses such a history, as after a change of provider, is asked again without.

**Cost.** One more step for such a response, and longer prompts. A response that was stopped before the next began keeps its reasoning, but not its signatures.

**Tests.** The programs with reasoning and signatures, "a signed answer yields to what its handler has changed", and the case `a-thinking-model-s-call-fails-every-later-turn`.
