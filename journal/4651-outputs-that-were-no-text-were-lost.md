# A tool's final output and a generated image never reached readers

**Found by** an independent test. With `stop_on_first_tool` a turn completed without text, and a hosted tool's picture left no part.

**Cause.** The adapter knew only a model's text and its calls of functions.

**Fix.** The final output becomes text, a hosted call a call with its result, and an image a `media` part. Pydantic AI's output functions and files, and images in LangGraph's messages, do likewise.

**Cost.** An image of over about 1 MiB fails its turn with `too_large`.

**Test.** `an_answer_of_a_tool` in `test_parity_openai_agents.py`, `test_hosted_calls_and_reasoning_reach_readers_and_later_turns`, `test_a_generated_image_reaches_readers`.
