"""A `SessionStore` for `claude-agent-sdk`, so that any server can resume any session.

Each transcript is one channel, and each batch of entries is one record. A main transcript's records also hold
the session's summary so far, which a listing finds by reading only the last of them. Each record also says
whether the transcript has a message so far, since the first message of a whole session has no parent.
Until it has one, each also says whether one has been refused, so that a refused run's notes do not load.
"""

from __future__ import annotations

import asyncio
import json
import time
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, unquote

from claude_agent_sdk import (
    SessionKey,
    SessionListSubkeysKey,
    SessionStore,
    SessionStoreEntry,
    SessionStoreListEntry,
    SessionSummaryEntry,
    fold_session_summary,
)

from .._client import Client
from .._errors import ConditionFailed, Refused, Unknown
from .._limits import Duration
from .._transient import is_transient
from .._values import ChannelInfo, Position, generation_of
from ..wire.codes import Code
from ._records import Record, RecordLog, digest, list_channels, pause_after_race, read_each

__all__ = ["RunnelSessionStore"]

# A store notices the loss of this many transcripts: those that it has loaded or written most recently.
MAX_REMEMBERED_TRANSCRIPTS = 50_000
# A store keeps failed batches of about this many bytes in all, to write them with the ones that follow them.
MAX_FAILED_BYTES = 64 * 2**20
# It also tries them again after so many seconds, since the session's next run may be on another server.
RETRY_PAUSE = 2.0


@dataclass(frozen=True)
class _FailedBatch:
    """A batch with messages whose append has raised. The SDK may give it up, and go on with the next."""

    key: SessionKey
    entries: list[SessionStoreEntry]
    uuids: set[str]
    size: int
    # The life of the session's main transcript at that time, if the store knew of one.
    session_life: int | None
    # The last message that the store knew its transcript to have. After a rewind, that is not its parent.
    follows: str | None
    # When it failed, in milliseconds since the Unix epoch.
    mtime: int


class RunnelSessionStore(SessionStore):
    """Keeps transcripts in Runnel. Give it to `ClaudeAgentOptions` as `session_store`.

    Args:
        prefix: The start of the channels' names. Stores with different prefixes do not see each other.
        topic: A topic without groups, whose `history` is never, and whose `idle` is never or at least
            `expires`. An append is refused if the topic would expire it sooner.
        expires: A transcript is deleted after so many seconds without an append. By default it is kept.
    """

    def __init__(
        self,
        client: Client,
        *,
        prefix: str = "claude",
        topic: str = "streams",
        expires: Duration | None = None,
    ) -> None:
        self._client, self._prefix, self._topic, self._expires = client, prefix, topic, expires
        # The SDK requires that one process's appends keep their order, and an asyncio lock is fair.
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._load_locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        # The life of each channel that the SDK may be continuing, or None if it is known to have gone.
        self._lives: OrderedDict[str, int | None] = OrderedDict()
        # For each of those channels that has lost a session, the known `uuid`s of the next one. The lost
        # session may still be running, and only a message's parent tells which of the two it is from.
        # A channel whose failed batches have been dropped is here too, so that its parents are checked.
        self._successors: dict[str, set[str]] = {}
        # For each of those channels, the generation that was last seen. A salvage raises that.
        self._generations: dict[str, int | None] = {}
        # For each of those channels, the `uuid`s of the compactions that its latest load found.
        self._compactions: dict[str, set[str]] = {}
        # For each of those channels, the parent of the first message that was refused since its loss.
        self._missing: dict[str, str] = {}
        # For each of those channels, the last message that was loaded or written.
        self._last_messages: dict[str, str] = {}
        # Each channel's failed batches, oldest first, and the sum of all their sizes.
        self._failed: dict[str, list[_FailedBatch]] = {}
        self._failed_bytes = 0
        # What will try them again, or is doing so.
        self._retry: asyncio.TimerHandle | asyncio.Task[None] | None = None
        # Whether there has been cause for a retry since the last one began.
        self._wants_retry = False
        # For each channel whose failed batches were too large to keep, the `uuid` of one of their messages.
        self._dropped: dict[str, str] = {}

    async def append(self, key: SessionKey, entries: list[SessionStoreEntry]) -> None:
        """Stores a batch whole or not at all, and returns once it is synced on 2 of 3 replicas."""
        if not entries:
            return
        log = self._log(self._channel(key))
        try:
            async with self._locks.setdefault(log.channel, asyncio.Lock()):
                entries_to_write = self._with_failed_parents(log.channel, entries)
                await self._append(log, key, entries_to_write)
        except BaseException as error:
            # The SDK cancels an append that takes too long. A gone session's rest is not worth keeping.
            if not (isinstance(error, Refused) and error.code == Code.NO_SUCH_CHANNEL):
                self._keep_failed(key, entries)
            raise
        self._forget_failed(log.channel, _uuids_of(entries_to_write))
        if self._failed and key.get("subpath") is None:
            if log.channel in self._failed:
                # No retry has written them if the session has begun only now, with a note.
                self._retry_later()
            # A subagent that has finished has no later batch. This one is stored, so it must not fail.
            await self._try_failed_under(self._subkeys_prefix(key))

    def _failed_under(self, prefix: str) -> list[str]:
        return [channel for channel in self._failed if channel.startswith(prefix)]

    def _forget_failed(self, channel: str, uuids: set[str]) -> None:
        self._set_failed(channel, [each for each in self._failed.get(channel, []) if not each.uuids <= uuids])

    def _retry_later(self) -> None:
        async def retry() -> None:
            try:
                before, self._wants_retry = self._failed_bytes, False
                is_worth_repeating = await self._try_failed_under("") or self._failed_bytes != before
            finally:
                self._retry = None
            if (is_worth_repeating or self._wants_retry) and self._failed:
                self._retry_later()

        def begin() -> None:
            self._retry = asyncio.create_task(retry())

        self._wants_retry = True
        self._retry = self._retry or asyncio.get_running_loop().call_later(RETRY_PAUSE, begin)

    async def _try_failed_under(self, prefix: str) -> bool:
        """Writes the failed batches under a prefix. Says whether any has had a transient failure."""

        async def attempt(channel: str) -> bool:
            try:
                # A session that is not stored may have been deleted, which leaves no mark.
                await self._write_failed(channel, may_begin_session=False)
            except (Refused, Unknown) as error:
                return is_transient(error)
            return False

        return any(await read_each(attempt, self._failed_under(prefix)))

    async def _write_failed(self, channel: str, may_begin_session: bool = True) -> None:
        """Writes a transcript's failed batches, unless their session has gone, or gone on without them."""
        if channel not in self._failed:
            return
        async with self._locks.setdefault(channel, asyncio.Lock()):
            for batch in self._failed.get(channel, []):
                _, end = await self._log(self._main_channel(batch.key)).last()
                if batch.session_life not in (None, end.life):
                    self._forget_failed(channel, batch.uuids)
                elif end.life or may_begin_session:
                    try:
                        if await self._append(self._log(channel), batch.key, batch.entries, batch):
                            self._forget_failed(channel, batch.uuids)
                    except Refused as error:
                        # A subagent's parent may be in a batch that has yet to be written.
                        if error.code != Code.NO_SUCH_CHANNEL:
                            raise

    async def _continues_transcript(self, channel: str, batch: _FailedBatch) -> bool:
        """The SDK reads a transcript back from its last message, so an old batch would hide later ones."""
        stored = list(filter(_is_message, _entries_in(await self._log(channel).replay())))
        known = {batch.follows, *batch.uuids, *map(_parent_of, batch.entries)}
        # The results of parallel calls each descend from their own call, so one may lie after the parent.
        while len(stored) > 1 and stored[-1]["uuid"] not in known and _is_tool_result(stored[-1]):
            stored.pop()
        return not stored or stored[-1]["uuid"] in known

    async def _append(
        self,
        log: RecordLog,
        key: SessionKey,
        entries: list[SessionStoreEntry],
        late: _FailedBatch | None = None,
    ) -> bool:
        """Gives False if the entries are those of a `late` batch, and their transcript has gone on."""
        first = next(filter(_is_message, entries), None)
        parent = None if self._begins_fork(log.channel, first, entries) else _parent_of(first)
        while True:
            last, end = await log.last()
            if late and not await self._continues_transcript(log.channel, late):
                return False
            self._note_generation(log.channel, end)
            remembered = self._lives.get(log.channel)
            life = self._lives.get(log.channel, end.life)
            has_message = _has_message(last)
            if life is None and parent is not None:
                # Only a session that has begun since the loss can have the parent.
                self._successors[log.channel] = set()
            if (
                life not in (None, end.life)
                or (not has_message and await self._lacks_start(key, parent))
                or (not has_message and await self._has_lost_its_session(key))
                or await self._is_from_lost_session(log, parent)
            ):
                if parent is not None and log.channel in self._lives:
                    self._missing.setdefault(log.channel, parent)
                if life in (None, end.life) and not await _mark_refused(log, key, last, end):
                    continue
                why = "has expired or been deleted, or lacks its start or an earlier batch"
                why += ", and its rest would pass for the whole"
                advice = "after a `load` or a `delete`, a new session can begin under its key"
                advice += ", and `import_session_to_store` stores the whole of this one"
                raise Refused(Code.NO_SUCH_CHANNEL, f"the transcript {log.channel!r} {why}; {advice}")
            if written := await _try_append(log, _record_after(last, key, entries), end):
                # A load may have ended during the write, and what it has found must stand.
                if self._lives.get(log.channel) == remembered:
                    self._note_successor(log.channel, parent, entries)
                    self._remember(log.channel, written.life if first or life is not None else None)
                    self._note_generation(log.channel, written)
                    self._note_last_message(log.channel, entries)
                return True

    def _with_failed_parents(self, channel: str, entries: list[SessionStoreEntry]) -> list[SessionStoreEntry]:
        """Puts the failed batches that a batch descends from ahead of it, since a resume follows parents."""
        goes_on = _parent_of(next(filter(_is_message, entries), None)) is not None
        for batch in reversed(self._failed.get(channel, [])):
            # Each result descends from its own call. Of parallel ones only the last has a child.
            is_result = goes_on and _is_tool_result(next(filter(_is_message, batch.entries)))
            is_current = batch.session_life == self._lives.get(self._main_channel(batch.key))
            is_needed = is_result and is_current and not batch.uuids <= _uuids_of(entries)
            if is_needed or batch.uuids & ({_parent_of(entry) for entry in entries} - _uuids_of(entries)):
                entries = batch.entries + entries
        return entries

    def _keep_failed(self, key: SessionKey, entries: list[SessionStoreEntry]) -> None:
        channel = self._channel(key)
        uuids, failed = _uuids_of(filter(_is_message, entries)), self._failed.get(channel, [])
        if uuids and all(batch.uuids != uuids for batch in failed):
            life, follows = self._lives.get(self._main_channel(key)), self._last_messages.get(channel)
            size, mtime = len(repr(entries)), int(time.time() * 1000)
            batch = _FailedBatch(key.copy(), list(entries), uuids, size, life, follows, mtime)
            self._set_failed(channel, [*failed, batch])
            self._retry_later()
        while self._failed_bytes > MAX_FAILED_BYTES:
            oldest = next(iter(self._failed))
            self._dropped[oldest] = min(self._failed[oldest][-1].uuids)
            self._set_failed(oldest, [])
            self._successors.setdefault(oldest, set())

    def _set_failed(self, channel: str, batches: list[_FailedBatch]) -> None:
        self._failed_bytes -= sum(batch.size for batch in self._failed.pop(channel, []))
        if batches:
            self._failed[channel] = batches
            self._failed_bytes += sum(batch.size for batch in batches)

    async def load(self, key: SessionKey) -> list[SessionStoreEntry] | None:
        """Gives each `uuid` once, because the SDK repeats a batch whose append has raised an error.

        It first writes the session's failed batches, or fails. A run without them would lose them.
        """
        log = self._log(self._channel(key))
        await self._write_failed(log.channel)
        if key.get("subpath") is None:
            await read_each(self._write_failed, self._failed_under(self._subkeys_prefix(key)))
        # A load that ended after a later one would overwrite what that one has found.
        async with self._load_locks.setdefault(log.channel, asyncio.Lock()):
            return await self._load(log)

    async def _load(self, log: RecordLog) -> list[SessionStoreEntry] | None:
        entries: list[SessionStoreEntry] = []
        seen: set[str] = set()
        life = self._lives.get(log.channel)
        records = await log.replay()
        for entry in _entries_in(records):
            if isinstance(uuid := entry.get("uuid"), str):
                if uuid in seen:
                    continue
                seen.add(uuid)
            entries.append(entry)
        if records and log.channel in self._dropped and self._dropped[log.channel] not in seen:
            why = "lacks a batch that could be neither stored nor kept"
            advice = "store the whole with `import_session_to_store`, or delete it"
            raise Refused(Code.NOT_HELD, f"the transcript {log.channel!r} {why}; {advice}")
        self._dropped.pop(log.channel, None)
        # The old session may have begun a new life that has no message, so the key then stays marked as gone.
        found = records[0].position.life if records else None
        is_remnant = bool(records) and _is_remnant(records[-1])
        expected = self._lives.get(log.channel, None if is_remnant else found)
        if records and (any(map(_is_message, entries)) or expected == found):
            self._remember(log.channel, found)
            self._note_generation(log.channel, records[-1].position)
            self._note_successor(log.channel, None, entries)
            self._note_last_message(log.channel, entries)
            if compactions := _uuids_of(filter(_is_compaction, entries)):
                self._compactions[log.channel] = compactions
        elif self._lives.get(log.channel) == life:
            # Even a key that is new to this store may have lost a session, which the SDK resumes from a file.
            self._remember(log.channel, None)
        return None if is_remnant else entries or None

    async def list_sessions(self, project_key: str) -> list[SessionStoreListEntry]:
        async def read(channel: str) -> SessionStoreListEntry | None:
            try:
                summary = await self._summary_of(channel, mtimes[channel])
            except Refused:
                # One unreadable transcript must not keep the others from being continued.
                return {"session_id": _last_segment(channel), "mtime": mtimes[channel]}
            return {"session_id": summary["session_id"], "mtime": summary["mtime"]} if summary else None

        mtimes = await self._sessions(project_key)
        return [session for session in await read_each(read, mtimes) if session is not None]

    async def list_session_summaries(self, project_key: str) -> list[SessionSummaryEntry]:
        mtimes = await self._sessions(project_key)
        summaries = await read_each(lambda channel: self._summary_of(channel, mtimes[channel]), mtimes)
        return [summary for summary in summaries if summary is not None]

    async def _sessions(self, project_key: str) -> dict[str, int]:
        """The main channels, with their times of change."""
        prefix = self._sessions_prefix(project_key)
        # Another server's deletion of such a session leaves no mark, so to list it or not would be a guess.
        unstored = [
            _last_segment(channel)
            for channel in self._failed_under(prefix)
            if any(it.session_life is None for it in self._failed.get(channel, []))
            and (await self._log(channel).last())[0] is None
        ]
        if unstored:
            why = "have yet to be stored, and may have been deleted meanwhile"
            raise Refused(Code.NOT_HELD, f"the sessions {unstored} {why}; `load` or `delete` each")
        return {each.name: each.active_at_ms for each in await self._list(prefix)}

    async def _summary_of(self, channel: str, mtime: int) -> SessionSummaryEntry | None:
        """Counts the failed batches that a load would write, for the sake of `continue_conversation`."""
        failed = self._failed.get(channel, [])
        last, end = await self._log(channel).last()
        # A session that is not stored may have been deleted, and listing it would bring it back.
        if last is None:
            return None
        failed = [batch for batch in failed if batch.session_life in (None, end.life)]
        if _is_remnant(last) and not any(_begins_session(batch.entries) for batch in failed):
            return None
        summary = _summary(_last_segment(channel), last, mtime)
        for batch in failed:
            if batch.mtime >= mtime or not _has_message(last):
                summary = fold_session_summary(summary, batch.key, batch.entries)
                summary["mtime"] = max(batch.mtime, mtime)
        return summary

    async def list_subkeys(self, key: SessionListSubkeysKey) -> list[str]:
        return [_last_segment(channel.name) for channel in await self._list(self._subkeys_prefix(key))]

    async def delete(self, key: SessionKey) -> None:
        """Deletes the main transcript last, so that a deletion that is interrupted leaves no orphans."""
        if key.get("subpath") is None:
            subagents = await self._list(self._subkeys_prefix(key))
            prefix = self._subkeys_prefix(key)
            remembered = {each for each in (*self._lives, *self._failed) if each.startswith(prefix)}
            await read_each(self._delete, remembered | {each.name for each in subagents})
        await self._delete(self._channel(key))

    async def _delete(self, channel: str) -> None:
        # An append or a load that ended after the deletion would remember the deleted life.
        async with (
            self._locks.setdefault(channel, asyncio.Lock()),
            self._load_locks.setdefault(channel, asyncio.Lock()),
        ):
            await self._log(channel).delete()
            self._set_failed(channel, [])
            self._dropped.pop(channel, None)
            if channel in self._lives:
                self._remember(channel, None)

    async def _lacks_start(self, key: SessionKey, parent: str | None) -> bool:
        """Only a subagent's first message may have a parent, which must be stored in the main transcript."""
        if parent is None or key.get("subpath") is None:
            return parent is not None
        return parent not in _uuids_of(_entries_in(await self._log(self._main_channel(key)).replay()))

    async def _has_lost_its_session(self, key: SessionKey) -> bool:
        """Whether a subagent's main transcript has gone since this store knew it."""
        main = self._main_channel(key)
        if key.get("subpath") is None or (self._lives.get(main) is None and main not in self._successors):
            return False
        last, end = await self._log(main).last()
        if (life := self._lives.get(main)) is not None:
            return life != end.life
        return not _has_message(last) and not any(
            _begins_session(it.entries) for it in self._failed.get(main, [])
        )

    def _begins_fork(
        self, channel: str, first: SessionStoreEntry | None, entries: list[SessionStoreEntry]
    ) -> bool:
        """To fork a compacted session, the SDK loads it and copies it from its last compaction on.

        The copy also has the messages that the compaction has kept, and an import has those that a resumed
        run has built on. A lost session's rest has neither, since the SDK has mirrored them before. Nor is
        its compaction marked as a copy, or older than the run that writes it.
        """
        if first is None or not _is_compaction(first):
            return False
        if {_parent_of(first), self._missing.get(channel)} & _uuids_of(entries):
            return True
        if "forkedFrom" in first or _is_older_than_its_run(first, entries):
            return True
        return any(first["uuid"] in uuids and each != channel for each, uuids in self._compactions.items())

    async def _is_from_lost_session(self, log: RecordLog, parent: str | None) -> bool:
        known = self._successors.get(log.channel)
        if known is None or parent is None or parent in known:
            return False
        # Another store may have written the parent.
        known |= _uuids_of(_entries_in(await log.replay()))
        return parent not in known

    def _note_successor(self, channel: str, parent: str | None, entries: list[SessionStoreEntry]) -> None:
        known = self._successors.get(channel)
        if known is not None and (parent is None or parent in known):
            known |= _uuids_of(entries)

    def _note_generation(self, channel: str, position: Position) -> None:
        """A new generation may have taken back a batch that the running session goes on from."""
        if channel in self._lives and position.life:
            if self._generations.setdefault(channel, now := generation_of(position)) != now:
                self._successors[channel] = set()
            self._generations[channel] = now

    def _note_last_message(self, channel: str, entries: list[SessionStoreEntry]) -> None:
        if last := next(filter(_is_message, reversed(entries)), None):
            self._last_messages[channel] = last["uuid"]

    def _remember(self, channel: str, life: int | None) -> None:
        if self._lives.get(channel) not in (None, life):
            self._successors[channel] = set()
            self._missing.pop(channel, None)
        self._lives[channel] = life
        self._lives.move_to_end(channel)
        if len(self._lives) > MAX_REMEMBERED_TRANSCRIPTS:
            oldest, _ = self._lives.popitem(last=False)
            self._successors.pop(oldest, None)
            self._compactions.pop(oldest, None)
            self._generations.pop(oldest, None)
            self._missing.pop(oldest, None)
            self._last_messages.pop(oldest, None)

    def _main_channel(self, key: SessionKey) -> str:
        return self._channel({"project_key": key["project_key"], "session_id": key["session_id"]})

    def _channel(self, key: SessionKey) -> str:
        if (subpath := key.get("subpath")) is None:
            return self._sessions_prefix(key["project_key"]) + quote(key["session_id"], safe="")
        return self._subkeys_prefix(key) + quote(subpath, safe="")

    def _sessions_prefix(self, project_key: str) -> str:
        # A project's key alone can nearly fill the 255 bytes of a name.
        return f"{self._prefix}/{digest(project_key)}/main/"

    def _subkeys_prefix(self, key: SessionKey | SessionListSubkeysKey) -> str:
        return f"{self._prefix}/{digest(key['project_key'])}/sub/{quote(key['session_id'], safe='')}/"

    def _log(self, channel: str) -> RecordLog:
        return RecordLog(self._client, self._topic, channel, self._expires)

    async def _list(self, prefix: str) -> list[ChannelInfo]:
        return await list_channels(self._client, self._topic, prefix)


def _record_after(last: Record | None, key: SessionKey, entries: list[SessionStoreEntry]) -> dict[str, Any]:
    summary = None
    if key.get("subpath") is None:
        previous = _summary(key["session_id"], last, 0) if last else None
        summary = fold_session_summary(previous, key, entries)["data"]
    has_message = _has_message(last) or any(map(_is_message, entries))
    record = {"entries": entries, "summary": summary, "has_message": has_message}
    if not has_message and last is not None and _is_remnant(last):
        record["refused"] = True
    return record


async def _try_append(log: RecordLog, record: dict[str, Any], end: Position) -> Position | None:
    """Gives None, after a pause, if another record has come first."""
    try:
        return await log.append(json.dumps(record).encode(), end)
    except ConditionFailed as error:
        if error.code != Code.WRONG_POSITION:
            raise
    await pause_after_race()
    return None


async def _mark_refused(log: RecordLog, key: SessionKey, last: Record | None, end: Position) -> bool:
    """Hides a refused run's earlier and later notes. Gives False if another record has come first."""
    if key.get("subpath") is not None or (last is not None and (_has_message(last) or _is_remnant(last))):
        return True
    return await _try_append(log, _record_after(last, key, []) | {"refused": True}, end) is not None


def _entries_in(records: list[Record]) -> Iterator[SessionStoreEntry]:
    for record in records:
        yield from json.loads(record.data)["entries"]


def _uuids_of(entries: Iterable[SessionStoreEntry]) -> set[str]:
    return {uuid for entry in entries if isinstance(uuid := entry.get("uuid"), str)}


def _is_message(entry: SessionStoreEntry) -> bool:
    """A title or a tag that the SDK adds through the store has a `uuid` too, but is outside the chain."""
    return "uuid" in entry and ("parentUuid" in entry or entry.get("type") == "user")


def _begins_session(entries: list[SessionStoreEntry]) -> bool:
    return _parent_of(next(filter(_is_message, entries))) is None


def _is_tool_result(entry: SessionStoreEntry) -> bool:
    message = entry.get("message")
    content = message.get("content") if isinstance(message, dict) else None
    return isinstance(content, list) and any(
        isinstance(block, dict) and block.get("type") == "tool_result" for block in content
    )


def _has_message(last: Record | None) -> bool:
    """Whether the transcript that ends with this record has one. An earlier release's records do not say."""
    return last is not None and bool(json.loads(last.data).get("has_message", True))


def _is_remnant(last: Record) -> bool:
    """Whether a transcript has no message, although one has been refused or it notes its last prompt."""
    record = json.loads(last.data)
    return not record.get("has_message", True) and (
        "refused" in record or "last_prompt" in (record["summary"] or {})
    )


def _is_compaction(entry: SessionStoreEntry) -> bool:
    return bool(entry.get("logicalParentUuid")) and not entry.get("parentUuid")


def _is_older_than_its_run(compaction: SessionStoreEntry, entries: list[SessionStoreEntry]) -> bool:
    """A fork notes that it has dequeued its prompt, and then copies entries with their earlier timestamps."""
    made_at = compaction.get("timestamp")
    # An `enqueue` proves nothing, since a prompt can arrive between the making and the writing of an entry.
    return made_at is not None and any(
        each.get("operation") == "dequeue" and each.get("timestamp", "") > made_at
        for each in entries[: entries.index(compaction)]
    )


def _parent_of(entry: SessionStoreEntry | None) -> str | None:
    """The entry that follows a compaction has only a logical parent."""
    parent = entry and (entry.get("parentUuid") or entry.get("logicalParentUuid"))
    return str(parent) if parent else None


def _summary(session_id: str, last: Record, mtime: int) -> SessionSummaryEntry:
    return {"session_id": session_id, "mtime": mtime, "data": json.loads(last.data)["summary"]}


def _last_segment(channel: str) -> str:
    return unquote(channel.rpartition("/")[2])
