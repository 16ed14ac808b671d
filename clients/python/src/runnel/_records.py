"""Generated from crates/client-bridge/src/records.rs, which describes each record. Do not edit."""

from struct import Struct
from typing import Protocol

_pack_send = Struct("<BQddIIII").pack
_pack_commit = Struct("<BQddIQQ").pack
_pack_taken = Struct("<BI").pack
_pack_call = Struct("<BQddI").pack
_pack_call_hold = Struct("<BQddII").pack
_pack_take = Struct("<BI").pack
_pack_give_back = Struct("<BIQI").pack
_pack_release = Struct("<BI").pack
_pack_refuse = Struct("<BQIII").pack
_pack_seen = Struct("<BQ").pack
_pack_dropped = Struct("<BQ").pack
_pack_cancel = Struct("<BQ").pack
_pack_withdraw = Struct("<BQ").pack
_pack_join = Struct("<BQIIIIII?").pack
_pack_take_loan = Struct("<BQ").pack
_pack_leave = Struct("<BQ").pack
_pack_locate = Struct("<BII").pack
_pack_count = Struct("<B").pack
_pack_token = Struct("<B?I").pack
_pack_connected = Struct("<BQ").pack
_pack_received = Struct("<BQI").pack
_pack_congested = Struct("<BQ?").pack
_pack_disconnected = Struct("<BQI").pack
_pack_flush = Struct("<B").pack
_pack_wake = Struct("<B").pack
_pack_start = Struct("<BIIIII?dIQQ?dI").pack
_pack_ask = Struct("<BQdIIIII").pack
_pack_close = Struct("<B").pack
_pack_abort = Struct("<B?").pack
_pack_room = Struct("<BQddII").pack
_pack_turns = Struct("<BQdQI").pack
_pack_chunk = Struct("<BQI").pack
_pack_pull = Struct("<BQ").pack
_pack_drain = Struct("<BQd").pack
_pack_call_off = Struct("<BQ").pack
_pack_commit_lazily = Struct("<BQddIQQ").pack
_pack_hasten = Struct("<BI").pack
_pack_open_writer = Struct("<BQII").pack
_pack_put = Struct("<BQddQII").pack
_pack_refuse_put = Struct("<BQQI").pack
_pack_await_writer = Struct("<BQQ?").pack
_pack_release_writer = Struct("<BQ").pack
_pack_fetch = Struct("<BQddI").pack
_pack_open_tail = Struct("<BQdI").pack
_pack_continue_tail = Struct("<BQ").pack
_pack_close_tail = Struct("<BQ").pack
_pack_set_flush_interval = Struct("<BQd").pack
_pack_name_task = Struct("<BQ?").pack
_unpack_from_sent = Struct("<BQQQ").unpack_from
_unpack_from_done = Struct("<BQ").unpack_from
_unpack_from_message = Struct("<BIQQQQII").unpack_from
_unpack_from_write = Struct("<BQI").unpack_from
_unpack_from_pulled = Struct("<BQI").unpack_from
_unpack_from_flush_wanted = Struct("<B").unpack_from
_unpack_from_alarm = Struct("<Bd").unpack_from
_unpack_from_answered = Struct("<BQI").unpack_from
_unpack_from_unmet = Struct("<BQII").unpack_from
_unpack_from_attached = Struct("<BQII").unpack_from
_unpack_from_more = Struct("<BI").unpack_from
_unpack_from_revoked = Struct("<BI").unpack_from
_unpack_from_took = Struct("<BIQI").unpack_from
_unpack_from_lost = Struct("<BII").unpack_from
_unpack_from_undone = Struct("<BIQQ").unpack_from
_unpack_from_lendable = Struct("<BQ").unpack_from
_unpack_from_lent = Struct("<BQIII").unpack_from
_unpack_from_dismissed = Struct("<BQI").unpack_from
_unpack_from_located = Struct("<BI").unpack_from
_unpack_from_counted = Struct("<BQQQQ").unpack_from
_unpack_from_status = Struct("<BQI").unpack_from
_unpack_from_connect = Struct("<BQI").unpack_from
_unpack_from_disconnect = Struct("<BQ").unpack_from
_unpack_from_token_wanted = Struct("<B").unpack_from
_unpack_from_record = Struct("<BI").unpack_from
_unpack_from_closed = Struct("<BI").unpack_from
_unpack_from_returned = Struct("<BQI").unpack_from
_unpack_from_attempt_begun = Struct("<BQQI").unpack_from
_unpack_from_attempt_idle = Struct("<BQ").unpack_from
_unpack_from_attempt_cancelled = Struct("<BQ").unpack_from
_unpack_from_problem = Struct("<BQII").unpack_from
_unpack_from_warning = Struct("<BI").unpack_from
_unpack_from_crowded = Struct("<BQ").unpack_from
_unpack_from_stored = Struct("<BQQ").unpack_from
_unpack_from_item = Struct("<BQQQQII").unpack_from
_unpack_from_tail_message = Struct("<BQQQQQII").unpack_from
_unpack_from_tail_paused = Struct("<BQ").unpack_from
_unpack_from_tail_ended = Struct("<BQI").unpack_from


def send(call: int, made_at: float, timeout: float, topic: bytes, channel: bytes, body: bytes, headers: bytes) -> bytes:
    return _pack_send(0, call, made_at, timeout, len(topic), len(channel), len(body), len(headers)) + topic + channel + body + headers


def commit(call: int, made_at: float, timeout: float, hold: int, life: int, seq: int) -> bytes:
    return _pack_commit(1, call, made_at, timeout, hold, life, seq)


def taken(hold: int) -> bytes:
    return _pack_taken(2, hold)


def call(call: int, made_at: float, timeout: float, request: bytes) -> bytes:
    return _pack_call(3, call, made_at, timeout, len(request)) + request


def call_hold(call: int, made_at: float, timeout: float, hold: int, request: bytes) -> bytes:
    return _pack_call_hold(4, call, made_at, timeout, hold, len(request)) + request


def take(hold: int) -> bytes:
    return _pack_take(5, hold)


def give_back(hold: int, round: int, event: bytes) -> bytes:
    return _pack_give_back(6, hold, round, len(event)) + event


def release(hold: int) -> bytes:
    return _pack_release(7, hold)


def refuse(call: int, topic: bytes, channel: bytes, error: bytes) -> bytes:
    return _pack_refuse(8, call, len(topic), len(channel), len(error)) + topic + channel + error


def seen(call: int) -> bytes:
    return _pack_seen(9, call)


def dropped(call: int) -> bytes:
    return _pack_dropped(10, call)


def cancel(call: int) -> bytes:
    return _pack_cancel(11, call)


def withdraw(call: int) -> bytes:
    return _pack_withdraw(12, call)


def join(member: int, topic: bytes, group: bytes, prefix: bytes, room: int, deadline: int, turn: int, keeps_alive: bool) -> bytes:
    return _pack_join(13, member, len(topic), len(group), len(prefix), room, deadline, turn, keeps_alive) + topic + group + prefix


def take_loan(member: int) -> bytes:
    return _pack_take_loan(14, member)


def leave(member: int) -> bytes:
    return _pack_leave(15, member)


def locate(topic: bytes, channel: bytes) -> bytes:
    return _pack_locate(16, len(topic), len(channel)) + topic + channel


def count() -> bytes:
    return _pack_count(17)


def token(is_ok: bool, text: str) -> bytes:
    text_utf8 = text.encode(errors="replace")
    return _pack_token(18, is_ok, len(text_utf8)) + text_utf8


def connected(connection: int) -> bytes:
    return _pack_connected(19, connection)


def received(connection: int, data: bytes) -> bytes:
    return _pack_received(20, connection, len(data)) + data


def congested(connection: int, is_full: bool) -> bytes:
    return _pack_congested(21, connection, is_full)


def disconnected(connection: int, cause: str) -> bytes:
    cause_utf8 = cause.encode(errors="replace")
    return _pack_disconnected(22, connection, len(cause_utf8)) + cause_utf8


def flush() -> bytes:
    return _pack_flush(23)


def wake() -> bytes:
    return _pack_wake(24)


def start(servers: str, client: bytes, name: str, cluster: str, token: str, has_provider: bool, timeout: float, window: int, max_queued_calls: int, max_queued_bytes: int, lingers: bool, epoch: float, recorded_as: str) -> bytes:
    servers_utf8 = servers.encode(errors="replace")
    name_utf8 = name.encode(errors="replace")
    cluster_utf8 = cluster.encode(errors="replace")
    token_utf8 = token.encode(errors="replace")
    recorded_as_utf8 = recorded_as.encode(errors="replace")
    return _pack_start(25, len(servers_utf8), len(client), len(name_utf8), len(cluster_utf8), len(token_utf8), has_provider, timeout, window, max_queued_calls, max_queued_bytes, lingers, epoch, len(recorded_as_utf8)) + servers_utf8 + client + name_utf8 + cluster_utf8 + token_utf8 + recorded_as_utf8


def ask(call: int, timeout: float, address: str, node: int, client: bytes, token: str, request: bytes) -> bytes:
    address_utf8 = address.encode(errors="replace")
    token_utf8 = token.encode(errors="replace")
    return _pack_ask(26, call, timeout, len(address_utf8), node, len(client), len(token_utf8), len(request)) + address_utf8 + client + token_utf8 + request


def close() -> bytes:
    return _pack_close(27)


def abort(is_forked: bool) -> bytes:
    return _pack_abort(28, is_forked)


def room(call: int, made_at: float, timeout: float, topic: bytes, channel: bytes) -> bytes:
    return _pack_room(29, call, made_at, timeout, len(topic), len(channel)) + topic + channel


def turns(call: int, made_at: float, time: int, request: bytes) -> bytes:
    return _pack_turns(30, call, made_at, time, len(request)) + request


def chunk(attempt: int, json: bytes) -> bytes:
    return _pack_chunk(31, attempt, len(json)) + json


def pull(call: int) -> bytes:
    return _pack_pull(32, call)


def drain(call: int, limit: float) -> bytes:
    return _pack_drain(33, call, limit)


def call_off(call: int) -> bytes:
    return _pack_call_off(34, call)


def commit_lazily(call: int, made_at: float, timeout: float, hold: int, life: int, seq: int) -> bytes:
    return _pack_commit_lazily(35, call, made_at, timeout, hold, life, seq)


def hasten(hold: int) -> bytes:
    return _pack_hasten(36, hold)


def open_writer(writer: int, topic: bytes, channel: bytes) -> bytes:
    return _pack_open_writer(37, writer, len(topic), len(channel)) + topic + channel


def put(call: int, made_at: float, timeout: float, writer: int, body: bytes, headers: bytes) -> bytes:
    return _pack_put(38, call, made_at, timeout, writer, len(body), len(headers)) + body + headers


def refuse_put(call: int, writer: int, error: bytes) -> bytes:
    return _pack_refuse_put(39, call, writer, len(error)) + error


def await_writer(call: int, writer: int, until_stored: bool) -> bytes:
    return _pack_await_writer(40, call, writer, until_stored)


def release_writer(writer: int) -> bytes:
    return _pack_release_writer(41, writer)


def fetch(call: int, made_at: float, timeout: float, request: bytes) -> bytes:
    return _pack_fetch(42, call, made_at, timeout, len(request)) + request


def open_tail(tail: int, timeout: float, request: bytes) -> bytes:
    return _pack_open_tail(43, tail, timeout, len(request)) + request


def continue_tail(tail: int) -> bytes:
    return _pack_continue_tail(44, tail)


def close_tail(tail: int) -> bytes:
    return _pack_close_tail(45, tail)


def set_flush_interval(writer: int, interval: float) -> bytes:
    return _pack_set_flush_interval(46, writer, interval)


def name_task(task: int, is_stretch: bool) -> bytes:
    return _pack_name_task(47, task, is_stretch)


class Events(Protocol):
    def on_sent(self, call: int, life: int, seq: int) -> None: ...
    def on_done(self, call: int) -> None: ...
    def on_message(self, hold: int, life: int, seq: int, time: int, round: int, body: bytes, headers: bytes) -> None: ...
    def on_write(self, connection: int, data: bytes) -> None: ...
    def on_pulled(self, call: int, data: bytes) -> None: ...
    def on_flush_wanted(self) -> None: ...
    def on_alarm(self, moment: float) -> None: ...
    def on_answered(self, call: int, answer: bytes) -> None: ...
    def on_unmet(self, call: int, error: bytes, appended: bytes) -> None: ...
    def on_attached(self, call: int, hold: int, held: bytes) -> None: ...
    def on_more(self, hold: int) -> None: ...
    def on_revoked(self, hold: int) -> None: ...
    def on_took(self, hold: int, round: int, event: bytes) -> None: ...
    def on_lost(self, hold: int, error: bytes) -> None: ...
    def on_undone(self, hold: int, life: int, seq: int) -> None: ...
    def on_lendable(self, member: int) -> None: ...
    def on_lent(self, member: int, hold: int, channel: bytes, held: bytes) -> None: ...
    def on_dismissed(self, member: int, error: bytes) -> None: ...
    def on_located(self, info: bytes) -> None: ...
    def on_counted(self, reconnects: int, retries: int, queued_calls: int, calls_in_flight: int) -> None: ...
    def on_status(self, call: int, status: bytes) -> None: ...
    def on_connect(self, connection: int, address: str) -> None: ...
    def on_disconnect(self, connection: int) -> None: ...
    def on_token_wanted(self) -> None: ...
    def on_record(self, line: str) -> None: ...
    def on_closed(self, error: bytes) -> None: ...
    def on_returned(self, call: int, json: str) -> None: ...
    def on_attempt_begun(self, call: int, attempt: int, turn: str) -> None: ...
    def on_attempt_idle(self, attempt: int) -> None: ...
    def on_attempt_cancelled(self, attempt: int) -> None: ...
    def on_problem(self, call: int, conversation: str, error: bytes) -> None: ...
    def on_warning(self, text: str) -> None: ...
    def on_crowded(self, writer: int) -> None: ...
    def on_stored(self, writer: int, count: int) -> None: ...
    def on_item(self, life: int, seq: int, time: int, round: int, body: bytes, headers: bytes) -> None: ...
    def on_tail_message(self, tail: int, life: int, seq: int, time: int, generation: int, body: bytes, headers: bytes) -> None: ...
    def on_tail_paused(self, tail: int) -> None: ...
    def on_tail_ended(self, tail: int, error: bytes) -> None: ...


def dispatch(batch: bytes, to: Events) -> None:
    at, end = 0, len(batch)
    while at < end:
        tag = batch[at]
        if tag == 0:
            _, call, life, seq = _unpack_from_sent(batch, at)
            at += 25
            to.on_sent(call, life, seq)
        elif tag == 1:
            _, call = _unpack_from_done(batch, at)
            at += 9
            to.on_done(call)
        elif tag == 2:
            _, hold, life, seq, time, round, body, headers = _unpack_from_message(batch, at)
            at += 45
            to.on_message(hold, life, seq, time, round, batch[at : (at := at + body)], batch[at : (at := at + headers)])
        elif tag == 34:
            _, life, seq, time, round, body, headers = _unpack_from_item(batch, at)
            at += 41
            to.on_item(life, seq, time, round, batch[at : (at := at + body)], batch[at : (at := at + headers)])
        elif tag == 35:
            _, tail, life, seq, time, generation, body, headers = _unpack_from_tail_message(batch, at)
            at += 49
            to.on_tail_message(tail, life, seq, time, generation, batch[at : (at := at + body)], batch[at : (at := at + headers)])
        elif tag == 3:
            _, connection, data = _unpack_from_write(batch, at)
            at += 13
            to.on_write(connection, batch[at : (at := at + data)])
        elif tag == 4:
            _, call, data = _unpack_from_pulled(batch, at)
            at += 13
            to.on_pulled(call, batch[at : (at := at + data)])
        elif tag == 5:
            at += 1
            to.on_flush_wanted()
        elif tag == 6:
            _, moment = _unpack_from_alarm(batch, at)
            at += 9
            to.on_alarm(moment)
        elif tag == 7:
            _, call, answer = _unpack_from_answered(batch, at)
            at += 13
            to.on_answered(call, batch[at : (at := at + answer)])
        elif tag == 8:
            _, call, error, appended = _unpack_from_unmet(batch, at)
            at += 17
            to.on_unmet(call, batch[at : (at := at + error)], batch[at : (at := at + appended)])
        elif tag == 9:
            _, call, hold, held = _unpack_from_attached(batch, at)
            at += 17
            to.on_attached(call, hold, batch[at : (at := at + held)])
        elif tag == 10:
            _, hold = _unpack_from_more(batch, at)
            at += 5
            to.on_more(hold)
        elif tag == 11:
            _, hold = _unpack_from_revoked(batch, at)
            at += 5
            to.on_revoked(hold)
        elif tag == 12:
            _, hold, round, event = _unpack_from_took(batch, at)
            at += 17
            to.on_took(hold, round, batch[at : (at := at + event)])
        elif tag == 13:
            _, hold, error = _unpack_from_lost(batch, at)
            at += 9
            to.on_lost(hold, batch[at : (at := at + error)])
        elif tag == 14:
            _, hold, life, seq = _unpack_from_undone(batch, at)
            at += 21
            to.on_undone(hold, life, seq)
        elif tag == 15:
            _, member = _unpack_from_lendable(batch, at)
            at += 9
            to.on_lendable(member)
        elif tag == 16:
            _, member, hold, channel, held = _unpack_from_lent(batch, at)
            at += 21
            to.on_lent(member, hold, batch[at : (at := at + channel)], batch[at : (at := at + held)])
        elif tag == 17:
            _, member, error = _unpack_from_dismissed(batch, at)
            at += 13
            to.on_dismissed(member, batch[at : (at := at + error)])
        elif tag == 18:
            _, info = _unpack_from_located(batch, at)
            at += 5
            to.on_located(batch[at : (at := at + info)])
        elif tag == 19:
            _, reconnects, retries, queued_calls, calls_in_flight = _unpack_from_counted(batch, at)
            at += 33
            to.on_counted(reconnects, retries, queued_calls, calls_in_flight)
        elif tag == 20:
            _, call, status = _unpack_from_status(batch, at)
            at += 13
            to.on_status(call, batch[at : (at := at + status)])
        elif tag == 21:
            _, connection, address = _unpack_from_connect(batch, at)
            at += 13
            to.on_connect(connection, batch[at : (at := at + address)].decode())
        elif tag == 22:
            _, connection = _unpack_from_disconnect(batch, at)
            at += 9
            to.on_disconnect(connection)
        elif tag == 23:
            at += 1
            to.on_token_wanted()
        elif tag == 24:
            _, line = _unpack_from_record(batch, at)
            at += 5
            to.on_record(batch[at : (at := at + line)].decode())
        elif tag == 25:
            _, error = _unpack_from_closed(batch, at)
            at += 5
            to.on_closed(batch[at : (at := at + error)])
        elif tag == 26:
            _, call, json = _unpack_from_returned(batch, at)
            at += 13
            to.on_returned(call, batch[at : (at := at + json)].decode())
        elif tag == 27:
            _, call, attempt, turn = _unpack_from_attempt_begun(batch, at)
            at += 21
            to.on_attempt_begun(call, attempt, batch[at : (at := at + turn)].decode())
        elif tag == 28:
            _, attempt = _unpack_from_attempt_idle(batch, at)
            at += 9
            to.on_attempt_idle(attempt)
        elif tag == 29:
            _, attempt = _unpack_from_attempt_cancelled(batch, at)
            at += 9
            to.on_attempt_cancelled(attempt)
        elif tag == 30:
            _, call, conversation, error = _unpack_from_problem(batch, at)
            at += 17
            to.on_problem(call, batch[at : (at := at + conversation)].decode(), batch[at : (at := at + error)])
        elif tag == 31:
            _, text = _unpack_from_warning(batch, at)
            at += 5
            to.on_warning(batch[at : (at := at + text)].decode())
        elif tag == 32:
            _, writer = _unpack_from_crowded(batch, at)
            at += 9
            to.on_crowded(writer)
        elif tag == 33:
            _, writer, count = _unpack_from_stored(batch, at)
            at += 17
            to.on_stored(writer, count)
        elif tag == 36:
            _, tail = _unpack_from_tail_paused(batch, at)
            at += 9
            to.on_tail_paused(tail)
        elif tag == 37:
            _, tail, error = _unpack_from_tail_ended(batch, at)
            at += 13
            to.on_tail_ended(tail, batch[at : (at := at + error)])
        else:
            raise ValueError("an event's tag is unknown")
