# 5373. Later prompts had an empty object for a call's list or string

**Found by** an independent test of the AI SDK's adapter.

**Cause.** History took every input that is no object for arguments that were no JSON, which models refuse.

**Fix.** Such a call's part says that it was valid. Older parts lack that, and read as before.

**Test.** "later prompts have a call's input that is a list or a string, unless it was invalid".
