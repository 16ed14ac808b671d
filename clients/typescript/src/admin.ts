/** The calls that go to the control group: topics, members and the cluster's description. */

import { Call, type CallOptions } from "./calls.js";
import type { Engine } from "./engine.js";
import { Refused, handled, ignore } from "./errors.js";
import {
  CALL_OPTIONS,
  DEFAULT,
  MAX_UINT32,
  NO_SUBJECT,
  attemptWith,
  checkOptions,
  flag,
  integer,
  label,
  millisOrNever,
} from "./limits.js";
import { type Topic, type TopicSettings, millisFrom } from "./values.js";
import * as wire from "./wire/cluster.js";

const SETTINGS: readonly (keyof TopicSettings)[] = [
  "idle",
  "history",
  "maxAttempts",
  "backoff",
  "maxBackoff",
  "maxMessageBytes",
  "maxUnreadMessages",
  "maxUnreadBytes",
  "maxChannels",
  "maxTopicUnreadBytes",
  "quotaMessagesPerSecond",
  "quotaBytesPerSecond",
  "quotaConnections",
  "quotaStoredBytes",
  "holdsTurns",
];

export interface NewTopic extends Partial<TopicSettings> {
  /** The default is the one group `default`. With an empty list the topic has no groups. */
  groups?: readonly string[];
}

export interface TopicChange extends Partial<TopicSettings> {
  addGroups?: readonly string[];
  removeGroups?: readonly string[];
}

/** An operator's calls, as `client.admin`. */
export class Admin {
  readonly #engine: Engine;

  /** @internal */
  constructor(engine: Engine) {
    this.#engine = engine;
  }

  /** The settings that are absent take their defaults. */
  createTopic(name: string, topic: NewTopic = {}, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => {
      checkOptions(topic, [...SETTINGS, "groups"]);
      const { groups: addGroups = [DEFAULT] } = topic;
      const value = changeTo(name, { ...topic, addGroups });
      // The broker adds `default` when no group is named, and then applies the removals.
      if (!value.addGroups.length) value.removeGroups = [DEFAULT];
      return { $case: "createTopic", value };
    }, options);
  }

  /** The settings that are absent stay as they are. */
  setTopic(name: string, change: TopicChange, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => {
      checkOptions(change, [...SETTINGS, "addGroups", "removeGroups"]);
      return { $case: "setTopic", value: changeTo(name, change) };
    }, options);
  }

  /** Removes a topic and all of its channels, read or not. */
  deleteTopic(name: string, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => ({ $case: "deleteTopic", value: label("topic", name) }), options);
  }

  /** The cluster's members, shards and topics as they are now, in the words of `cluster.proto`. */
  describe(options: CallOptions = {}): Promise<wire.Cluster> {
    return attemptWith(options, CALL_OPTIONS, () =>
      this.#engine.ask(new Call(NO_SUBJECT, { $case: "describe", value: {} }), (cluster) => cluster, options),
    );
  }

  /** The topics as they are now. */
  topics(options: CallOptions = {}): Promise<Topic[]> {
    return handled(this.describe(options).then((cluster) => cluster.topics.map(topicFrom)));
  }

  /** Has a node's replicas moved to other nodes, and answers as soon as that is decided. */
  drainNode(node: number, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => ({ $case: "drainNode", value: uint32("a node's id", node) }), options);
  }

  /** Calls off a drain, or ends it, so that the node gets its share of replicas again. */
  undrainNode(node: number, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => ({ $case: "undrainNode", value: uint32("a node's id", node) }), options);
  }

  /** Forgets a node for good. Refused with `UNSAFE` until it has been drained. */
  removeNode(node: number, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => ({ $case: "removeNode", value: uint32("a node's id", node) }), options);
  }

  /** Sets how many milliseconds a node may be away before its replicas are rebuilt. At least 5,000. */
  setHealAfter(millis: number, options: CallOptions = {}): Promise<void> {
    return this.#ask(() => ({ $case: "healAfter", value: millisOrNever("healAfter", millis) }), options);
  }

  #ask(kind: () => wire.Admin["kind"], options: CallOptions): Promise<void> {
    return attemptWith(options, CALL_OPTIONS, () => {
      const call = new Call(NO_SUBJECT, { $case: "admin", value: { kind: kind() } });
      return this.#engine.ask(call, ignore, options);
    });
  }
}

function uint32(what: string, value: number): number {
  return integer(what, value, 0, MAX_UINT32);
}

function groupNames(groups: readonly string[] = []): string[] {
  if (!Array.isArray(groups)) throw new Refused("BAD_REQUEST", "groups must be a list of names");
  return Array.from(groups, (group) => label("group", group));
}

function changeTo(name: string, change: TopicChange): wire.TopicChange {
  const setting = <T>(
    key: Exclude<keyof TopicSettings, "holdsTurns">,
    convert: (what: string, value: number) => T,
  ) => {
    const value = change[key];
    return value === undefined ? undefined : convert(key, value);
  };
  return {
    name: label("topic", name),
    addGroups: groupNames(change.addGroups),
    removeGroups: groupNames(change.removeGroups),
    idle: setting("idle", millisOrNever),
    history: setting("history", millisOrNever),
    maxAttempts: setting("maxAttempts", uint32),
    backoff: setting("backoff", millisOrNever),
    maxBackoff: setting("maxBackoff", millisOrNever),
    maxMessageBytes: setting("maxMessageBytes", uint32),
    maxUnreadMessages: setting("maxUnreadMessages", (what, value) => BigInt(integer(what, value))),
    maxUnreadBytes: setting("maxUnreadBytes", (what, value) => BigInt(integer(what, value))),
    maxChannels: setting("maxChannels", (what, value) => BigInt(integer(what, value))),
    maxTopicUnreadBytes: setting("maxTopicUnreadBytes", (what, value) => BigInt(integer(what, value))),
    quotaMessagesPerSecond: setting("quotaMessagesPerSecond", (what, value) => BigInt(integer(what, value))),
    quotaBytesPerSecond: setting("quotaBytesPerSecond", (what, value) => BigInt(integer(what, value))),
    quotaConnections: setting("quotaConnections", (what, value) => BigInt(integer(what, value))),
    quotaStoredBytes: setting("quotaStoredBytes", (what, value) => BigInt(integer(what, value))),
    holdsTurns: change.holdsTurns === undefined ? undefined : flag("holdsTurns", change.holdsTurns),
  };
}

function topicFrom(topic: wire.Topic): Topic {
  return {
    name: topic.name,
    groups: topic.groups.map((group) => group.name),
    idle: millisFrom(topic.idle),
    history: millisFrom(topic.history),
    maxAttempts: topic.maxAttempts,
    backoff: millisFrom(topic.backoff),
    maxBackoff: millisFrom(topic.maxBackoff),
    maxMessageBytes: topic.maxMessageBytes,
    maxUnreadMessages: Number(topic.maxUnreadMessages),
    maxUnreadBytes: Number(topic.maxUnreadBytes),
    maxChannels: Number(topic.maxChannels),
    maxTopicUnreadBytes: Number(topic.maxTopicUnreadBytes),
    quotaMessagesPerSecond: Number(topic.quotaMessagesPerSecond),
    quotaBytesPerSecond: Number(topic.quotaBytesPerSecond),
    quotaConnections: Number(topic.quotaConnections),
    quotaStoredBytes: Number(topic.quotaStoredBytes),
    holdsTurns: topic.holdsTurns,
  };
}
