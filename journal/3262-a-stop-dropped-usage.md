# A stop dropped a handler's usage

**Found by** an independent test of the libraries and adapters.

**How it showed.** A handler added its tokens in a `finally`, and a stopped turn had no usage.

**Cause.** An attempt took no note once its ending was known, and wrote its `end` before it waited for the handler.

**Fix.** It waits first, and takes usage until then.

**Cost.** A handler that is slow to clean up delays its turn's `stopped` or `waiting` by up to the second that the next turn waited already. Usage that comes later than that is still dropped, like that of a server which has lost its turn.

**Test.** `test_a_stopped_handler_adds_its_usage_while_it_cleans_up`.
