/// <reference lib="esnext.disposable" preserve="true" />
/// <reference types="node" preserve="true" />

/** The client of Runnel. Start with `connect`. */

export { Admin, type NewTopic, type TopicChange } from "./admin.js";
export type { TokenOptions } from "./bearer.js";
export type { CallOptions } from "./calls.js";
export { Client, connect } from "./client.js";
export type {
  ChannelOptions,
  ClientOptions,
  GroupOptions,
  JoinOptions,
  LeaseOptions,
  ReadOptions,
  SendOptions,
  Servers,
  WriterOptions,
} from "./client.js";
export { ConditionFailed, EndOfChannel, HoldLost, Refused, RunnelError, Unknown } from "./errors.js";
export { History, type HistoryOptions, now } from "./history.js";
export { type CommitOptions, type FailOptions, Hold, type SuspendOptions, type WaitOptions } from "./hold.js";
export { Lease, type LeaseFollowOptions } from "./lease.js";
export type { Bytes, Headers } from "./limits.js";
export { nodeStatus, salvage, vouch } from "./node.js";
export { Loan, Pool, type RunOptions } from "./pool.js";
export type { Appended } from "./appended.js";
export type { AppendOptions, FollowOptions, Followed, Outgoing, Producer } from "./streams.js";
export type { TlsOptions } from "./tls.js";
export { ANY_GENERATION, Finished, Message, Position } from "./values.js";
export type {
  ChannelInfo,
  Form,
  GroupInfo,
  Held,
  Location,
  Page,
  Paused,
  Stats,
  Topic,
  TopicSettings,
} from "./values.js";
export { type WriteOptions, Writer } from "./writer.js";
export type { Cluster, Salvage } from "./wire/cluster.js";
export { Code, type NodeStatus } from "./wire/runnel.js";
