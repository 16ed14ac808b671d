// Generated from crates/client-bridge/src/records.rs, which describes each record. Do not edit.

import { type Reader, Writer } from "./batch.js";

export class Commands extends Writer {
  send(call: number, madeAt: number, timeout: number, topic: Uint8Array | string, channel: Uint8Array | string, body: Uint8Array | string, headers: Uint8Array | string): void {
    this.begin(0, 41);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putBytes(25, topic);
    this.putBytes(29, channel);
    this.putBytes(33, body);
    this.putBytes(37, headers);
  }
  commit(call: number, madeAt: number, timeout: number, hold: number, life: number, seq: number): void {
    this.begin(1, 45);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putU32(25, hold);
    this.putU64(29, life);
    this.putU64(37, seq);
  }
  taken(hold: number): void {
    this.begin(2, 5);
    this.putU32(1, hold);
  }
  call(call: number, madeAt: number, timeout: number, request: Uint8Array | string): void {
    this.begin(3, 29);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putBytes(25, request);
  }
  callHold(call: number, madeAt: number, timeout: number, hold: number, request: Uint8Array | string): void {
    this.begin(4, 33);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putU32(25, hold);
    this.putBytes(29, request);
  }
  take(hold: number): void {
    this.begin(5, 5);
    this.putU32(1, hold);
  }
  giveBack(hold: number, round: number, event: Uint8Array | string): void {
    this.begin(6, 17);
    this.putU32(1, hold);
    this.putU64(5, round);
    this.putBytes(13, event);
  }
  release(hold: number): void {
    this.begin(7, 5);
    this.putU32(1, hold);
  }
  refuse(call: number, topic: Uint8Array | string, channel: Uint8Array | string, error: Uint8Array | string): void {
    this.begin(8, 21);
    this.putU64(1, call);
    this.putBytes(9, topic);
    this.putBytes(13, channel);
    this.putBytes(17, error);
  }
  seen(call: number): void {
    this.begin(9, 9);
    this.putU64(1, call);
  }
  dropped(call: number): void {
    this.begin(10, 9);
    this.putU64(1, call);
  }
  cancel(call: number): void {
    this.begin(11, 9);
    this.putU64(1, call);
  }
  withdraw(call: number): void {
    this.begin(12, 9);
    this.putU64(1, call);
  }
  join(member: number, topic: Uint8Array | string, group: Uint8Array | string, prefix: Uint8Array | string, room: number, deadline: number, turn: number, keepsAlive: boolean): void {
    this.begin(13, 34);
    this.putU64(1, member);
    this.putBytes(9, topic);
    this.putBytes(13, group);
    this.putBytes(17, prefix);
    this.putU32(21, room);
    this.putU32(25, deadline);
    this.putU32(29, turn);
    this.putBool(33, keepsAlive);
  }
  takeLoan(member: number): void {
    this.begin(14, 9);
    this.putU64(1, member);
  }
  leave(member: number): void {
    this.begin(15, 9);
    this.putU64(1, member);
  }
  locate(topic: Uint8Array | string, channel: Uint8Array | string): void {
    this.begin(16, 9);
    this.putBytes(1, topic);
    this.putBytes(5, channel);
  }
  count(): void {
    this.begin(17, 1);
  }
  token(isOk: boolean, text: string): void {
    this.begin(18, 6);
    this.putBool(1, isOk);
    this.putText(2, text);
  }
  connected(connection: number): void {
    this.begin(19, 9);
    this.putU64(1, connection);
  }
  received(connection: number, data: Uint8Array | string): void {
    this.begin(20, 13);
    this.putU64(1, connection);
    this.putBytes(9, data);
  }
  congested(connection: number, isFull: boolean): void {
    this.begin(21, 10);
    this.putU64(1, connection);
    this.putBool(9, isFull);
  }
  disconnected(connection: number, cause: string): void {
    this.begin(22, 13);
    this.putU64(1, connection);
    this.putText(9, cause);
  }
  flush(): void {
    this.begin(23, 1);
  }
  wake(): void {
    this.begin(24, 1);
  }
  start(servers: string, client: Uint8Array | string, name: string, cluster: string, token: string, hasProvider: boolean, timeout: number, window: number, maxQueuedCalls: number, maxQueuedBytes: number, lingers: boolean, epoch: number, recordedAs: string): void {
    this.begin(25, 63);
    this.putText(1, servers);
    this.putBytes(5, client);
    this.putText(9, name);
    this.putText(13, cluster);
    this.putText(17, token);
    this.putBool(21, hasProvider);
    this.putF64(22, timeout);
    this.putU32(30, window);
    this.putU64(34, maxQueuedCalls);
    this.putU64(42, maxQueuedBytes);
    this.putBool(50, lingers);
    this.putF64(51, epoch);
    this.putText(59, recordedAs);
  }
  ask(call: number, timeout: number, address: string, node: number, client: Uint8Array | string, token: string, request: Uint8Array | string): void {
    this.begin(26, 37);
    this.putU64(1, call);
    this.putF64(9, timeout);
    this.putText(17, address);
    this.putU32(21, node);
    this.putBytes(25, client);
    this.putText(29, token);
    this.putBytes(33, request);
  }
  close(): void {
    this.begin(27, 1);
  }
  abort(isForked: boolean): void {
    this.begin(28, 2);
    this.putBool(1, isForked);
  }
  room(call: number, madeAt: number, timeout: number, topic: Uint8Array | string, channel: Uint8Array | string): void {
    this.begin(29, 33);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putBytes(25, topic);
    this.putBytes(29, channel);
  }
  turns(call: number, madeAt: number, time: number, request: Uint8Array | string): void {
    this.begin(30, 29);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putU64(17, time);
    this.putBytes(25, request);
  }
  chunk(attempt: number, json: Uint8Array | string): void {
    this.begin(31, 13);
    this.putU64(1, attempt);
    this.putBytes(9, json);
  }
  pull(call: number): void {
    this.begin(32, 9);
    this.putU64(1, call);
  }
  drain(call: number, limit: number): void {
    this.begin(33, 17);
    this.putU64(1, call);
    this.putF64(9, limit);
  }
  callOff(call: number): void {
    this.begin(34, 9);
    this.putU64(1, call);
  }
  commitLazily(call: number, madeAt: number, timeout: number, hold: number, life: number, seq: number): void {
    this.begin(35, 45);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putU32(25, hold);
    this.putU64(29, life);
    this.putU64(37, seq);
  }
  hasten(hold: number): void {
    this.begin(36, 5);
    this.putU32(1, hold);
  }
  openWriter(writer: number, topic: Uint8Array | string, channel: Uint8Array | string): void {
    this.begin(37, 17);
    this.putU64(1, writer);
    this.putBytes(9, topic);
    this.putBytes(13, channel);
  }
  put(call: number, madeAt: number, timeout: number, writer: number, body: Uint8Array | string, headers: Uint8Array | string): void {
    this.begin(38, 41);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putU64(25, writer);
    this.putBytes(33, body);
    this.putBytes(37, headers);
  }
  refusePut(call: number, writer: number, error: Uint8Array | string): void {
    this.begin(39, 21);
    this.putU64(1, call);
    this.putU64(9, writer);
    this.putBytes(17, error);
  }
  awaitWriter(call: number, writer: number, untilStored: boolean): void {
    this.begin(40, 18);
    this.putU64(1, call);
    this.putU64(9, writer);
    this.putBool(17, untilStored);
  }
  releaseWriter(writer: number): void {
    this.begin(41, 9);
    this.putU64(1, writer);
  }
  fetch(call: number, madeAt: number, timeout: number, request: Uint8Array | string): void {
    this.begin(42, 29);
    this.putU64(1, call);
    this.putF64(9, madeAt);
    this.putF64(17, timeout);
    this.putBytes(25, request);
  }
  openTail(tail: number, timeout: number, request: Uint8Array | string): void {
    this.begin(43, 21);
    this.putU64(1, tail);
    this.putF64(9, timeout);
    this.putBytes(17, request);
  }
  continueTail(tail: number): void {
    this.begin(44, 9);
    this.putU64(1, tail);
  }
  closeTail(tail: number): void {
    this.begin(45, 9);
    this.putU64(1, tail);
  }
  setFlushInterval(writer: number, interval: number): void {
    this.begin(46, 17);
    this.putU64(1, writer);
    this.putF64(9, interval);
  }
  nameTask(task: number, isStretch: boolean): void {
    this.begin(47, 10);
    this.putU64(1, task);
    this.putBool(9, isStretch);
  }
}

/** Bytes are views of the core's memory, which last only until the handler returns. */
export interface Events {
  onSent(call: number, life: number, seq: number): void;
  onDone(call: number): void;
  onMessage(hold: number, life: number, seq: number, time: number, round: number, body: Uint8Array, headers: Uint8Array): void;
  onWrite(connection: number, data: Uint8Array): void;
  onPulled(call: number, data: Uint8Array): void;
  onFlushWanted(): void;
  onAlarm(moment: number): void;
  onAnswered(call: number, answer: Uint8Array): void;
  onUnmet(call: number, error: Uint8Array, appended: Uint8Array): void;
  onAttached(call: number, hold: number, held: Uint8Array): void;
  onMore(hold: number): void;
  onRevoked(hold: number): void;
  onTook(hold: number, round: number, event: Uint8Array): void;
  onLost(hold: number, error: Uint8Array): void;
  onUndone(hold: number, life: number, seq: number): void;
  onLendable(member: number): void;
  onLent(member: number, hold: number, channel: Uint8Array, held: Uint8Array): void;
  onDismissed(member: number, error: Uint8Array): void;
  onLocated(info: Uint8Array): void;
  onCounted(reconnects: number, retries: number, queuedCalls: number, callsInFlight: number): void;
  onStatus(call: number, status: Uint8Array): void;
  onConnect(connection: number, address: string): void;
  onDisconnect(connection: number): void;
  onTokenWanted(): void;
  onRecord(line: string): void;
  onClosed(error: Uint8Array): void;
  onReturned(call: number, json: string): void;
  onAttemptBegun(call: number, attempt: number, turn: string): void;
  onAttemptIdle(attempt: number): void;
  onAttemptCancelled(attempt: number): void;
  onProblem(call: number, conversation: string, error: Uint8Array): void;
  onWarning(text: string): void;
  onCrowded(writer: number): void;
  onStored(writer: number, count: number): void;
  onItem(life: number, seq: number, time: number, round: number, body: Uint8Array, headers: Uint8Array): void;
  onTailMessage(tail: number, life: number, seq: number, time: number, generation: number, body: Uint8Array, headers: Uint8Array): void;
  onTailPaused(tail: number): void;
  onTailEnded(tail: number, error: Uint8Array): void;
}

export function dispatch(batch: Reader, to: Events): void {
  while (batch.hasMore()) {
    switch (batch.tag()) {
      case 0:
        batch.begin(25);
        to.onSent(batch.getU64(1), batch.getU64(9), batch.getU64(17));
        break;
      case 1:
        batch.begin(9);
        to.onDone(batch.getU64(1));
        break;
      case 2:
        batch.begin(45);
        to.onMessage(batch.getU32(1), batch.getU64(5), batch.getU64(13), batch.getU64(21), batch.getU64(29), batch.getBytes(37), batch.getBytes(41));
        break;
      case 3:
        batch.begin(13);
        to.onWrite(batch.getU64(1), batch.getBytes(9));
        break;
      case 4:
        batch.begin(13);
        to.onPulled(batch.getU64(1), batch.getBytes(9));
        break;
      case 5:
        batch.begin(1);
        to.onFlushWanted();
        break;
      case 6:
        batch.begin(9);
        to.onAlarm(batch.getF64(1));
        break;
      case 7:
        batch.begin(13);
        to.onAnswered(batch.getU64(1), batch.getBytes(9));
        break;
      case 8:
        batch.begin(17);
        to.onUnmet(batch.getU64(1), batch.getBytes(9), batch.getBytes(13));
        break;
      case 9:
        batch.begin(17);
        to.onAttached(batch.getU64(1), batch.getU32(9), batch.getBytes(13));
        break;
      case 10:
        batch.begin(5);
        to.onMore(batch.getU32(1));
        break;
      case 11:
        batch.begin(5);
        to.onRevoked(batch.getU32(1));
        break;
      case 12:
        batch.begin(17);
        to.onTook(batch.getU32(1), batch.getU64(5), batch.getBytes(13));
        break;
      case 13:
        batch.begin(9);
        to.onLost(batch.getU32(1), batch.getBytes(5));
        break;
      case 14:
        batch.begin(21);
        to.onUndone(batch.getU32(1), batch.getU64(5), batch.getU64(13));
        break;
      case 15:
        batch.begin(9);
        to.onLendable(batch.getU64(1));
        break;
      case 16:
        batch.begin(21);
        to.onLent(batch.getU64(1), batch.getU32(9), batch.getBytes(13), batch.getBytes(17));
        break;
      case 17:
        batch.begin(13);
        to.onDismissed(batch.getU64(1), batch.getBytes(9));
        break;
      case 18:
        batch.begin(5);
        to.onLocated(batch.getBytes(1));
        break;
      case 19:
        batch.begin(33);
        to.onCounted(batch.getU64(1), batch.getU64(9), batch.getU64(17), batch.getU64(25));
        break;
      case 20:
        batch.begin(13);
        to.onStatus(batch.getU64(1), batch.getBytes(9));
        break;
      case 21:
        batch.begin(13);
        to.onConnect(batch.getU64(1), batch.getText(9));
        break;
      case 22:
        batch.begin(9);
        to.onDisconnect(batch.getU64(1));
        break;
      case 23:
        batch.begin(1);
        to.onTokenWanted();
        break;
      case 24:
        batch.begin(5);
        to.onRecord(batch.getText(1));
        break;
      case 25:
        batch.begin(5);
        to.onClosed(batch.getBytes(1));
        break;
      case 26:
        batch.begin(13);
        to.onReturned(batch.getU64(1), batch.getText(9));
        break;
      case 27:
        batch.begin(21);
        to.onAttemptBegun(batch.getU64(1), batch.getU64(9), batch.getText(17));
        break;
      case 28:
        batch.begin(9);
        to.onAttemptIdle(batch.getU64(1));
        break;
      case 29:
        batch.begin(9);
        to.onAttemptCancelled(batch.getU64(1));
        break;
      case 30:
        batch.begin(17);
        to.onProblem(batch.getU64(1), batch.getText(9), batch.getBytes(13));
        break;
      case 31:
        batch.begin(5);
        to.onWarning(batch.getText(1));
        break;
      case 32:
        batch.begin(9);
        to.onCrowded(batch.getU64(1));
        break;
      case 33:
        batch.begin(17);
        to.onStored(batch.getU64(1), batch.getU64(9));
        break;
      case 34:
        batch.begin(41);
        to.onItem(batch.getU64(1), batch.getU64(9), batch.getU64(17), batch.getU64(25), batch.getBytes(33), batch.getBytes(37));
        break;
      case 35:
        batch.begin(49);
        to.onTailMessage(batch.getU64(1), batch.getU64(9), batch.getU64(17), batch.getU64(25), batch.getU64(33), batch.getBytes(41), batch.getBytes(45));
        break;
      case 36:
        batch.begin(9);
        to.onTailPaused(batch.getU64(1));
        break;
      case 37:
        batch.begin(13);
        to.onTailEnded(batch.getU64(1), batch.getBytes(9));
        break;
      default:
        throw new Error("an event's tag is unknown");
    }
  }
}
