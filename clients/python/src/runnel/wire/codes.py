"""Generated from the .proto files by `clients/python/generate`. Do not edit."""

import enum


class Code(enum.IntEnum):
    """Why a call failed. See docs/errors.md."""

    UNSPECIFIED = 0
    BAD_REQUEST = 1
    BAD_NAME = 2
    MESSAGE_TOO_LARGE = 3
    UNKNOWN_TOPIC = 4
    UNKNOWN_GROUP = 5
    TOPIC_EXISTS = 6
    NO_SUCH_CHANNEL = 7
    NOT_HELD = 8
    BEYOND_END = 9
    DISPLACED = 10
    HOLD_LOST = 11
    UNREAD = 12
    NOTHING_UNREAD = 13
    LIMIT_REACHED = 14
    OVERLOADED = 15
    DISK_FULL = 16
    DAMAGED = 17
    WRONG_SHARD = 18
    WRONG_VERSION = 19
    WRONG_CLUSTER = 20
    BAD_FRAME = 21
    UNAVAILABLE = 22
    DEADLINE = 23
    SESSION_FORGOTTEN = 24
    CLOSED = 25
    UNKNOWN_NODE = 26
    UNSAFE = 27
    LOAN_ENDED = 28
    LOAN_OVERRUN = 29
    NOT_AVAILABLE = 30
    TOO_MANY_CHANNELS = 31
    TOPIC_FULL = 32
    UNAUTHENTICATED = 33
    TOKEN_EXPIRED = 34
    FORBIDDEN = 35
    CHANNEL_CLOSED = 36
    SUSPENDED_BY_OPERATOR = 37
    CLIENT_COPIED = 40
