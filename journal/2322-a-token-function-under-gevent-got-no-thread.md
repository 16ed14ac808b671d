# A token function under gevent got no thread

**Found by** an independent test of the fix in [2313](2313-a-slow-token-function-froze-a-client.md), as `a-token-function-under-gevent-gets-no-thread`. That fix caused most of it.

**How it showed.** Under gevent with uvloop or an unpatched `select`, a function that waited at all never gave its token. One that blocked in C still froze the client.

**Cause.** gevent makes a `threading.Thread` a greenlet on the client's own thread.

**Fix.** The function gets a real thread. The lookup of a name still starts its thread in the old way, which has not been tried under those settings.

**Test.** `test_a_plain_function_has_a_real_thread_under_gevent`.
