/**
 * Questions for one node about itself.
 *
 * Each takes a connection of its own and needs no leader, for they matter most when the cluster is unwell.
 */

import { type TokenOptions, provide, sourceOf } from "./bearer.js";
import type { CallOptions } from "./calls.js";
import { Dialer, newClientId, splitAddress } from "./dialer.js";
import { Engine } from "./engine.js";
import { Refused } from "./errors.js";
import * as limits from "./limits.js";
import { Tls, type TlsOptions } from "./tls.js";
import { Salvage } from "./wire/cluster.js";
import { type NodeStatus, Request } from "./wire/runnel.js";

type NodeOptions = CallOptions &
  TlsOptions &
  TokenOptions & {
    /** The id of the member to ask, if `address` is a load balancer's or another node's, which then relays. */
    node?: number;
  };

/** Asks the node at `address` for its state, its replicas and its counters. */
export function nodeStatus(address: string, options: NodeOptions = {}): Promise<NodeStatus> {
  return ask(address, { $case: "status", value: { probe: false } }, options);
}

/**
 * Gives a waiting node an operator's word that its disk is current, and returns its status. Vouching for a
 * disk that was rolled back can lose acknowledged messages.
 */
export function vouch(address: string, options: NodeOptions = {}): Promise<NodeStatus> {
  return ask(address, { $case: "vouch", value: {} }, options);
}

/**
 * Orders a node to have its cluster go on without majorities that are lost, and returns its status. This
 * can lose acknowledged messages. `runnel cluster salvage` works out such an order.
 */
export async function salvage(
  address: string,
  order: Partial<Salvage>,
  options: NodeOptions = {},
): Promise<NodeStatus> {
  // An order that can't be encoded must fail here, and not when the socket is ready.
  const bytes = Salvage.encode({ ...Salvage.decode(new Uint8Array()), ...order }).finish();
  return ask(address, { $case: "salvage", value: Salvage.decode(bytes) }, options);
}

async function ask(address: string, kind: Request["kind"], options: NodeOptions): Promise<NodeStatus> {
  limits.checkOptions(options, [...limits.CALL_OPTIONS, "tls", "tlsName", "token", "node"]);
  const { node } = options;
  if (node !== undefined && !(Number.isInteger(node) && node > 0 && node < 2 ** 32)) {
    throw new Refused("BAD_REQUEST", "`node` must be the id of a member");
  }
  const token = await provide(
    sourceOf(options),
    limits.timeout(options.timeout ?? limits.DEFAULT_TIMEOUT_MS),
    options.signal,
  ).catch((cause: unknown) => {
    throw new Refused("UNAUTHENTICATED", `no access token was provided: ${cause}`, { cause });
  });
  splitAddress(address);
  const engine = new Engine({
    dialer: new Dialer(Tls.of(options)),
    timeout: limits.DEFAULT_TIMEOUT_MS,
    token,
  });
  const request = Request.encode({ kind }).finish();
  return engine.call(
    (call, _, timeout) =>
      engine.commands.ask(call, timeout, address, node ?? 0, newClientId(), token, request),
    (status: NodeStatus) => status,
    options,
  );
}
