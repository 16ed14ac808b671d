"""A call as the wire has it, and what the application gets of its answer."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from ._values import (
    ChannelInfo,
    Message,
    Page,
    Paused,
    channel_from,
    dated_messages,
    in_generation,
    paused_from,
    position_from,
)
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster

T = TypeVar("T")


@dataclass(slots=True)
class Call(Generic[T]):
    wire: pb.Call
    convert: Callable[[pb.Answer], T]


def as_done(_: pb.Answer) -> None:
    return None


def as_paused(answer: pb.Answer) -> Paused:
    return paused_from(answer.paused)


def as_page(items: list[Message], answer: pb.Answer) -> Page:
    generation = answer.page.generation
    end = in_generation(position_from(answer.page.end), generation)
    return Page(dated_messages(items, generation), end, generation)


def as_channel(answer: pb.Answer) -> ChannelInfo:
    return channel_from(answer.channel)


def as_listing(answer: pb.Answer) -> tuple[list[ChannelInfo], bytes, list[int]]:
    """The channels, the name after which the next page starts, and the shards that were split off."""
    return [*map(channel_from, answer.listing.channels)], answer.listing.next, [*answer.listing.children]


def as_cluster(answer: pb.Answer) -> Cluster:
    return answer.cluster
