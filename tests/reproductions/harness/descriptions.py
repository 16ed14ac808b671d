"""Which shard owns a channel, and which nodes have a shard, by the rules of docs/reference/protocol.md."""
import zlib
from bisect import bisect_right

from runnel.wire.cluster_pb2 import Cluster


class Description:
    """One version of the cluster's description, arranged for looking things up."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.nodes = {shard.id: [*shard.nodes, *shard.leaving] for shard in cluster.shards}
        self.data_shards = [shard.id for shard in cluster.shards[1:]]
        self._first_hashes = [shard.first_hash for shard in cluster.shards[1:]]

    def shard_of(self, topic: bytes, channel: bytes) -> int:
        name_hash = zlib.crc32((topic or b"default") + b"\0" + channel) * 0x9E3779B1 & 0xFFFFFFFF
        return self.data_shards[bisect_right(self._first_hashes, name_hash) - 1]
