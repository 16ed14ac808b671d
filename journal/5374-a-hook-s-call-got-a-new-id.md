# 5374. A call that a Pydantic AI hook had made got a new id after a kill

**Found by** an independent test. A hook gave the first response itself, with a call. After a kill the call was made again with another key, though its result was stored.

**Cause.** Only the model's responses are stored. The hook ran again, and its call got a new random id.

**Fix.** The id of each call that is in no response of the model is a step, named for its tool and arguments. The hook still runs in every attempt, and may have changed the run's state.

**Tests.** The programs `a_hook_that_skips_the_model` and `a_hook_that_answers_for_the_model`.
