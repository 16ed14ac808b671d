"""One TypeScript task sends batches of three, and another awaits each batch in order, gives it up at its first refusal, and drops it. One message is too large.

docs/reference/semantics.md: a channel is freed "by awaiting any of those sends", and "once all of their promises have been dropped ... a second or more".
CONTROL=1 awaits each batch with `Promise.all`.
"""

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge

got = next_report(
    start_script("a_producer_stays_refused_after_its_batch_is_dropped.mjs", Cluster(3, shards=3).servers)
)
judge(
    got["refused"] < 40,
    "{stored} batches were stored and {refused} refused, the last one after {lastRefusal} ms.".format(**got),
)
