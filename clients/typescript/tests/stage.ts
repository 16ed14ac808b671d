/** Nodes that say only what a test tells them to, apart from their `Welcome`. Shard 1 owns every hash. */

import { equal } from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, type Socket, createServer } from "node:net";

import { Client, type ClientOptions, type Code, type Hold } from "../dist/index.js";
import type { CallKind, CallOf } from "../dist/limits.js";
import { Cluster, Member, Shard } from "../dist/wire/cluster.js";
import * as wire from "../dist/wire/runnel.js";
import { PATIENCE_MS, until } from "./cluster.js";
import { PREAMBLE, Splitter, framed } from "./frames.js";

type AnswerKind = NonNullable<wire.Answer["kind"]>;
type RequestKind = NonNullable<wire.Request["kind"]>;
export type EventKind = NonNullable<wire.Event["kind"]>;

const EMPTY = new Uint8Array();
export const TOKEN = 7n;

export class Node {
  socket: Socket | undefined;
  connections = 0;
  /** How many more times it takes the client's access token for expired. */
  refusals = 0;
  /** The client's id in the latest `Hello`. */
  clientId = "";
  readonly requests: RequestKind[] = [];
  readonly server = createServer({ noDelay: true }, (socket) => this.#accept(socket)).listen(0, "127.0.0.1");

  constructor(
    public id: number,
    public cluster: Cluster,
  ) {}

  get address(): string {
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** In one frame. */
  send(...events: EventKind[]): void {
    this.socket!.write(
      framed(wire.ServerFrame.encode({ events: events.map((kind) => ({ kind })) }).finish()),
    );
  }

  /** The next request, which must be of this kind. */
  async expect<K extends RequestKind["$case"]>(
    kind: K,
  ): Promise<Extract<RequestKind, { $case: K }>["value"]> {
    await until(() => this.requests.length);
    const request = this.requests.shift()!;
    equal(request.$case, kind);
    return request.value as never;
  }

  async call<K extends CallKind["$case"]>(kind: K): Promise<wire.Call & { kind: CallOf<K> }> {
    const call = await this.expect("call");
    equal(call.kind?.$case, kind);
    return call as never;
  }

  async open({ term = 1n, session = 1n, lastCall = 0n, invites = false } = {}): Promise<void> {
    const { shard, attempt } = await this.expect("open");
    this.send({ $case: "opened", value: { shard, term, session, attempt, lastCall, invites, endHash: 0 } });
  }

  #accept(socket: Socket): void {
    const splitter = new Splitter();
    let skip = PREAMBLE.length;
    socket.on("error", () => socket.destroy());
    socket.on("data", (bytes) => {
      const frames = splitter.push(bytes.subarray(skip));
      skip = Math.max(skip - bytes.length, 0);
      for (const { kind } of frames.flatMap((frame) => wire.ClientFrame.decode(frame).requests)) {
        // A scripted node relays nothing.
        if (kind?.$case === "hello" && kind.value.relayTo) return void socket.destroy();
        if (kind?.$case === "hello") {
          this.socket = socket;
          if (this.refusals) {
            this.refusals--;
            return this.send({ $case: "fatal", value: { code: "TOKEN_EXPIRED", message: "as scripted" } });
          }
          this.connections++;
          this.clientId = Buffer.from(kind.value.client).toString("hex");
          const routes = this.cluster.shards.map(({ id }) => ({ shard: id, term: 1n, leader: 1 }));
          this.send({
            $case: "welcome",
            value: { node: this.id, cluster: this.cluster, routes, expiresIn: 0n },
          });
        } else if (kind?.$case === "ping") this.send({ $case: "pong", value: {} });
        else this.requests.push(kind!);
      }
    });
  }
}

/** Nodes 1 and 2 have the shards, and 1 leads. Node 3 is a member without any. */
export async function stage(options: ClientOptions = {}, firstHashes = [0]) {
  const shards = [0, ...firstHashes].map((firstHash, id) => ({
    ...Shard.decode(EMPTY),
    id,
    firstHash,
    nodes: [1, 2],
  }));
  const cluster: Cluster = { ...Cluster.decode(EMPTY), id: 2n ** 64n - 2n, version: 1n, lastNode: 3, shards };
  const nodes = [new Node(1, cluster), new Node(2, cluster), new Node(3, cluster)] as const;
  await Promise.all(nodes.map((node) => once(node.server, "listening")));
  cluster.members = nodes.map(({ id, address }) => ({ ...Member.decode(EMPTY), id, address }));
  const [one, two, three] = nodes;
  const client = new Client(one.address, { timeout: PATIENCE_MS, ...options });
  await client.ready();
  return {
    client,
    cluster,
    one,
    two,
    three,
    /** Attaches, and has the messages 1 to `count` arrive with the answer. */
    async hold(count = 0): Promise<Hold> {
      const hold = client.attach("chat");
      await one.open();
      one.send(
        held(await one.call("attach")),
        ...Array.from({ length: count }, (_, index) => delivery(index + 1)),
      );
      return hold;
    },
    [Symbol.dispose]() {
      client.abort();
      for (const node of nodes) node.server.close();
    },
  };
}

export function answer(
  { shard, number }: wire.Call,
  kind: AnswerKind = { $case: "done", value: {} },
): EventKind {
  return { $case: "answer", value: { shard, number, kind } };
}

export function refused({ shard, number }: wire.Call, code: Code): EventKind {
  return {
    $case: "answer",
    value: { shard, number, kind: { $case: "refused", value: { code, message: "no" } } },
  };
}

export function at(seq: number): wire.Position {
  return { life: 1n, seq: BigInt(seq) };
}

export function sent(call: wire.Call, seq: number): EventKind {
  return answer(call, { $case: "sent", value: at(seq) });
}

export function held(call: wire.Call, round = 1n, token = TOKEN): EventKind {
  return answer(call, {
    $case: "held",
    value: { token, round, committed: at(0), paused: undefined },
  });
}

export function delivery(seq: number, token = TOKEN): EventKind {
  const message = { position: at(seq), time: 0n, body: Buffer.from(`${seq}`), headers: [] };
  return { $case: "delivery", value: { shard: 1, token, message, writerTag: 0 } };
}

export function finished(seq: number): EventKind {
  return { $case: "finished", value: { shard: 1, token: TOKEN, end: at(seq) } };
}

export function interrupt(code?: Code): EventKind {
  return { $case: "interrupt", value: { shard: 1, token: TOKEN, lost: code && { code, message: "over" } } };
}

export function route(term: bigint, leader: number): EventKind {
  return { $case: "route", value: { shard: 1, term, leader } };
}
