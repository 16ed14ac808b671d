"""The asyncio client of Runnel. Start with `Client`."""

from ._admin import Admin
from ._client import Client
from ._errors import Error, HoldLost, Refused, Unknown
from ._hold import Attaching, Hold
from ._node import node_status, salvage, vouch
from ._pool import Loan, Pool
from ._values import ChannelInfo, GroupInfo, Held, Location, Message, Page, Paused, Position
from .wire.cluster_pb2 import Cluster, Salvage, Topic
from .wire.codes import Code
from .wire.runnel_pb2 import NodeStatus

__all__ = [
    "Admin",
    "Attaching",
    "ChannelInfo",
    "Client",
    "Cluster",
    "Code",
    "Error",
    "GroupInfo",
    "Held",
    "Hold",
    "HoldLost",
    "Loan",
    "Location",
    "Message",
    "NodeStatus",
    "Page",
    "Paused",
    "Pool",
    "Position",
    "Refused",
    "Salvage",
    "Topic",
    "Unknown",
    "node_status",
    "salvage",
    "vouch",
]
