"""The calls that go to the control group: topics, members and the cluster's description."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping, Sequence

from ._calls import Call, as_cluster, as_done
from ._engine import Engine
from ._errors import Refused
from ._limits import (
    DEFAULT,
    MAX_UINT32,
    NUMBER_LIMIT,
    Duration,
    flag,
    integer,
    label,
    millis,
)
from ._refusals import refuses_through_future
from ._threads import callable_from_any_thread
from .wire import cluster_pb2
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster, Topic, TopicChange
from .wire.codes import Code


@callable_from_any_thread
class Admin:
    """An operator's calls, as `client.admin`. `math.inf` means never."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    @refuses_through_future
    def create_topic(
        self,
        name: str,
        *,
        groups: Sequence[str] = (DEFAULT,),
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
        quota_messages_per_second: int | None = None,
        quota_bytes_per_second: int | None = None,
        quota_connections: int | None = None,
        quota_stored_bytes: int | None = None,
        holds_turns: bool | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[None]:
        """The settings that are absent take their defaults. With `groups=[]` the topic has no groups."""
        change = TopicChange(
            name=_topic(name),
            add_groups=_names(groups),
            idle=_millis(idle),
            history=_millis(history),
            max_attempts=_count("max_attempts", max_attempts, MAX_UINT32),
            backoff=_millis(backoff),
            max_backoff=_millis(max_backoff),
            max_message_bytes=_count("max_message_bytes", max_message_bytes, MAX_UINT32),
            max_unread_messages=_count("max_unread_messages", max_unread_messages),
            max_unread_bytes=_count("max_unread_bytes", max_unread_bytes),
            max_channels=_count("max_channels", max_channels),
            max_topic_unread_bytes=_count("max_topic_unread_bytes", max_topic_unread_bytes),
            quota_messages_per_second=_count("quota_messages_per_second", quota_messages_per_second),
            quota_bytes_per_second=_count("quota_bytes_per_second", quota_bytes_per_second),
            quota_connections=_count("quota_connections", quota_connections),
            quota_stored_bytes=_count("quota_stored_bytes", quota_stored_bytes),
        )
        if holds_turns is not None:
            change.holds_turns = flag("holds_turns", holds_turns)
        if not change.add_groups:
            # The broker adds `default` when no group is named, and then applies the removals.
            change.remove_groups.append(DEFAULT)
        return self._ask(cluster_pb2.Admin(create_topic=change), timeout)

    @refuses_through_future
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
        quota_messages_per_second: int | None = None,
        quota_bytes_per_second: int | None = None,
        quota_connections: int | None = None,
        quota_stored_bytes: int | None = None,
        holds_turns: bool | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[None]:
        """The settings that are absent stay as they are."""
        change = TopicChange(
            name=_topic(name),
            add_groups=_names(add_groups),
            remove_groups=_names(remove_groups),
            idle=_millis(idle),
            history=_millis(history),
            max_attempts=_count("max_attempts", max_attempts, MAX_UINT32),
            backoff=_millis(backoff),
            max_backoff=_millis(max_backoff),
            max_message_bytes=_count("max_message_bytes", max_message_bytes, MAX_UINT32),
            max_unread_messages=_count("max_unread_messages", max_unread_messages),
            max_unread_bytes=_count("max_unread_bytes", max_unread_bytes),
            max_channels=_count("max_channels", max_channels),
            max_topic_unread_bytes=_count("max_topic_unread_bytes", max_topic_unread_bytes),
            quota_messages_per_second=_count("quota_messages_per_second", quota_messages_per_second),
            quota_bytes_per_second=_count("quota_bytes_per_second", quota_bytes_per_second),
            quota_connections=_count("quota_connections", quota_connections),
            quota_stored_bytes=_count("quota_stored_bytes", quota_stored_bytes),
        )
        if holds_turns is not None:
            change.holds_turns = flag("holds_turns", holds_turns)
        return self._ask(cluster_pb2.Admin(set_topic=change), timeout)

    @refuses_through_future
    def delete_topic(self, name: str, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Removes a topic and all of its channels, read or not."""
        return self._ask(cluster_pb2.Admin(delete_topic=_topic(name)), timeout)

    def describe(self, *, timeout: float | None = None) -> asyncio.Future[Cluster]:
        """The cluster's members, shards and topics as they are now. Its durations are milliseconds."""
        return self._engine.ask(Call(pb.Call(describe=pb.Empty()), as_cluster), timeout)

    async def topics(self, *, timeout: float | None = None) -> list[Topic]:
        """The topics as they are now."""
        return list((await self.describe(timeout=timeout)).topics)

    @refuses_through_future
    def drain_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Has a node's replicas moved to other nodes, and answers as soon as that is decided."""
        return self._ask(cluster_pb2.Admin(drain_node=_node_id(node)), timeout)

    @refuses_through_future
    def undrain_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Calls off a drain, or ends it, so that the node gets its share of replicas again."""
        return self._ask(cluster_pb2.Admin(undrain_node=_node_id(node)), timeout)

    @refuses_through_future
    def remove_node(self, node: int, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Forgets a node for good. Refused with `UNSAFE` until it has been drained."""
        return self._ask(cluster_pb2.Admin(remove_node=_node_id(node)), timeout)

    @refuses_through_future
    def set_heal_after(self, span: Duration, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Sets how long a node may be away before its replicas are rebuilt on others. At least 5 s."""
        return self._ask(cluster_pb2.Admin(heal_after=millis(span)), timeout)

    def _ask(self, admin: cluster_pb2.Admin, timeout: float | None) -> asyncio.Future[None]:
        return self._engine.ask(Call(pb.Call(admin=admin), as_done), timeout)


def _topic(name: str) -> str:
    return label("topic", name).decode()


def _names(groups: Sequence[str]) -> list[str]:
    """A string is a sequence of strings too, but nobody means its letters."""
    if isinstance(groups, Mapping):
        raise Refused(Code.BAD_REQUEST, "groups must be a list of names, not a mapping")
    return [label("group", group).decode() for group in ([groups] if isinstance(groups, str) else groups)]


def _node_id(node: int) -> int:
    return integer("a node's id", node, 0, MAX_UINT32)


def _count(what: str, value: int | None, most: int = NUMBER_LIMIT - 1) -> int | None:
    return None if value is None else integer(what, value, 0, most)


def _millis(span: Duration | None) -> int | None:
    return None if span is None else millis(span)
