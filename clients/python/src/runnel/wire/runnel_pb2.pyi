from runnel.wire import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    UNSPECIFIED: _ClassVar[Code]
    BAD_REQUEST: _ClassVar[Code]
    BAD_NAME: _ClassVar[Code]
    MESSAGE_TOO_LARGE: _ClassVar[Code]
    UNKNOWN_TOPIC: _ClassVar[Code]
    UNKNOWN_GROUP: _ClassVar[Code]
    TOPIC_EXISTS: _ClassVar[Code]
    NO_SUCH_CHANNEL: _ClassVar[Code]
    NOT_HELD: _ClassVar[Code]
    BEYOND_END: _ClassVar[Code]
    DISPLACED: _ClassVar[Code]
    HOLD_LOST: _ClassVar[Code]
    UNREAD: _ClassVar[Code]
    NOTHING_UNREAD: _ClassVar[Code]
    LIMIT_REACHED: _ClassVar[Code]
    OVERLOADED: _ClassVar[Code]
    DISK_FULL: _ClassVar[Code]
    DAMAGED: _ClassVar[Code]
    WRONG_SHARD: _ClassVar[Code]
    WRONG_VERSION: _ClassVar[Code]
    WRONG_CLUSTER: _ClassVar[Code]
    BAD_FRAME: _ClassVar[Code]
    UNAVAILABLE: _ClassVar[Code]
    DEADLINE: _ClassVar[Code]
    SESSION_FORGOTTEN: _ClassVar[Code]
    CLOSED: _ClassVar[Code]
    UNKNOWN_NODE: _ClassVar[Code]
    UNSAFE: _ClassVar[Code]
    LOAN_ENDED: _ClassVar[Code]
    LOAN_OVERRUN: _ClassVar[Code]
    NOT_AVAILABLE: _ClassVar[Code]
    TOO_MANY_CHANNELS: _ClassVar[Code]
    TOPIC_FULL: _ClassVar[Code]
    UNAUTHENTICATED: _ClassVar[Code]
    TOKEN_EXPIRED: _ClassVar[Code]
    FORBIDDEN: _ClassVar[Code]
    CHANNEL_CLOSED: _ClassVar[Code]
    SUSPENDED_BY_OPERATOR: _ClassVar[Code]
    CLIENT_COPIED: _ClassVar[Code]
    EARLIER_SEND_REFUSED: _ClassVar[Code]
    OTHER_FORM: _ClassVar[Code]
    OUT_OF_ORDER: _ClassVar[Code]
    STALE_EPOCH: _ClassVar[Code]
    EPOCH_BEGUN_LATE: _ClassVar[Code]
    GAP: _ClassVar[Code]
    WRONG_POSITION: _ClassVar[Code]
    CHANNEL_EXISTS: _ClassVar[Code]
    QUOTA_EXCEEDED: _ClassVar[Code]
UNSPECIFIED: Code
BAD_REQUEST: Code
BAD_NAME: Code
MESSAGE_TOO_LARGE: Code
UNKNOWN_TOPIC: Code
UNKNOWN_GROUP: Code
TOPIC_EXISTS: Code
NO_SUCH_CHANNEL: Code
NOT_HELD: Code
BEYOND_END: Code
DISPLACED: Code
HOLD_LOST: Code
UNREAD: Code
NOTHING_UNREAD: Code
LIMIT_REACHED: Code
OVERLOADED: Code
DISK_FULL: Code
DAMAGED: Code
WRONG_SHARD: Code
WRONG_VERSION: Code
WRONG_CLUSTER: Code
BAD_FRAME: Code
UNAVAILABLE: Code
DEADLINE: Code
SESSION_FORGOTTEN: Code
CLOSED: Code
UNKNOWN_NODE: Code
UNSAFE: Code
LOAN_ENDED: Code
LOAN_OVERRUN: Code
NOT_AVAILABLE: Code
TOO_MANY_CHANNELS: Code
TOPIC_FULL: Code
UNAUTHENTICATED: Code
TOKEN_EXPIRED: Code
FORBIDDEN: Code
CHANNEL_CLOSED: Code
SUSPENDED_BY_OPERATOR: Code
CLIENT_COPIED: Code
EARLIER_SEND_REFUSED: Code
OTHER_FORM: Code
OUT_OF_ORDER: Code
STALE_EPOCH: Code
EPOCH_BEGUN_LATE: Code
GAP: Code
WRONG_POSITION: Code
CHANNEL_EXISTS: Code
QUOTA_EXCEEDED: Code

class ClientFrame(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class ServerFrame(_message.Message):
    __slots__ = ("events",)
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("call", "credit", "open", "hello", "ping", "status", "vouch", "cluster", "salvage", "renew", "hung_up", "unreachable", "deferred", "backup_step", "backup_query")
    CALL_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    HELLO_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    VOUCH_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    SALVAGE_FIELD_NUMBER: _ClassVar[int]
    PASS_FIELD_NUMBER: _ClassVar[int]
    RENEW_FIELD_NUMBER: _ClassVar[int]
    HUNG_UP_FIELD_NUMBER: _ClassVar[int]
    UNREACHABLE_FIELD_NUMBER: _ClassVar[int]
    DEFERRED_FIELD_NUMBER: _ClassVar[int]
    BACKUP_STEP_FIELD_NUMBER: _ClassVar[int]
    BACKUP_QUERY_FIELD_NUMBER: _ClassVar[int]
    call: Call
    credit: Credit
    open: Open
    hello: Hello
    ping: Empty
    status: StatusRequest
    vouch: Empty
    cluster: Empty
    salvage: _cluster_pb2.Salvage
    renew: str
    hung_up: Empty
    unreachable: Empty
    deferred: Deferred
    backup_step: _cluster_pb2.BackupStep
    backup_query: _cluster_pb2.BackupQuery
    def __init__(self, call: _Optional[_Union[Call, _Mapping]] = ..., credit: _Optional[_Union[Credit, _Mapping]] = ..., open: _Optional[_Union[Open, _Mapping]] = ..., hello: _Optional[_Union[Hello, _Mapping]] = ..., ping: _Optional[_Union[Empty, _Mapping]] = ..., status: _Optional[_Union[StatusRequest, _Mapping]] = ..., vouch: _Optional[_Union[Empty, _Mapping]] = ..., cluster: _Optional[_Union[Empty, _Mapping]] = ..., salvage: _Optional[_Union[_cluster_pb2.Salvage, _Mapping]] = ..., renew: _Optional[str] = ..., hung_up: _Optional[_Union[Empty, _Mapping]] = ..., unreachable: _Optional[_Union[Empty, _Mapping]] = ..., deferred: _Optional[_Union[Deferred, _Mapping]] = ..., backup_step: _Optional[_Union[_cluster_pb2.BackupStep, _Mapping]] = ..., backup_query: _Optional[_Union[_cluster_pb2.BackupQuery, _Mapping]] = ..., **kwargs) -> None: ...

class Event(_message.Message):
    __slots__ = ("answer", "delivery", "interrupt", "opened", "closed", "route", "welcome", "cluster", "cluster_diff", "pong", "status", "fatal", "newest", "placed", "offer", "rejoin", "renewed", "finished", "slow_down", "spacing", "unheard", "invite", "backup_status", "backup_page")
    ANSWER_FIELD_NUMBER: _ClassVar[int]
    DELIVERY_FIELD_NUMBER: _ClassVar[int]
    INTERRUPT_FIELD_NUMBER: _ClassVar[int]
    OPENED_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    WELCOME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_DIFF_FIELD_NUMBER: _ClassVar[int]
    PONG_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    FATAL_FIELD_NUMBER: _ClassVar[int]
    NEWEST_FIELD_NUMBER: _ClassVar[int]
    PLACED_FIELD_NUMBER: _ClassVar[int]
    OFFER_FIELD_NUMBER: _ClassVar[int]
    REJOIN_FIELD_NUMBER: _ClassVar[int]
    RENEWED_FIELD_NUMBER: _ClassVar[int]
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    SLOW_DOWN_FIELD_NUMBER: _ClassVar[int]
    SPACING_FIELD_NUMBER: _ClassVar[int]
    UNHEARD_FIELD_NUMBER: _ClassVar[int]
    INVITE_FIELD_NUMBER: _ClassVar[int]
    BACKUP_STATUS_FIELD_NUMBER: _ClassVar[int]
    BACKUP_PAGE_FIELD_NUMBER: _ClassVar[int]
    answer: Answer
    delivery: Delivery
    interrupt: Interrupt
    opened: Opened
    closed: Route
    route: Route
    welcome: Welcome
    cluster: _cluster_pb2.Cluster
    cluster_diff: _cluster_pb2.ClusterDiff
    pong: Empty
    status: NodeStatus
    fatal: Error
    newest: int
    placed: Placed
    offer: Offer
    rejoin: Rejoin
    renewed: Renewed
    finished: Finished
    slow_down: Empty
    spacing: int
    unheard: Unheard
    invite: Invite
    backup_status: _cluster_pb2.BackupStatus
    backup_page: bytes
    def __init__(self, answer: _Optional[_Union[Answer, _Mapping]] = ..., delivery: _Optional[_Union[Delivery, _Mapping]] = ..., interrupt: _Optional[_Union[Interrupt, _Mapping]] = ..., opened: _Optional[_Union[Opened, _Mapping]] = ..., closed: _Optional[_Union[Route, _Mapping]] = ..., route: _Optional[_Union[Route, _Mapping]] = ..., welcome: _Optional[_Union[Welcome, _Mapping]] = ..., cluster: _Optional[_Union[_cluster_pb2.Cluster, _Mapping]] = ..., cluster_diff: _Optional[_Union[_cluster_pb2.ClusterDiff, _Mapping]] = ..., pong: _Optional[_Union[Empty, _Mapping]] = ..., status: _Optional[_Union[NodeStatus, _Mapping]] = ..., fatal: _Optional[_Union[Error, _Mapping]] = ..., newest: _Optional[int] = ..., placed: _Optional[_Union[Placed, _Mapping]] = ..., offer: _Optional[_Union[Offer, _Mapping]] = ..., rejoin: _Optional[_Union[Rejoin, _Mapping]] = ..., renewed: _Optional[_Union[Renewed, _Mapping]] = ..., finished: _Optional[_Union[Finished, _Mapping]] = ..., slow_down: _Optional[_Union[Empty, _Mapping]] = ..., spacing: _Optional[int] = ..., unheard: _Optional[_Union[Unheard, _Mapping]] = ..., invite: _Optional[_Union[Invite, _Mapping]] = ..., backup_status: _Optional[_Union[_cluster_pb2.BackupStatus, _Mapping]] = ..., backup_page: _Optional[bytes] = ...) -> None: ...

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Unheard(_message.Message):
    __slots__ = ("nodes",)
    NODES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, nodes: _Optional[_Iterable[int]] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ("client", "name", "cluster_id", "cluster_version", "access_token", "relay_to", "relay_hops", "relay_id", "hung_up_of", "relayed_by", "relayed_for", "takes_diffs", "lacks_topics", "unpacks")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    ACCESS_TOKEN_FIELD_NUMBER: _ClassVar[int]
    RELAY_TO_FIELD_NUMBER: _ClassVar[int]
    RELAY_HOPS_FIELD_NUMBER: _ClassVar[int]
    RELAY_ID_FIELD_NUMBER: _ClassVar[int]
    HUNG_UP_OF_FIELD_NUMBER: _ClassVar[int]
    RELAYED_BY_FIELD_NUMBER: _ClassVar[int]
    RELAYED_FOR_FIELD_NUMBER: _ClassVar[int]
    TAKES_DIFFS_FIELD_NUMBER: _ClassVar[int]
    LACKS_TOPICS_FIELD_NUMBER: _ClassVar[int]
    UNPACKS_FIELD_NUMBER: _ClassVar[int]
    client: bytes
    name: str
    cluster_id: int
    cluster_version: int
    access_token: str
    relay_to: int
    relay_hops: int
    relay_id: int
    hung_up_of: int
    relayed_by: _containers.RepeatedScalarFieldContainer[int]
    relayed_for: _containers.RepeatedScalarFieldContainer[str]
    takes_diffs: bool
    lacks_topics: bool
    unpacks: bool
    def __init__(self, client: _Optional[bytes] = ..., name: _Optional[str] = ..., cluster_id: _Optional[int] = ..., cluster_version: _Optional[int] = ..., access_token: _Optional[str] = ..., relay_to: _Optional[int] = ..., relay_hops: _Optional[int] = ..., relay_id: _Optional[int] = ..., hung_up_of: _Optional[int] = ..., relayed_by: _Optional[_Iterable[int]] = ..., relayed_for: _Optional[_Iterable[str]] = ..., takes_diffs: bool = ..., lacks_topics: bool = ..., unpacks: bool = ...) -> None: ...

class Welcome(_message.Message):
    __slots__ = ("node", "cluster", "routes", "expires_in")
    NODE_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_IN_FIELD_NUMBER: _ClassVar[int]
    node: int
    cluster: _cluster_pb2.Cluster
    routes: _containers.RepeatedCompositeFieldContainer[Route]
    expires_in: int
    def __init__(self, node: _Optional[int] = ..., cluster: _Optional[_Union[_cluster_pb2.Cluster, _Mapping]] = ..., routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., expires_in: _Optional[int] = ...) -> None: ...

class Renewed(_message.Message):
    __slots__ = ("expires_in", "refused")
    EXPIRES_IN_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    expires_in: int
    refused: Error
    def __init__(self, expires_in: _Optional[int] = ..., refused: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Route(_message.Message):
    __slots__ = ("shard", "term", "leader")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    shard: int
    term: int
    leader: int
    def __init__(self, shard: _Optional[int] = ..., term: _Optional[int] = ..., leader: _Optional[int] = ...) -> None: ...

class Placed(_message.Message):
    __slots__ = ("shard", "nodes")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    shard: int
    nodes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, shard: _Optional[int] = ..., nodes: _Optional[_Iterable[int]] = ...) -> None: ...

class Open(_message.Message):
    __slots__ = ("shard", "term", "attempt", "holds", "frozen_up_to", "makes_room", "detaches_overruns")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    FROZEN_UP_TO_FIELD_NUMBER: _ClassVar[int]
    MAKES_ROOM_FIELD_NUMBER: _ClassVar[int]
    DETACHES_OVERRUNS_FIELD_NUMBER: _ClassVar[int]
    shard: int
    term: int
    attempt: int
    holds: int
    frozen_up_to: int
    makes_room: bool
    detaches_overruns: bool
    def __init__(self, shard: _Optional[int] = ..., term: _Optional[int] = ..., attempt: _Optional[int] = ..., holds: _Optional[int] = ..., frozen_up_to: _Optional[int] = ..., makes_room: bool = ..., detaches_overruns: bool = ...) -> None: ...

class Opened(_message.Message):
    __slots__ = ("shard", "term", "session", "attempt", "last_call", "invites", "end_hash")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    LAST_CALL_FIELD_NUMBER: _ClassVar[int]
    INVITES_FIELD_NUMBER: _ClassVar[int]
    END_HASH_FIELD_NUMBER: _ClassVar[int]
    shard: int
    term: int
    session: int
    attempt: int
    last_call: int
    invites: bool
    end_hash: int
    def __init__(self, shard: _Optional[int] = ..., term: _Optional[int] = ..., session: _Optional[int] = ..., attempt: _Optional[int] = ..., last_call: _Optional[int] = ..., invites: bool = ..., end_hash: _Optional[int] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("shard", "number", "awaited", "topic", "channel", "group", "token", "salt", "previous", "elapsed", "untaken", "on_behalf_of", "lease_condition", "generation", "timeout", "send", "commit", "attach", "reattach", "detach", "suspend", "resume", "fail", "read", "inspect", "delete", "list", "join", "extend", "append", "follow", "lease", "release", "skip", "admin", "describe")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    AWAITED_FIELD_NUMBER: _ClassVar[int]
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    SALT_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    ELAPSED_FIELD_NUMBER: _ClassVar[int]
    UNTAKEN_FIELD_NUMBER: _ClassVar[int]
    ON_BEHALF_OF_FIELD_NUMBER: _ClassVar[int]
    LEASE_CONDITION_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    SEND_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ATTACH_FIELD_NUMBER: _ClassVar[int]
    REATTACH_FIELD_NUMBER: _ClassVar[int]
    DETACH_FIELD_NUMBER: _ClassVar[int]
    SUSPEND_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    FAIL_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    INSPECT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    JOIN_FIELD_NUMBER: _ClassVar[int]
    EXTEND_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    SKIP_FIELD_NUMBER: _ClassVar[int]
    ADMIN_FIELD_NUMBER: _ClassVar[int]
    DESCRIBE_FIELD_NUMBER: _ClassVar[int]
    shard: int
    number: int
    awaited: int
    topic: bytes
    channel: bytes
    group: bytes
    token: int
    salt: int
    previous: int
    elapsed: int
    untaken: bool
    on_behalf_of: bytes
    lease_condition: LeaseCondition
    generation: int
    timeout: int
    send: Send
    commit: Position
    attach: Attach
    reattach: Reattach
    detach: Empty
    suspend: Suspend
    resume: Empty
    fail: Fail
    read: Read
    inspect: Empty
    delete: Delete
    list: List
    join: Join
    extend: int
    append: Append
    follow: Follow
    lease: int
    release: Empty
    skip: Position
    admin: _cluster_pb2.Admin
    describe: Empty
    def __init__(self, shard: _Optional[int] = ..., number: _Optional[int] = ..., awaited: _Optional[int] = ..., topic: _Optional[bytes] = ..., channel: _Optional[bytes] = ..., group: _Optional[bytes] = ..., token: _Optional[int] = ..., salt: _Optional[int] = ..., previous: _Optional[int] = ..., elapsed: _Optional[int] = ..., untaken: bool = ..., on_behalf_of: _Optional[bytes] = ..., lease_condition: _Optional[_Union[LeaseCondition, _Mapping]] = ..., generation: _Optional[int] = ..., timeout: _Optional[int] = ..., send: _Optional[_Union[Send, _Mapping]] = ..., commit: _Optional[_Union[Position, _Mapping]] = ..., attach: _Optional[_Union[Attach, _Mapping]] = ..., reattach: _Optional[_Union[Reattach, _Mapping]] = ..., detach: _Optional[_Union[Empty, _Mapping]] = ..., suspend: _Optional[_Union[Suspend, _Mapping]] = ..., resume: _Optional[_Union[Empty, _Mapping]] = ..., fail: _Optional[_Union[Fail, _Mapping]] = ..., read: _Optional[_Union[Read, _Mapping]] = ..., inspect: _Optional[_Union[Empty, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., list: _Optional[_Union[List, _Mapping]] = ..., join: _Optional[_Union[Join, _Mapping]] = ..., extend: _Optional[int] = ..., append: _Optional[_Union[Append, _Mapping]] = ..., follow: _Optional[_Union[Follow, _Mapping]] = ..., lease: _Optional[int] = ..., release: _Optional[_Union[Empty, _Mapping]] = ..., skip: _Optional[_Union[Position, _Mapping]] = ..., admin: _Optional[_Union[_cluster_pb2.Admin, _Mapping]] = ..., describe: _Optional[_Union[Empty, _Mapping]] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("shard", "number", "sent", "done", "held", "paused", "page", "channel", "listing", "cluster", "refused", "appended", "followed", "unknown", "pool_size")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    SENT_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    LISTING_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    APPENDED_FIELD_NUMBER: _ClassVar[int]
    FOLLOWED_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    POOL_SIZE_FIELD_NUMBER: _ClassVar[int]
    shard: int
    number: int
    sent: Position
    done: Empty
    held: Held
    paused: Paused
    page: Page
    channel: ChannelInfo
    listing: Listing
    cluster: _cluster_pb2.Cluster
    refused: Error
    appended: Appended
    followed: Followed
    unknown: Error
    pool_size: PoolSize
    def __init__(self, shard: _Optional[int] = ..., number: _Optional[int] = ..., sent: _Optional[_Union[Position, _Mapping]] = ..., done: _Optional[_Union[Empty, _Mapping]] = ..., held: _Optional[_Union[Held, _Mapping]] = ..., paused: _Optional[_Union[Paused, _Mapping]] = ..., page: _Optional[_Union[Page, _Mapping]] = ..., channel: _Optional[_Union[ChannelInfo, _Mapping]] = ..., listing: _Optional[_Union[Listing, _Mapping]] = ..., cluster: _Optional[_Union[_cluster_pb2.Cluster, _Mapping]] = ..., refused: _Optional[_Union[Error, _Mapping]] = ..., appended: _Optional[_Union[Appended, _Mapping]] = ..., followed: _Optional[_Union[Followed, _Mapping]] = ..., unknown: _Optional[_Union[Error, _Mapping]] = ..., pool_size: _Optional[_Union[PoolSize, _Mapping]] = ...) -> None: ...

class Position(_message.Message):
    __slots__ = ("life", "seq")
    LIFE_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    life: int
    seq: int
    def __init__(self, life: _Optional[int] = ..., seq: _Optional[int] = ...) -> None: ...

class Header(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: bytes
    def __init__(self, name: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...

class Send(_message.Message):
    __slots__ = ("body", "headers")
    BODY_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    body: bytes
    headers: _containers.RepeatedCompositeFieldContainer[Header]
    def __init__(self, body: _Optional[bytes] = ..., headers: _Optional[_Iterable[_Union[Header, _Mapping]]] = ...) -> None: ...

class Message(_message.Message):
    __slots__ = ("position", "time", "body", "headers")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    time: int
    body: bytes
    headers: _containers.RepeatedCompositeFieldContainer[Header]
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., time: _Optional[int] = ..., body: _Optional[bytes] = ..., headers: _Optional[_Iterable[_Union[Header, _Mapping]]] = ...) -> None: ...

class Attach(_message.Message):
    __slots__ = ("window", "loan")
    WINDOW_FIELD_NUMBER: _ClassVar[int]
    LOAN_FIELD_NUMBER: _ClassVar[int]
    window: int
    loan: Loan
    def __init__(self, window: _Optional[int] = ..., loan: _Optional[_Union[Loan, _Mapping]] = ...) -> None: ...

class LeaseCondition(_message.Message):
    __slots__ = ("committed", "spares_attach", "spares_loan", "spares_lease")
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    SPARES_ATTACH_FIELD_NUMBER: _ClassVar[int]
    SPARES_LOAN_FIELD_NUMBER: _ClassVar[int]
    SPARES_LEASE_FIELD_NUMBER: _ClassVar[int]
    committed: Position
    spares_attach: bool
    spares_loan: bool
    spares_lease: bool
    def __init__(self, committed: _Optional[_Union[Position, _Mapping]] = ..., spares_attach: bool = ..., spares_loan: bool = ..., spares_lease: bool = ...) -> None: ...

class Reattach(_message.Message):
    __slots__ = ("window", "round", "taken", "deadline", "elapsed")
    WINDOW_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    TAKEN_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    ELAPSED_FIELD_NUMBER: _ClassVar[int]
    window: int
    round: int
    taken: Position
    deadline: int
    elapsed: int
    def __init__(self, window: _Optional[int] = ..., round: _Optional[int] = ..., taken: _Optional[_Union[Position, _Mapping]] = ..., deadline: _Optional[int] = ..., elapsed: _Optional[int] = ...) -> None: ...

class Invite(_message.Message):
    __slots__ = ("shard", "tokens", "others", "wants_report")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    OTHERS_FIELD_NUMBER: _ClassVar[int]
    WANTS_REPORT_FIELD_NUMBER: _ClassVar[int]
    shard: int
    tokens: _containers.RepeatedScalarFieldContainer[int]
    others: int
    wants_report: bool
    def __init__(self, shard: _Optional[int] = ..., tokens: _Optional[_Iterable[int]] = ..., others: _Optional[int] = ..., wants_report: bool = ...) -> None: ...

class Deferred(_message.Message):
    __slots__ = ("shard", "holds")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    shard: int
    holds: int
    def __init__(self, shard: _Optional[int] = ..., holds: _Optional[int] = ...) -> None: ...

class Held(_message.Message):
    __slots__ = ("token", "committed", "round", "paused")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    token: int
    committed: Position
    round: int
    paused: Paused
    def __init__(self, token: _Optional[int] = ..., committed: _Optional[_Union[Position, _Mapping]] = ..., round: _Optional[int] = ..., paused: _Optional[_Union[Paused, _Mapping]] = ...) -> None: ...

class Delivery(_message.Message):
    __slots__ = ("shard", "token", "message", "writer_tag")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    WRITER_TAG_FIELD_NUMBER: _ClassVar[int]
    shard: int
    token: int
    message: Message
    writer_tag: int
    def __init__(self, shard: _Optional[int] = ..., token: _Optional[int] = ..., message: _Optional[_Union[Message, _Mapping]] = ..., writer_tag: _Optional[int] = ...) -> None: ...

class Interrupt(_message.Message):
    __slots__ = ("shard", "token", "lost")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    shard: int
    token: int
    lost: Error
    def __init__(self, shard: _Optional[int] = ..., token: _Optional[int] = ..., lost: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Credit(_message.Message):
    __slots__ = ("shard", "topic", "channel", "token", "cost", "ends_follow")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    COST_FIELD_NUMBER: _ClassVar[int]
    ENDS_FOLLOW_FIELD_NUMBER: _ClassVar[int]
    shard: int
    topic: bytes
    channel: bytes
    token: int
    cost: int
    ends_follow: int
    def __init__(self, shard: _Optional[int] = ..., topic: _Optional[bytes] = ..., channel: _Optional[bytes] = ..., token: _Optional[int] = ..., cost: _Optional[int] = ..., ends_follow: _Optional[int] = ...) -> None: ...

class Suspend(_message.Message):
    __slots__ = ("until", "duration", "commit")
    UNTIL_FIELD_NUMBER: _ClassVar[int]
    DURATION_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    until: int
    duration: int
    commit: Position
    def __init__(self, until: _Optional[int] = ..., duration: _Optional[int] = ..., commit: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class Fail(_message.Message):
    __slots__ = ("reason", "round", "handler_died")
    REASON_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    HANDLER_DIED_FIELD_NUMBER: _ClassVar[int]
    reason: bytes
    round: int
    handler_died: bool
    def __init__(self, reason: _Optional[bytes] = ..., round: _Optional[int] = ..., handler_died: bool = ...) -> None: ...

class Paused(_message.Message):
    __slots__ = ("suspended_until", "retry_at", "attempts", "parked")
    SUSPENDED_UNTIL_FIELD_NUMBER: _ClassVar[int]
    RETRY_AT_FIELD_NUMBER: _ClassVar[int]
    ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    PARKED_FIELD_NUMBER: _ClassVar[int]
    suspended_until: int
    retry_at: int
    attempts: int
    parked: bool
    def __init__(self, suspended_until: _Optional[int] = ..., retry_at: _Optional[int] = ..., attempts: _Optional[int] = ..., parked: bool = ...) -> None: ...

class Finished(_message.Message):
    __slots__ = ("shard", "token", "end")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    shard: int
    token: int
    end: Position
    def __init__(self, shard: _Optional[int] = ..., token: _Optional[int] = ..., end: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class Form(_message.Message):
    __slots__ = ("content_type", "closed", "ttl", "expires_at", "abandon_after", "abandoned")
    CONTENT_TYPE_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    ABANDON_AFTER_FIELD_NUMBER: _ClassVar[int]
    ABANDONED_FIELD_NUMBER: _ClassVar[int]
    content_type: str
    closed: bool
    ttl: int
    expires_at: int
    abandon_after: int
    abandoned: bool
    def __init__(self, content_type: _Optional[str] = ..., closed: bool = ..., ttl: _Optional[int] = ..., expires_at: _Optional[int] = ..., abandon_after: _Optional[int] = ..., abandoned: bool = ...) -> None: ...

class Append(_message.Message):
    __slots__ = ("mode", "messages", "form", "order", "producer", "expected_last", "expected_unread", "part", "has_more_parts", "expected_generation", "effects", "expected_life", "removes", "not_after")
    class Mode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ANY: _ClassVar[Append.Mode]
        EXISTING: _ClassVar[Append.Mode]
        NEW: _ClassVar[Append.Mode]
    ANY: Append.Mode
    EXISTING: Append.Mode
    NEW: Append.Mode
    MODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    FORM_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_LAST_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_UNREAD_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_PARTS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_GENERATION_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_LIFE_FIELD_NUMBER: _ClassVar[int]
    REMOVES_FIELD_NUMBER: _ClassVar[int]
    NOT_AFTER_FIELD_NUMBER: _ClassVar[int]
    mode: Append.Mode
    messages: _containers.RepeatedCompositeFieldContainer[Send]
    form: Form
    order: bytes
    producer: Producer
    expected_last: Position
    expected_unread: Position
    part: int
    has_more_parts: bool
    expected_generation: int
    effects: Effects
    expected_life: int
    removes: bytes
    not_after: int
    def __init__(self, mode: _Optional[_Union[Append.Mode, str]] = ..., messages: _Optional[_Iterable[_Union[Send, _Mapping]]] = ..., form: _Optional[_Union[Form, _Mapping]] = ..., order: _Optional[bytes] = ..., producer: _Optional[_Union[Producer, _Mapping]] = ..., expected_last: _Optional[_Union[Position, _Mapping]] = ..., expected_unread: _Optional[_Union[Position, _Mapping]] = ..., part: _Optional[int] = ..., has_more_parts: bool = ..., expected_generation: _Optional[int] = ..., effects: _Optional[_Union[Effects, _Mapping]] = ..., expected_life: _Optional[int] = ..., removes: _Optional[bytes] = ..., not_after: _Optional[int] = ...) -> None: ...

class Effects(_message.Message):
    __slots__ = ("wake", "suspend_for", "commit", "skip", "trim_through")
    WAKE_FIELD_NUMBER: _ClassVar[int]
    SUSPEND_FOR_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    SKIP_FIELD_NUMBER: _ClassVar[int]
    TRIM_THROUGH_FIELD_NUMBER: _ClassVar[int]
    wake: Wake
    suspend_for: int
    commit: Empty
    skip: Position
    trim_through: Position
    def __init__(self, wake: _Optional[_Union[Wake, _Mapping]] = ..., suspend_for: _Optional[int] = ..., commit: _Optional[_Union[Empty, _Mapping]] = ..., skip: _Optional[_Union[Position, _Mapping]] = ..., trim_through: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class Wake(_message.Message):
    __slots__ = ("through", "also", "keeps_failures")
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    ALSO_FIELD_NUMBER: _ClassVar[int]
    KEEPS_FAILURES_FIELD_NUMBER: _ClassVar[int]
    through: int
    also: int
    keeps_failures: bool
    def __init__(self, through: _Optional[int] = ..., also: _Optional[int] = ..., keeps_failures: bool = ...) -> None: ...

class Producer(_message.Message):
    __slots__ = ("id", "epoch", "seq")
    ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    epoch: int
    seq: int
    def __init__(self, id: _Optional[bytes] = ..., epoch: _Optional[int] = ..., seq: _Optional[int] = ...) -> None: ...

class Appended(_message.Message):
    __slots__ = ("verdict", "end", "closed", "producer", "generation")
    class Verdict(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ADDED: _ClassVar[Appended.Verdict]
        CREATED: _ClassVar[Appended.Verdict]
        EXISTS: _ClassVar[Appended.Verdict]
        REPEATED: _ClassVar[Appended.Verdict]
        OTHER_FORM: _ClassVar[Appended.Verdict]
        IS_CLOSED: _ClassVar[Appended.Verdict]
        OUT_OF_ORDER: _ClassVar[Appended.Verdict]
        STALE_EPOCH: _ClassVar[Appended.Verdict]
        EPOCH_BEGUN_LATE: _ClassVar[Appended.Verdict]
        GAP: _ClassVar[Appended.Verdict]
        WRONG_POSITION: _ClassVar[Appended.Verdict]
    ADDED: Appended.Verdict
    CREATED: Appended.Verdict
    EXISTS: Appended.Verdict
    REPEATED: Appended.Verdict
    OTHER_FORM: Appended.Verdict
    IS_CLOSED: Appended.Verdict
    OUT_OF_ORDER: Appended.Verdict
    STALE_EPOCH: Appended.Verdict
    EPOCH_BEGUN_LATE: Appended.Verdict
    GAP: Appended.Verdict
    WRONG_POSITION: Appended.Verdict
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    verdict: Appended.Verdict
    end: Position
    closed: bool
    producer: int
    generation: int
    def __init__(self, verdict: _Optional[_Union[Appended.Verdict, str]] = ..., end: _Optional[_Union[Position, _Mapping]] = ..., closed: bool = ..., producer: _Optional[int] = ..., generation: _Optional[int] = ...) -> None: ...

class Follow(_message.Message):
    __slots__ = ("after", "at_end", "wait", "max_bytes", "goes_on", "round", "await_creation", "generation", "window")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AT_END_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    GOES_ON_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    AWAIT_CREATION_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    WINDOW_FIELD_NUMBER: _ClassVar[int]
    after: Position
    at_end: Empty
    wait: int
    max_bytes: int
    goes_on: bool
    round: int
    await_creation: bool
    generation: int
    window: int
    def __init__(self, after: _Optional[_Union[Position, _Mapping]] = ..., at_end: _Optional[_Union[Empty, _Mapping]] = ..., wait: _Optional[int] = ..., max_bytes: _Optional[int] = ..., goes_on: bool = ..., round: _Optional[int] = ..., await_creation: bool = ..., generation: _Optional[int] = ..., window: _Optional[int] = ...) -> None: ...

class Followed(_message.Message):
    __slots__ = ("messages", "after", "end", "form", "held", "stands", "generation", "writer_tag")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    FORM_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    STANDS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    WRITER_TAG_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[Message]
    after: Position
    end: Position
    form: Form
    held: Held
    stands: bool
    generation: int
    writer_tag: int
    def __init__(self, messages: _Optional[_Iterable[_Union[Message, _Mapping]]] = ..., after: _Optional[_Union[Position, _Mapping]] = ..., end: _Optional[_Union[Position, _Mapping]] = ..., form: _Optional[_Union[Form, _Mapping]] = ..., held: _Optional[_Union[Held, _Mapping]] = ..., stands: bool = ..., generation: _Optional[int] = ..., writer_tag: _Optional[int] = ...) -> None: ...

class Join(_message.Message):
    __slots__ = ("member", "prefix", "room", "keeps_alive", "stands_for")
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    ROOM_FIELD_NUMBER: _ClassVar[int]
    KEEPS_ALIVE_FIELD_NUMBER: _ClassVar[int]
    STANDS_FOR_FIELD_NUMBER: _ClassVar[int]
    member: int
    prefix: bytes
    room: int
    keeps_alive: bool
    stands_for: int
    def __init__(self, member: _Optional[int] = ..., prefix: _Optional[bytes] = ..., room: _Optional[int] = ..., keeps_alive: bool = ..., stands_for: _Optional[int] = ...) -> None: ...

class PoolSize(_message.Message):
    __slots__ = ("members", "with_room")
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    WITH_ROOM_FIELD_NUMBER: _ClassVar[int]
    members: int
    with_room: int
    def __init__(self, members: _Optional[int] = ..., with_room: _Optional[int] = ...) -> None: ...

class Offer(_message.Message):
    __slots__ = ("shard", "member", "channel", "token", "offer", "deaths", "is_crash_looping")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    OFFER_FIELD_NUMBER: _ClassVar[int]
    DEATHS_FIELD_NUMBER: _ClassVar[int]
    IS_CRASH_LOOPING_FIELD_NUMBER: _ClassVar[int]
    shard: int
    member: int
    channel: bytes
    token: int
    offer: int
    deaths: int
    is_crash_looping: bool
    def __init__(self, shard: _Optional[int] = ..., member: _Optional[int] = ..., channel: _Optional[bytes] = ..., token: _Optional[int] = ..., offer: _Optional[int] = ..., deaths: _Optional[int] = ..., is_crash_looping: bool = ...) -> None: ...

class Loan(_message.Message):
    __slots__ = ("member", "deadline", "turn")
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    TURN_FIELD_NUMBER: _ClassVar[int]
    member: int
    deadline: int
    turn: int
    def __init__(self, member: _Optional[int] = ..., deadline: _Optional[int] = ..., turn: _Optional[int] = ...) -> None: ...

class Pass(_message.Message):
    __slots__ = ("shard", "member", "channel", "offer", "leave", "least_deaths")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    OFFER_FIELD_NUMBER: _ClassVar[int]
    LEAVE_FIELD_NUMBER: _ClassVar[int]
    LEAST_DEATHS_FIELD_NUMBER: _ClassVar[int]
    shard: int
    member: int
    channel: bytes
    offer: int
    leave: bool
    least_deaths: int
    def __init__(self, shard: _Optional[int] = ..., member: _Optional[int] = ..., channel: _Optional[bytes] = ..., offer: _Optional[int] = ..., leave: bool = ..., least_deaths: _Optional[int] = ...) -> None: ...

class Rejoin(_message.Message):
    __slots__ = ("shard", "member")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    shard: int
    member: int
    def __init__(self, shard: _Optional[int] = ..., member: _Optional[int] = ...) -> None: ...

class Read(_message.Message):
    __slots__ = ("since", "last", "limit", "may_end_early", "generation")
    FROM_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MAY_END_EARLY_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    since: int
    last: int
    limit: int
    may_end_early: bool
    generation: int
    def __init__(self, since: _Optional[int] = ..., last: _Optional[int] = ..., limit: _Optional[int] = ..., may_end_early: bool = ..., generation: _Optional[int] = ..., **kwargs) -> None: ...

class Page(_message.Message):
    __slots__ = ("messages", "end", "generation")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[Message]
    end: Position
    generation: int
    def __init__(self, messages: _Optional[_Iterable[_Union[Message, _Mapping]]] = ..., end: _Optional[_Union[Position, _Mapping]] = ..., generation: _Optional[int] = ...) -> None: ...

class ChannelInfo(_message.Message):
    __slots__ = ("name", "exists", "first", "last", "active_at", "groups", "shard", "leader", "nodes", "unread_bytes", "unread_since", "form", "suspended_without_groups_until", "last_cold", "history_bytes", "time", "doubt", "lead", "doubts", "powered_on_at", "generation")
    class Doubt(_message.Message):
        __slots__ = ("until", "width")
        UNTIL_FIELD_NUMBER: _ClassVar[int]
        WIDTH_FIELD_NUMBER: _ClassVar[int]
        until: int
        width: int
        def __init__(self, until: _Optional[int] = ..., width: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_AT_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    UNREAD_SINCE_FIELD_NUMBER: _ClassVar[int]
    FORM_FIELD_NUMBER: _ClassVar[int]
    SUSPENDED_WITHOUT_GROUPS_UNTIL_FIELD_NUMBER: _ClassVar[int]
    LAST_COLD_FIELD_NUMBER: _ClassVar[int]
    HISTORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    DOUBT_FIELD_NUMBER: _ClassVar[int]
    LEAD_FIELD_NUMBER: _ClassVar[int]
    DOUBTS_FIELD_NUMBER: _ClassVar[int]
    POWERED_ON_AT_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: bytes
    exists: bool
    first: Position
    last: Position
    active_at: int
    groups: _containers.RepeatedCompositeFieldContainer[GroupInfo]
    shard: int
    leader: int
    nodes: _containers.RepeatedScalarFieldContainer[int]
    unread_bytes: int
    unread_since: int
    form: Form
    suspended_without_groups_until: int
    last_cold: Position
    history_bytes: int
    time: int
    doubt: int
    lead: int
    doubts: _containers.RepeatedCompositeFieldContainer[ChannelInfo.Doubt]
    powered_on_at: int
    generation: int
    def __init__(self, name: _Optional[bytes] = ..., exists: bool = ..., first: _Optional[_Union[Position, _Mapping]] = ..., last: _Optional[_Union[Position, _Mapping]] = ..., active_at: _Optional[int] = ..., groups: _Optional[_Iterable[_Union[GroupInfo, _Mapping]]] = ..., shard: _Optional[int] = ..., leader: _Optional[int] = ..., nodes: _Optional[_Iterable[int]] = ..., unread_bytes: _Optional[int] = ..., unread_since: _Optional[int] = ..., form: _Optional[_Union[Form, _Mapping]] = ..., suspended_without_groups_until: _Optional[int] = ..., last_cold: _Optional[_Union[Position, _Mapping]] = ..., history_bytes: _Optional[int] = ..., time: _Optional[int] = ..., doubt: _Optional[int] = ..., lead: _Optional[int] = ..., doubts: _Optional[_Iterable[_Union[ChannelInfo.Doubt, _Mapping]]] = ..., powered_on_at: _Optional[int] = ..., generation: _Optional[int] = ...) -> None: ...

class GroupInfo(_message.Message):
    __slots__ = ("name", "committed", "unread", "holder", "paused", "failure_reason")
    NAME_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    UNREAD_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    FAILURE_REASON_FIELD_NUMBER: _ClassVar[int]
    name: str
    committed: Position
    unread: int
    holder: str
    paused: Paused
    failure_reason: str
    def __init__(self, name: _Optional[str] = ..., committed: _Optional[_Union[Position, _Mapping]] = ..., unread: _Optional[int] = ..., holder: _Optional[str] = ..., paused: _Optional[_Union[Paused, _Mapping]] = ..., failure_reason: _Optional[str] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ("force", "expected_last")
    FORCE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_LAST_FIELD_NUMBER: _ClassVar[int]
    force: bool
    expected_last: Position
    def __init__(self, force: bool = ..., expected_last: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class List(_message.Message):
    __slots__ = ("prefix", "after", "limit", "unread")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    UNREAD_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    after: bytes
    limit: int
    unread: bool
    def __init__(self, prefix: _Optional[bytes] = ..., after: _Optional[bytes] = ..., limit: _Optional[int] = ..., unread: bool = ...) -> None: ...

class Listing(_message.Message):
    __slots__ = ("channels", "next", "children")
    CHANNELS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    CHILDREN_FIELD_NUMBER: _ClassVar[int]
    channels: _containers.RepeatedCompositeFieldContainer[ChannelInfo]
    next: bytes
    children: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, channels: _Optional[_Iterable[_Union[ChannelInfo, _Mapping]]] = ..., next: _Optional[bytes] = ..., children: _Optional[_Iterable[int]] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ("probe",)
    PROBE_FIELD_NUMBER: _ClassVar[int]
    probe: bool
    def __init__(self, probe: bool = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("node", "state", "detail", "cluster_version", "replicas", "counters", "disk", "topics", "timings", "has_nothing_planned", "newest_format", "peers", "joiners", "is_ready", "http_address", "pools", "erasure", "place", "first_place", "powered_on_at")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        SERVING: _ClassVar[NodeStatus.State]
        WAITING: _ClassVar[NodeStatus.State]
        CATCHING_UP: _ClassVar[NodeStatus.State]
    SERVING: NodeStatus.State
    WAITING: NodeStatus.State
    CATCHING_UP: NodeStatus.State
    class CountersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NODE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    TOPICS_FIELD_NUMBER: _ClassVar[int]
    TIMINGS_FIELD_NUMBER: _ClassVar[int]
    HAS_NOTHING_PLANNED_FIELD_NUMBER: _ClassVar[int]
    NEWEST_FORMAT_FIELD_NUMBER: _ClassVar[int]
    PEERS_FIELD_NUMBER: _ClassVar[int]
    JOINERS_FIELD_NUMBER: _ClassVar[int]
    IS_READY_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    POOLS_FIELD_NUMBER: _ClassVar[int]
    ERASURE_FIELD_NUMBER: _ClassVar[int]
    PLACE_FIELD_NUMBER: _ClassVar[int]
    FIRST_PLACE_FIELD_NUMBER: _ClassVar[int]
    POWERED_ON_AT_FIELD_NUMBER: _ClassVar[int]
    node: int
    state: NodeStatus.State
    detail: str
    cluster_version: int
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaStatus]
    counters: _containers.ScalarMap[str, int]
    disk: int
    topics: _containers.RepeatedCompositeFieldContainer[TopicCensus]
    timings: Timings
    has_nothing_planned: bool
    newest_format: int
    peers: _containers.RepeatedCompositeFieldContainer[PeerStatus]
    joiners: _containers.RepeatedCompositeFieldContainer[Joiner]
    is_ready: bool
    http_address: str
    pools: _containers.RepeatedCompositeFieldContainer[PoolCensus]
    erasure: ErasureStatus
    place: int
    first_place: int
    powered_on_at: int
    def __init__(self, node: _Optional[int] = ..., state: _Optional[_Union[NodeStatus.State, str]] = ..., detail: _Optional[str] = ..., cluster_version: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[ReplicaStatus, _Mapping]]] = ..., counters: _Optional[_Mapping[str, int]] = ..., disk: _Optional[int] = ..., topics: _Optional[_Iterable[_Union[TopicCensus, _Mapping]]] = ..., timings: _Optional[_Union[Timings, _Mapping]] = ..., has_nothing_planned: bool = ..., newest_format: _Optional[int] = ..., peers: _Optional[_Iterable[_Union[PeerStatus, _Mapping]]] = ..., joiners: _Optional[_Iterable[_Union[Joiner, _Mapping]]] = ..., is_ready: bool = ..., http_address: _Optional[str] = ..., pools: _Optional[_Iterable[_Union[PoolCensus, _Mapping]]] = ..., erasure: _Optional[_Union[ErasureStatus, _Mapping]] = ..., place: _Optional[int] = ..., first_place: _Optional[int] = ..., powered_on_at: _Optional[int] = ...) -> None: ...

class ErasureStatus(_message.Message):
    __slots__ = ("erased_before", "is_overdue", "has_set_aside", "stage", "done", "total", "obstacle", "shard")
    class Stage(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        IDLE: _ClassVar[ErasureStatus.Stage]
        ENDING_LOG: _ClassVar[ErasureStatus.Stage]
        RECORDS: _ClassVar[ErasureStatus.Stage]
        SEGMENTS: _ClassVar[ErasureStatus.Stage]
        INDEX: _ClassVar[ErasureStatus.Stage]
        SPARES: _ClassVar[ErasureStatus.Stage]
    IDLE: ErasureStatus.Stage
    ENDING_LOG: ErasureStatus.Stage
    RECORDS: ErasureStatus.Stage
    SEGMENTS: ErasureStatus.Stage
    INDEX: ErasureStatus.Stage
    SPARES: ErasureStatus.Stage
    class Obstacle(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NONE: _ClassVar[ErasureStatus.Obstacle]
        REPLICA_BEHIND: _ClassVar[ErasureStatus.Obstacle]
        LOG: _ClassVar[ErasureStatus.Obstacle]
        TRANSFER: _ClassVar[ErasureStatus.Obstacle]
        ROOM: _ClassVar[ErasureStatus.Obstacle]
        DAMAGE: _ClassVar[ErasureStatus.Obstacle]
        DEAD_WORKER: _ClassVar[ErasureStatus.Obstacle]
        BUCKET: _ClassVar[ErasureStatus.Obstacle]
    NONE: ErasureStatus.Obstacle
    REPLICA_BEHIND: ErasureStatus.Obstacle
    LOG: ErasureStatus.Obstacle
    TRANSFER: ErasureStatus.Obstacle
    ROOM: ErasureStatus.Obstacle
    DAMAGE: ErasureStatus.Obstacle
    DEAD_WORKER: ErasureStatus.Obstacle
    BUCKET: ErasureStatus.Obstacle
    ERASED_BEFORE_FIELD_NUMBER: _ClassVar[int]
    IS_OVERDUE_FIELD_NUMBER: _ClassVar[int]
    HAS_SET_ASIDE_FIELD_NUMBER: _ClassVar[int]
    STAGE_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    erased_before: int
    is_overdue: bool
    has_set_aside: bool
    stage: ErasureStatus.Stage
    done: int
    total: int
    obstacle: ErasureStatus.Obstacle
    shard: int
    def __init__(self, erased_before: _Optional[int] = ..., is_overdue: bool = ..., has_set_aside: bool = ..., stage: _Optional[_Union[ErasureStatus.Stage, str]] = ..., done: _Optional[int] = ..., total: _Optional[int] = ..., obstacle: _Optional[_Union[ErasureStatus.Obstacle, str]] = ..., shard: _Optional[int] = ...) -> None: ...

class PeerStatus(_message.Message):
    __slots__ = ("node", "is_heard", "is_waiting", "round_trip")
    NODE_FIELD_NUMBER: _ClassVar[int]
    IS_HEARD_FIELD_NUMBER: _ClassVar[int]
    IS_WAITING_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_FIELD_NUMBER: _ClassVar[int]
    node: int
    is_heard: bool
    is_waiting: bool
    round_trip: int
    def __init__(self, node: _Optional[int] = ..., is_heard: bool = ..., is_waiting: bool = ..., round_trip: _Optional[int] = ...) -> None: ...

class Joiner(_message.Message):
    __slots__ = ("address", "remedy")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    REMEDY_FIELD_NUMBER: _ClassVar[int]
    address: str
    remedy: str
    def __init__(self, address: _Optional[str] = ..., remedy: _Optional[str] = ...) -> None: ...

class PoolCensus(_message.Message):
    __slots__ = ("topic", "group", "members", "queued_channels")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    QUEUED_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    topic: str
    group: str
    members: int
    queued_channels: int
    def __init__(self, topic: _Optional[str] = ..., group: _Optional[str] = ..., members: _Optional[int] = ..., queued_channels: _Optional[int] = ...) -> None: ...

class TopicCensus(_message.Message):
    __slots__ = ("topic", "channels", "unread_channels", "unread_bytes", "suspended_channels", "parked_channels", "crash_looping_channels", "oldest_unread_age", "is_incomplete")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    CHANNELS_FIELD_NUMBER: _ClassVar[int]
    UNREAD_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    SUSPENDED_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    PARKED_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    CRASH_LOOPING_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_UNREAD_AGE_FIELD_NUMBER: _ClassVar[int]
    IS_INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    topic: str
    channels: int
    unread_channels: int
    unread_bytes: int
    suspended_channels: int
    parked_channels: int
    crash_looping_channels: int
    oldest_unread_age: int
    is_incomplete: bool
    def __init__(self, topic: _Optional[str] = ..., channels: _Optional[int] = ..., unread_channels: _Optional[int] = ..., unread_bytes: _Optional[int] = ..., suspended_channels: _Optional[int] = ..., parked_channels: _Optional[int] = ..., crash_looping_channels: _Optional[int] = ..., oldest_unread_age: _Optional[int] = ..., is_incomplete: bool = ...) -> None: ...

class Timings(_message.Message):
    __slots__ = ("acknowledgment", "live_delivery", "backlog_delivery", "sync", "stages")
    class StagesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Timing
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Timing, _Mapping]] = ...) -> None: ...
    ACKNOWLEDGMENT_FIELD_NUMBER: _ClassVar[int]
    LIVE_DELIVERY_FIELD_NUMBER: _ClassVar[int]
    BACKLOG_DELIVERY_FIELD_NUMBER: _ClassVar[int]
    SYNC_FIELD_NUMBER: _ClassVar[int]
    STAGES_FIELD_NUMBER: _ClassVar[int]
    acknowledgment: Timing
    live_delivery: Timing
    backlog_delivery: Timing
    sync: Timing
    stages: _containers.MessageMap[str, Timing]
    def __init__(self, acknowledgment: _Optional[_Union[Timing, _Mapping]] = ..., live_delivery: _Optional[_Union[Timing, _Mapping]] = ..., backlog_delivery: _Optional[_Union[Timing, _Mapping]] = ..., sync: _Optional[_Union[Timing, _Mapping]] = ..., stages: _Optional[_Mapping[str, Timing]] = ...) -> None: ...

class Timing(_message.Message):
    __slots__ = ("counts", "micros")
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    MICROS_FIELD_NUMBER: _ClassVar[int]
    counts: _containers.RepeatedScalarFieldContainer[int]
    micros: int
    def __init__(self, counts: _Optional[_Iterable[int]] = ..., micros: _Optional[int] = ...) -> None: ...

class Lag(_message.Message):
    __slots__ = ("node", "entries")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    node: int
    entries: int
    def __init__(self, node: _Optional[int] = ..., entries: _Optional[int] = ...) -> None: ...

class ReplicaStatus(_message.Message):
    __slots__ = ("shard", "role", "term", "leader", "last_index", "applied_index", "voters", "last_term", "unread_topics", "lags", "coming", "going", "service", "lacks_room", "repair", "end_hash", "durable_index")
    class Role(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        FOLLOWER: _ClassVar[ReplicaStatus.Role]
        LEADER: _ClassVar[ReplicaStatus.Role]
        CANDIDATE: _ClassVar[ReplicaStatus.Role]
        LEARNER: _ClassVar[ReplicaStatus.Role]
    FOLLOWER: ReplicaStatus.Role
    LEADER: ReplicaStatus.Role
    CANDIDATE: ReplicaStatus.Role
    LEARNER: ReplicaStatus.Role
    class Service(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNREPORTED: _ClassVar[ReplicaStatus.Service]
        SERVING: _ClassVar[ReplicaStatus.Service]
        UNPROVEN: _ClassVar[ReplicaStatus.Service]
        NOT_COMMITTING: _ClassVar[ReplicaStatus.Service]
        NOT_APPLYING: _ClassVar[ReplicaStatus.Service]
        NO_LEASE: _ClassVar[ReplicaStatus.Service]
        NOT_READING: _ClassVar[ReplicaStatus.Service]
        NO_CLOCK: _ClassVar[ReplicaStatus.Service]
        NO_ROOM: _ClassVar[ReplicaStatus.Service]
        SHEDDING: _ClassVar[ReplicaStatus.Service]
    UNREPORTED: ReplicaStatus.Service
    SERVING: ReplicaStatus.Service
    UNPROVEN: ReplicaStatus.Service
    NOT_COMMITTING: ReplicaStatus.Service
    NOT_APPLYING: ReplicaStatus.Service
    NO_LEASE: ReplicaStatus.Service
    NOT_READING: ReplicaStatus.Service
    NO_CLOCK: ReplicaStatus.Service
    NO_ROOM: ReplicaStatus.Service
    SHEDDING: ReplicaStatus.Service
    class Repair(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NONE: _ClassVar[ReplicaStatus.Repair]
        COPYING: _ClassVar[ReplicaStatus.Repair]
        WAITING: _ClassVar[ReplicaStatus.Repair]
    NONE: ReplicaStatus.Repair
    COPYING: ReplicaStatus.Repair
    WAITING: ReplicaStatus.Repair
    SHARD_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    APPLIED_INDEX_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    LAST_TERM_FIELD_NUMBER: _ClassVar[int]
    UNREAD_TOPICS_FIELD_NUMBER: _ClassVar[int]
    LAGS_FIELD_NUMBER: _ClassVar[int]
    COMING_FIELD_NUMBER: _ClassVar[int]
    GOING_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    LACKS_ROOM_FIELD_NUMBER: _ClassVar[int]
    REPAIR_FIELD_NUMBER: _ClassVar[int]
    END_HASH_FIELD_NUMBER: _ClassVar[int]
    DURABLE_INDEX_FIELD_NUMBER: _ClassVar[int]
    shard: int
    role: ReplicaStatus.Role
    term: int
    leader: int
    last_index: int
    applied_index: int
    voters: _containers.RepeatedScalarFieldContainer[int]
    last_term: int
    unread_topics: _containers.RepeatedCompositeFieldContainer[TopicCensus]
    lags: _containers.RepeatedCompositeFieldContainer[Lag]
    coming: _containers.RepeatedScalarFieldContainer[int]
    going: _containers.RepeatedScalarFieldContainer[int]
    service: ReplicaStatus.Service
    lacks_room: bool
    repair: ReplicaStatus.Repair
    end_hash: int
    durable_index: int
    def __init__(self, shard: _Optional[int] = ..., role: _Optional[_Union[ReplicaStatus.Role, str]] = ..., term: _Optional[int] = ..., leader: _Optional[int] = ..., last_index: _Optional[int] = ..., applied_index: _Optional[int] = ..., voters: _Optional[_Iterable[int]] = ..., last_term: _Optional[int] = ..., unread_topics: _Optional[_Iterable[_Union[TopicCensus, _Mapping]]] = ..., lags: _Optional[_Iterable[_Union[Lag, _Mapping]]] = ..., coming: _Optional[_Iterable[int]] = ..., going: _Optional[_Iterable[int]] = ..., service: _Optional[_Union[ReplicaStatus.Service, str]] = ..., lacks_room: bool = ..., repair: _Optional[_Union[ReplicaStatus.Repair, str]] = ..., end_hash: _Optional[int] = ..., durable_index: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "replaced_by", "retry_after", "caused_by")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    REPLACED_BY_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    CAUSED_BY_FIELD_NUMBER: _ClassVar[int]
    code: Code
    message: str
    replaced_by: int
    retry_after: int
    caused_by: Code
    def __init__(self, code: _Optional[_Union[Code, str]] = ..., message: _Optional[str] = ..., replaced_by: _Optional[int] = ..., retry_after: _Optional[int] = ..., caused_by: _Optional[_Union[Code, str]] = ...) -> None: ...
