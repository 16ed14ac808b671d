"""The asyncio client of Runnel. Start with `Client`."""

from ._admin import Admin
from ._appended import Appended, Verdict
from ._client import Client
from ._errors import ConditionFailed, EndOfChannel, Error, HoldLost, Refused, Unknown
from ._hold import Attaching, Hold
from ._lease import Lease
from ._node import node_status, salvage, vouch
from ._pool import Loan, Pool
from ._streams import Followed, Producer
from ._values import (
    ANY_GENERATION,
    ChannelInfo,
    Finished,
    Form,
    GroupInfo,
    Held,
    Location,
    Message,
    Page,
    Paused,
    Position,
    Stats,
)
from ._writer import Writer
from .wire.cluster_pb2 import Cluster, Salvage, Topic
from .wire.codes import Code
from .wire.runnel_pb2 import NodeStatus

__all__ = [
    "ANY_GENERATION",
    "Admin",
    "Appended",
    "Attaching",
    "ChannelInfo",
    "Client",
    "Cluster",
    "Code",
    "ConditionFailed",
    "EndOfChannel",
    "Error",
    "Finished",
    "Followed",
    "Form",
    "GroupInfo",
    "Held",
    "Hold",
    "HoldLost",
    "Lease",
    "Loan",
    "Location",
    "Message",
    "NodeStatus",
    "Page",
    "Paused",
    "Pool",
    "Position",
    "Producer",
    "Refused",
    "Salvage",
    "Stats",
    "Topic",
    "Unknown",
    "Verdict",
    "Writer",
    "node_status",
    "salvage",
    "vouch",
]
