from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Cluster(_message.Message):
    __slots__ = ("id", "version", "members", "shards", "topics", "last_id", "last_node", "heal_after", "topics_version", "epoch", "replaced_ids", "replaced_epochs", "surviving_disks", "erase_within", "erase_before", "backed_up_at", "drained_zones", "shard_places", "splits_by_order_only", "founders", "bucket", "cold_after", "diffs_from", "removals", "topic_index", "has_earlier_topics", "active_format", "required_format", "hides_topics")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    TOPICS_FIELD_NUMBER: _ClassVar[int]
    LAST_ID_FIELD_NUMBER: _ClassVar[int]
    LAST_NODE_FIELD_NUMBER: _ClassVar[int]
    HEAL_AFTER_FIELD_NUMBER: _ClassVar[int]
    TOPICS_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REPLACED_IDS_FIELD_NUMBER: _ClassVar[int]
    REPLACED_EPOCHS_FIELD_NUMBER: _ClassVar[int]
    SURVIVING_DISKS_FIELD_NUMBER: _ClassVar[int]
    ERASE_WITHIN_FIELD_NUMBER: _ClassVar[int]
    ERASE_BEFORE_FIELD_NUMBER: _ClassVar[int]
    BACKED_UP_AT_FIELD_NUMBER: _ClassVar[int]
    DRAINED_ZONES_FIELD_NUMBER: _ClassVar[int]
    SHARD_PLACES_FIELD_NUMBER: _ClassVar[int]
    SPLITS_BY_ORDER_ONLY_FIELD_NUMBER: _ClassVar[int]
    FOUNDERS_FIELD_NUMBER: _ClassVar[int]
    BUCKET_FIELD_NUMBER: _ClassVar[int]
    COLD_AFTER_FIELD_NUMBER: _ClassVar[int]
    DIFFS_FROM_FIELD_NUMBER: _ClassVar[int]
    REMOVALS_FIELD_NUMBER: _ClassVar[int]
    TOPIC_INDEX_FIELD_NUMBER: _ClassVar[int]
    HAS_EARLIER_TOPICS_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_FORMAT_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_FORMAT_FIELD_NUMBER: _ClassVar[int]
    HIDES_TOPICS_FIELD_NUMBER: _ClassVar[int]
    id: int
    version: int
    members: _containers.RepeatedCompositeFieldContainer[Member]
    shards: _containers.RepeatedCompositeFieldContainer[Shard]
    topics: _containers.RepeatedCompositeFieldContainer[Topic]
    last_id: int
    last_node: int
    heal_after: int
    topics_version: int
    epoch: int
    replaced_ids: _containers.RepeatedScalarFieldContainer[int]
    replaced_epochs: _containers.RepeatedScalarFieldContainer[int]
    surviving_disks: _containers.RepeatedScalarFieldContainer[int]
    erase_within: int
    erase_before: int
    backed_up_at: int
    drained_zones: _containers.RepeatedScalarFieldContainer[str]
    shard_places: _containers.RepeatedScalarFieldContainer[int]
    splits_by_order_only: bool
    founders: int
    bucket: str
    cold_after: int
    diffs_from: int
    removals: _containers.RepeatedCompositeFieldContainer[Removal]
    topic_index: TopicIndex
    has_earlier_topics: bool
    active_format: int
    required_format: int
    hides_topics: bool
    def __init__(self, id: _Optional[int] = ..., version: _Optional[int] = ..., members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[Shard, _Mapping]]] = ..., topics: _Optional[_Iterable[_Union[Topic, _Mapping]]] = ..., last_id: _Optional[int] = ..., last_node: _Optional[int] = ..., heal_after: _Optional[int] = ..., topics_version: _Optional[int] = ..., epoch: _Optional[int] = ..., replaced_ids: _Optional[_Iterable[int]] = ..., replaced_epochs: _Optional[_Iterable[int]] = ..., surviving_disks: _Optional[_Iterable[int]] = ..., erase_within: _Optional[int] = ..., erase_before: _Optional[int] = ..., backed_up_at: _Optional[int] = ..., drained_zones: _Optional[_Iterable[str]] = ..., shard_places: _Optional[_Iterable[int]] = ..., splits_by_order_only: bool = ..., founders: _Optional[int] = ..., bucket: _Optional[str] = ..., cold_after: _Optional[int] = ..., diffs_from: _Optional[int] = ..., removals: _Optional[_Iterable[_Union[Removal, _Mapping]]] = ..., topic_index: _Optional[_Union[TopicIndex, _Mapping]] = ..., has_earlier_topics: bool = ..., active_format: _Optional[int] = ..., required_format: _Optional[int] = ..., hides_topics: bool = ...) -> None: ...

class Removal(_message.Message):
    __slots__ = ("version", "member", "topic", "process", "time")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    PROCESS_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    version: int
    member: int
    topic: int
    process: int
    time: int
    def __init__(self, version: _Optional[int] = ..., member: _Optional[int] = ..., topic: _Optional[int] = ..., process: _Optional[int] = ..., time: _Optional[int] = ...) -> None: ...

class TopicIndex(_message.Message):
    __slots__ = ("by_name", "bytes")
    BY_NAME_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    by_name: _containers.RepeatedScalarFieldContainer[int]
    bytes: int
    def __init__(self, by_name: _Optional[_Iterable[int]] = ..., bytes: _Optional[int] = ...) -> None: ...

class ClusterDiff(_message.Message):
    __slots__ = ("base_version", "changed")
    BASE_VERSION_FIELD_NUMBER: _ClassVar[int]
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    base_version: int
    changed: Cluster
    def __init__(self, base_version: _Optional[int] = ..., changed: _Optional[_Union[Cluster, _Mapping]] = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("id", "address", "founding_disk", "zone", "draining", "dead", "witnesses", "next_witnesses", "witnesses_version", "emptied_version", "changed_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    FOUNDING_DISK_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    DEAD_FIELD_NUMBER: _ClassVar[int]
    WITNESSES_FIELD_NUMBER: _ClassVar[int]
    NEXT_WITNESSES_FIELD_NUMBER: _ClassVar[int]
    WITNESSES_VERSION_FIELD_NUMBER: _ClassVar[int]
    EMPTIED_VERSION_FIELD_NUMBER: _ClassVar[int]
    CHANGED_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    address: str
    founding_disk: int
    zone: str
    draining: bool
    dead: bool
    witnesses: _containers.RepeatedScalarFieldContainer[int]
    next_witnesses: _containers.RepeatedScalarFieldContainer[int]
    witnesses_version: int
    emptied_version: int
    changed_version: int
    def __init__(self, id: _Optional[int] = ..., address: _Optional[str] = ..., founding_disk: _Optional[int] = ..., zone: _Optional[str] = ..., draining: bool = ..., dead: bool = ..., witnesses: _Optional[_Iterable[int]] = ..., next_witnesses: _Optional[_Iterable[int]] = ..., witnesses_version: _Optional[int] = ..., emptied_version: _Optional[int] = ..., changed_version: _Optional[int] = ...) -> None: ...

class Shard(_message.Message):
    __slots__ = ("id", "first_hash", "nodes", "founders", "joining", "leaving", "moved_version", "salvaged_version", "salvaged_disk", "doubted_version", "parent", "is_pending", "changed_version", "heat")
    ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_HASH_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    FOUNDERS_FIELD_NUMBER: _ClassVar[int]
    JOINING_FIELD_NUMBER: _ClassVar[int]
    LEAVING_FIELD_NUMBER: _ClassVar[int]
    MOVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    SALVAGED_VERSION_FIELD_NUMBER: _ClassVar[int]
    SALVAGED_DISK_FIELD_NUMBER: _ClassVar[int]
    DOUBTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    CHANGED_VERSION_FIELD_NUMBER: _ClassVar[int]
    HEAT_FIELD_NUMBER: _ClassVar[int]
    id: int
    first_hash: int
    nodes: _containers.RepeatedScalarFieldContainer[int]
    founders: _containers.RepeatedScalarFieldContainer[int]
    joining: _containers.RepeatedScalarFieldContainer[int]
    leaving: _containers.RepeatedScalarFieldContainer[int]
    moved_version: int
    salvaged_version: int
    salvaged_disk: int
    doubted_version: int
    parent: int
    is_pending: bool
    changed_version: int
    heat: int
    def __init__(self, id: _Optional[int] = ..., first_hash: _Optional[int] = ..., nodes: _Optional[_Iterable[int]] = ..., founders: _Optional[_Iterable[int]] = ..., joining: _Optional[_Iterable[int]] = ..., leaving: _Optional[_Iterable[int]] = ..., moved_version: _Optional[int] = ..., salvaged_version: _Optional[int] = ..., salvaged_disk: _Optional[int] = ..., doubted_version: _Optional[int] = ..., parent: _Optional[int] = ..., is_pending: bool = ..., changed_version: _Optional[int] = ..., heat: _Optional[int] = ...) -> None: ...

class Topic(_message.Message):
    __slots__ = ("id", "name", "idle", "history", "groups", "max_attempts", "backoff", "max_backoff", "max_message_bytes", "max_unread_messages", "max_unread_bytes", "max_channels", "max_topic_unread_bytes", "holds_turns", "quota_messages_per_second", "quota_bytes_per_second", "quota_connections", "quota_stored_bytes", "changed_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    IDLE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    BACKOFF_FIELD_NUMBER: _ClassVar[int]
    MAX_BACKOFF_FIELD_NUMBER: _ClassVar[int]
    MAX_MESSAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_UNREAD_MESSAGES_FIELD_NUMBER: _ClassVar[int]
    MAX_UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    MAX_TOPIC_UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    HOLDS_TURNS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_MESSAGES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    QUOTA_CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CHANGED_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    name: str
    idle: int
    history: int
    groups: _containers.RepeatedCompositeFieldContainer[Group]
    max_attempts: int
    backoff: int
    max_backoff: int
    max_message_bytes: int
    max_unread_messages: int
    max_unread_bytes: int
    max_channels: int
    max_topic_unread_bytes: int
    holds_turns: bool
    quota_messages_per_second: int
    quota_bytes_per_second: int
    quota_connections: int
    quota_stored_bytes: int
    changed_version: int
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., idle: _Optional[int] = ..., history: _Optional[int] = ..., groups: _Optional[_Iterable[_Union[Group, _Mapping]]] = ..., max_attempts: _Optional[int] = ..., backoff: _Optional[int] = ..., max_backoff: _Optional[int] = ..., max_message_bytes: _Optional[int] = ..., max_unread_messages: _Optional[int] = ..., max_unread_bytes: _Optional[int] = ..., max_channels: _Optional[int] = ..., max_topic_unread_bytes: _Optional[int] = ..., holds_turns: bool = ..., quota_messages_per_second: _Optional[int] = ..., quota_bytes_per_second: _Optional[int] = ..., quota_connections: _Optional[int] = ..., quota_stored_bytes: _Optional[int] = ..., changed_version: _Optional[int] = ...) -> None: ...

class Quota(_message.Message):
    __slots__ = ("messages_per_second", "bytes_per_second", "connections", "stored_bytes")
    MESSAGES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    messages_per_second: int
    bytes_per_second: int
    connections: int
    stored_bytes: int
    def __init__(self, messages_per_second: _Optional[int] = ..., bytes_per_second: _Optional[int] = ..., connections: _Optional[int] = ..., stored_bytes: _Optional[int] = ...) -> None: ...

class Payer(_message.Message):
    __slots__ = ("subject", "quota", "name", "skips_rates")
    SUBJECT_FIELD_NUMBER: _ClassVar[int]
    QUOTA_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SKIPS_RATES_FIELD_NUMBER: _ClassVar[int]
    subject: int
    quota: Quota
    name: str
    skips_rates: bool
    def __init__(self, subject: _Optional[int] = ..., quota: _Optional[_Union[Quota, _Mapping]] = ..., name: _Optional[str] = ..., skips_rates: bool = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ("id", "name")
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    id: int
    name: str
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

class Admin(_message.Message):
    __slots__ = ("create_topic", "set_topic", "delete_topic", "drain_node", "undrain_node", "remove_node", "heal_after", "erase_within", "erase", "backed_up_at", "drain_zone", "undrain_zone", "split_shard", "auto_split", "bucket", "cold_after", "finalize")
    CREATE_TOPIC_FIELD_NUMBER: _ClassVar[int]
    SET_TOPIC_FIELD_NUMBER: _ClassVar[int]
    DELETE_TOPIC_FIELD_NUMBER: _ClassVar[int]
    DRAIN_NODE_FIELD_NUMBER: _ClassVar[int]
    UNDRAIN_NODE_FIELD_NUMBER: _ClassVar[int]
    REMOVE_NODE_FIELD_NUMBER: _ClassVar[int]
    HEAL_AFTER_FIELD_NUMBER: _ClassVar[int]
    ERASE_WITHIN_FIELD_NUMBER: _ClassVar[int]
    ERASE_FIELD_NUMBER: _ClassVar[int]
    BACKED_UP_AT_FIELD_NUMBER: _ClassVar[int]
    DRAIN_ZONE_FIELD_NUMBER: _ClassVar[int]
    UNDRAIN_ZONE_FIELD_NUMBER: _ClassVar[int]
    SPLIT_SHARD_FIELD_NUMBER: _ClassVar[int]
    AUTO_SPLIT_FIELD_NUMBER: _ClassVar[int]
    BUCKET_FIELD_NUMBER: _ClassVar[int]
    COLD_AFTER_FIELD_NUMBER: _ClassVar[int]
    FINALIZE_FIELD_NUMBER: _ClassVar[int]
    create_topic: TopicChange
    set_topic: TopicChange
    delete_topic: str
    drain_node: int
    undrain_node: int
    remove_node: int
    heal_after: int
    erase_within: int
    erase: bool
    backed_up_at: int
    drain_zone: str
    undrain_zone: str
    split_shard: int
    auto_split: bool
    bucket: str
    cold_after: int
    finalize: int
    def __init__(self, create_topic: _Optional[_Union[TopicChange, _Mapping]] = ..., set_topic: _Optional[_Union[TopicChange, _Mapping]] = ..., delete_topic: _Optional[str] = ..., drain_node: _Optional[int] = ..., undrain_node: _Optional[int] = ..., remove_node: _Optional[int] = ..., heal_after: _Optional[int] = ..., erase_within: _Optional[int] = ..., erase: bool = ..., backed_up_at: _Optional[int] = ..., drain_zone: _Optional[str] = ..., undrain_zone: _Optional[str] = ..., split_shard: _Optional[int] = ..., auto_split: bool = ..., bucket: _Optional[str] = ..., cold_after: _Optional[int] = ..., finalize: _Optional[int] = ...) -> None: ...

class TopicChange(_message.Message):
    __slots__ = ("name", "idle", "history", "add_groups", "remove_groups", "max_attempts", "backoff", "max_backoff", "max_message_bytes", "max_unread_messages", "max_unread_bytes", "max_channels", "max_topic_unread_bytes", "holds_turns", "quota_messages_per_second", "quota_bytes_per_second", "quota_connections", "quota_stored_bytes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    IDLE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    ADD_GROUPS_FIELD_NUMBER: _ClassVar[int]
    REMOVE_GROUPS_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    BACKOFF_FIELD_NUMBER: _ClassVar[int]
    MAX_BACKOFF_FIELD_NUMBER: _ClassVar[int]
    MAX_MESSAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_UNREAD_MESSAGES_FIELD_NUMBER: _ClassVar[int]
    MAX_UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_CHANNELS_FIELD_NUMBER: _ClassVar[int]
    MAX_TOPIC_UNREAD_BYTES_FIELD_NUMBER: _ClassVar[int]
    HOLDS_TURNS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_MESSAGES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    QUOTA_CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    idle: int
    history: int
    add_groups: _containers.RepeatedScalarFieldContainer[str]
    remove_groups: _containers.RepeatedScalarFieldContainer[str]
    max_attempts: int
    backoff: int
    max_backoff: int
    max_message_bytes: int
    max_unread_messages: int
    max_unread_bytes: int
    max_channels: int
    max_topic_unread_bytes: int
    holds_turns: bool
    quota_messages_per_second: int
    quota_bytes_per_second: int
    quota_connections: int
    quota_stored_bytes: int
    def __init__(self, name: _Optional[str] = ..., idle: _Optional[int] = ..., history: _Optional[int] = ..., add_groups: _Optional[_Iterable[str]] = ..., remove_groups: _Optional[_Iterable[str]] = ..., max_attempts: _Optional[int] = ..., backoff: _Optional[int] = ..., max_backoff: _Optional[int] = ..., max_message_bytes: _Optional[int] = ..., max_unread_messages: _Optional[int] = ..., max_unread_bytes: _Optional[int] = ..., max_channels: _Optional[int] = ..., max_topic_unread_bytes: _Optional[int] = ..., holds_turns: bool = ..., quota_messages_per_second: _Optional[int] = ..., quota_bytes_per_second: _Optional[int] = ..., quota_connections: _Optional[int] = ..., quota_stored_bytes: _Optional[int] = ...) -> None: ...

class Salvage(_message.Message):
    __slots__ = ("cluster_id", "cluster_version", "lost", "sources", "doubted", "salvaged", "surviving_disks")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    SOURCES_FIELD_NUMBER: _ClassVar[int]
    DOUBTED_FIELD_NUMBER: _ClassVar[int]
    SALVAGED_FIELD_NUMBER: _ClassVar[int]
    SURVIVING_DISKS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    cluster_version: int
    lost: _containers.RepeatedScalarFieldContainer[int]
    sources: _containers.RepeatedCompositeFieldContainer[Source]
    doubted: _containers.RepeatedScalarFieldContainer[int]
    salvaged: Cluster
    surviving_disks: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, cluster_id: _Optional[int] = ..., cluster_version: _Optional[int] = ..., lost: _Optional[_Iterable[int]] = ..., sources: _Optional[_Iterable[_Union[Source, _Mapping]]] = ..., doubted: _Optional[_Iterable[int]] = ..., salvaged: _Optional[_Union[Cluster, _Mapping]] = ..., surviving_disks: _Optional[_Iterable[int]] = ...) -> None: ...

class Source(_message.Message):
    __slots__ = ("shard", "node", "disk")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    shard: int
    node: int
    disk: int
    def __init__(self, shard: _Optional[int] = ..., node: _Optional[int] = ..., disk: _Optional[int] = ...) -> None: ...

class BackupStep(_message.Message):
    __slots__ = ("id", "kind", "pause_limit", "cluster_version")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        POLL: _ClassVar[BackupStep.Kind]
        PREPARE: _ClassVar[BackupStep.Kind]
        PAUSE: _ClassVar[BackupStep.Kind]
        RESUME: _ClassVar[BackupStep.Kind]
    POLL: BackupStep.Kind
    PREPARE: BackupStep.Kind
    PAUSE: BackupStep.Kind
    RESUME: BackupStep.Kind
    ID_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    PAUSE_LIMIT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    kind: BackupStep.Kind
    pause_limit: int
    cluster_version: int
    def __init__(self, id: _Optional[int] = ..., kind: _Optional[_Union[BackupStep.Kind, str]] = ..., pause_limit: _Optional[int] = ..., cluster_version: _Optional[int] = ...) -> None: ...

class BackupStatus(_message.Message):
    __slots__ = ("stage", "cuts", "cluster", "format", "time")
    class Stage(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NONE: _ClassVar[BackupStatus.Stage]
        BUSY: _ClassVar[BackupStatus.Stage]
        PREPARING: _ClassVar[BackupStatus.Stage]
        PREPARED: _ClassVar[BackupStatus.Stage]
        PAUSED: _ClassVar[BackupStatus.Stage]
        SAVING: _ClassVar[BackupStatus.Stage]
        SAVED: _ClassVar[BackupStatus.Stage]
    NONE: BackupStatus.Stage
    BUSY: BackupStatus.Stage
    PREPARING: BackupStatus.Stage
    PREPARED: BackupStatus.Stage
    PAUSED: BackupStatus.Stage
    SAVING: BackupStatus.Stage
    SAVED: BackupStatus.Stage
    class Cut(_message.Message):
        __slots__ = ("shard", "term", "index", "is_proven", "end_hash")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        TERM_FIELD_NUMBER: _ClassVar[int]
        INDEX_FIELD_NUMBER: _ClassVar[int]
        IS_PROVEN_FIELD_NUMBER: _ClassVar[int]
        END_HASH_FIELD_NUMBER: _ClassVar[int]
        shard: int
        term: int
        index: int
        is_proven: bool
        end_hash: int
        def __init__(self, shard: _Optional[int] = ..., term: _Optional[int] = ..., index: _Optional[int] = ..., is_proven: bool = ..., end_hash: _Optional[int] = ...) -> None: ...
    STAGE_FIELD_NUMBER: _ClassVar[int]
    CUTS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    FORMAT_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    stage: BackupStatus.Stage
    cuts: _containers.RepeatedCompositeFieldContainer[BackupStatus.Cut]
    cluster: Cluster
    format: int
    time: int
    def __init__(self, stage: _Optional[_Union[BackupStatus.Stage, str]] = ..., cuts: _Optional[_Iterable[_Union[BackupStatus.Cut, _Mapping]]] = ..., cluster: _Optional[_Union[Cluster, _Mapping]] = ..., format: _Optional[int] = ..., time: _Optional[int] = ...) -> None: ...

class BackupQuery(_message.Message):
    __slots__ = ("id", "shard", "query")
    ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    QUERY_FIELD_NUMBER: _ClassVar[int]
    id: int
    shard: int
    query: bytes
    def __init__(self, id: _Optional[int] = ..., shard: _Optional[int] = ..., query: _Optional[bytes] = ...) -> None: ...
