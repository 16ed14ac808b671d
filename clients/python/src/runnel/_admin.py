"""The calls that go to the control group: topics, members and the cluster's description."""

from __future__ import annotations

import asyncio
import copy
from collections.abc import Sequence

from ._calls import DONE, Call, Reply
from ._engine import Engine
from ._errors import Refused
from ._limits import MAX_MESSAGE_BYTES, Duration, label, millis
from .wire import cluster_pb2
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster, Topic, TopicChange
from .wire.codes import Code


class Admin:
    """An operator's calls, as `client.admin`. `math.inf` means never."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    def create_topic(
        self,
        name: str,
        *,
        groups: Sequence[str] = (),
        idle: Duration | None = None,
        history: Duration | None = None,
        max_attempts: int | None = None,
        backoff: Duration | None = None,
        max_backoff: Duration | None = None,
        max_message_bytes: int | None = None,
        max_unread_messages: int | None = None,
        max_unread_bytes: int | None = None,
        max_channels: int | None = None,
        max_topic_unread_bytes: int | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[None]:
        """The settings that are absent take their defaults. Without groups it gets the group `default`."""
        change = TopicChange(
            name=name,
            add_groups=_names(groups),
            idle=_millis(idle),
            history=_millis(history),
            max_attempts=max_attempts,
            backoff=_millis(backoff),
            max_backoff=_millis(max_backoff),
            max_message_bytes=max_message_bytes,
            max_unread_messages=max_unread_messages,
            max_unread_bytes=max_unread_bytes,
            max_channels=max_channels,
            max_topic_unread_bytes=max_topic_unread_bytes,
        )
        return self._ask(cluster_pb2.Admin(create_topic=change), timeout, change)

    def set_topic(
        self,
        name: str,
        *,
        add_groups: Sequence[str] = (),
        remove_groups: Sequence[str] = (),
        idle: Duration | None = None,
        history: Duration | None = None,
        max_attempts: int | None = None,
        backoff: Duration | None = None,
        max_backoff: Duration | None = None,
        max_message_bytes: int | None = None,
        max_unread_messages: int | None = None,
        max_unread_bytes: int | None = None,
        max_channels: int | None = None,
        max_topic_unread_bytes: int | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[None]:
        """The settings that are absent stay as they are."""
        change = TopicChange(
            name=name,
            add_groups=_names(add_groups),
            remove_groups=_names(remove_groups),
            idle=_millis(idle),
            history=_millis(history),
            max_attempts=max_attempts,
            backoff=_millis(backoff),
            max_backoff=_millis(max_backoff),
            max_message_bytes=max_message_bytes,
            max_unread_messages=max_unread_messages,
            max_unread_bytes=max_unread_bytes,
            max_channels=max_channels,
            max_topic_unread_bytes=max_topic_unread_bytes,
        )
        return self._ask(cluster_pb2.Admin(set_topic=change), timeout, change)

    def delete_topic(self, name: str, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Removes a topic and all of its channels, read or not."""
        return self._ask(cluster_pb2.Admin(delete_topic=name), timeout, TopicChange(name=name))

    def describe(self, *, timeout: float | None = None) -> asyncio.Future[Cluster]:
        """The cluster's members, shards and topics as they are now. Its durations are milliseconds."""
        return self._engine.ask(Call(pb.Call(describe=pb.Empty()), Reply("cluster", self._learn)), timeout)

    async def topics(self, *, timeout: float | None = None) -> list[Topic]:
        """The topics as they are now."""
        return list((await self.describe(timeout=timeout)).topics)

    def drain_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Has a node's replicas moved to other nodes, and answers as soon as that is decided."""
        return self._ask(cluster_pb2.Admin(drain_node=node), timeout)

    def undrain_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Calls off a drain, or ends it, so that the node gets its share of replicas again."""
        return self._ask(cluster_pb2.Admin(undrain_node=node), timeout)

    def remove_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Forgets a node for good. Refused with `UNSAFE` until it has been drained."""
        return self._ask(cluster_pb2.Admin(remove_node=node), timeout)

    def set_heal_after(self, span: Duration, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Sets how long a node may be away before its replicas are rebuilt on others. At least 5 s."""
        return self._ask(cluster_pb2.Admin(heal_after=millis(span)), timeout)

    def _learn(self, answer: pb.Answer) -> Cluster:
        self._engine.learn_cluster(answer.cluster)
        return copy.deepcopy(answer.cluster)

    def _ask(
        self, admin: cluster_pb2.Admin, timeout: float | None, change: TopicChange | None = None
    ) -> asyncio.Future[None]:
        try:
            if change is not None:
                _check(change)
        except Refused as error:
            return self._engine.refuse(error)
        return self._engine.ask(Call(pb.Call(admin=admin), DONE, admin.ByteSize()), timeout)


def _check(change: TopicChange) -> None:
    label("topic", change.name)
    for group in [*change.add_groups, *change.remove_groups]:
        label("group", group)
    if change.ByteSize() > MAX_MESSAGE_BYTES:
        raise Refused(Code.LIMIT_REACHED, "the change names too many groups")


def _names(groups: Sequence[str]) -> Sequence[str]:
    """A string is a sequence of strings too, but nobody means its letters."""
    return [groups] if isinstance(groups, str) else groups


def _millis(span: Duration | None) -> int | None:
    return None if span is None else millis(span)
