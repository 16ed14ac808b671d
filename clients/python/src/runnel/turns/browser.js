/**
 * Reads and writes one conversation from a browser, through the HTTP routes that docs/reference/turns-reference.md describes.
 *
 * This module imports nothing, so a page can load it as it is. Its source is the TypeScript client's
 * `src/turns/browser.ts`, and the Python client ships a compiled copy.
 */
/** Servers send a heartbeat every 2 s, so one that is silent for this long has frozen or is out of reach. */
const SILENCE_MS = 5_000;
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2_000;
/** A message or a stop is repeated for this long before its failure is reported. */
const REPEAT_FOR_MS = 30_000;
/** A page cannot see an upload's progress, so each attempt has time for its body at this speed, 128 kbit/s. */
const SLOWEST_BYTES_PER_MS = 16;
/** A stop waits this long for a message that is on its way, since it may be meant for that message's turn. */
const STOP_WAIT_MS = 1_000;
/** A hidden tab that has given up its connection loads the conversation this often. */
const HIDDEN_POLL_MS = 10_000;
/** A reply's mark is removed after this long, since its tab may have closed for good. */
const MARK_LIFE_MS = 30 * 86_400_000;
const MARK_PREFIX = "runnel-last-click ";
const UNFINISHED = ["queued", "running", "postponed", "waiting", "parked"];
/** The status of a request whose `proviso` is not met. */
const UNMET = 412;
/** Ends the sending of a reply with success. */
const COUNTED = Symbol("counted");
/** The `error` of a reply that this page has only heard of. */
const OF_ANOTHER_TAB = "another tab has sent it";
/** The server answered with an error. A message that was rejected because a turn is unfinished gets 409. */
export class HttpError extends Error {
    status;
    retryAfterMs;
    name = "HttpError";
    constructor(status, message, 
    /** How long the server has asked its callers to wait, in `Retry-After`. */
    retryAfterMs = 0) {
        super(message);
        this.status = status;
        this.retryAfterMs = retryAfterMs;
    }
    /** Whether the request itself is at fault, so that repeating it would not help. */
    get isFinal() {
        return this.status < 500 && this.status !== 408 && this.status !== 429;
    }
}
/**
 * A message, a stop or a reply has failed, but one of its attempts got no clear answer, and may have taken effect or may
 * still do so. To find out about a message, send it again with this `id`. `cause` is the last attempt's error.
 */
export class UnknownOutcome extends Error {
    id;
    name = "UnknownOutcome";
    constructor(id, cause) {
        super("the request may have taken effect, or may still do so", { cause });
        this.id = id;
    }
}
/** On the wire, an answer that is only plain text has no `parts`. */
export function withParts(turn) {
    return turn.parts ? turn : { ...turn, parts: turn.text ? [{ type: "text", text: turn.text }] : [] };
}
/** Without an index, the part is plain text, which extends the last part if that is plain too. */
function addPart(parts, part, index) {
    const last = parts[parts.length - 1];
    index ??= parts.length - Number(last?.type === "text" && Object.keys(last).length === 2);
    const [added, old] = [[...parts], parts[index]];
    added[index] = old ? { ...old, text: old.text + part.text } : part;
    return added;
}
/** Returns the turns after an event. It changes none of its arguments, and reuses the unchanged turns. */
export function applyEvent(turns, event) {
    switch (event.type) {
        case "snapshot": {
            const kept = event.resumes ? turns.findIndex(({ cursor }) => cursor === event.turns[0]?.cursor) : 0;
            const isHeld = ({ cursor }) => !event.first || Number(cursor.split("-")[2]) >= event.first;
            return [...turns.slice(0, kept).filter(isHeld), ...event.turns.map(withParts)];
        }
        case "turn":
            if (!turns.some(({ id }) => id === event.turn.id))
                return [...turns, withParts(event.turn)];
            return turns.map((turn) => (turn.id === event.turn.id ? withParts(event.turn) : turn));
        case "text":
        case "part": {
            const text = event.type === "text" ? event.text : "";
            const part = event.part ?? { type: "text", text };
            return turns.map((turn) => turn.id === event.id
                ? { ...turn, text: turn.text + text, parts: addPart(turn.parts, part, event.index) }
                : turn);
        }
        default:
            return turns;
    }
}
/**
 * Marks the last click at each wait in `localStorage`, which all tabs share and which outlasts them. A reply is sent
 * only while its mark is there. A mark holds no value, so it can hold a reply back, but no tab can send one from it.
 */
class LastClicks {
    #prefix;
    constructor(url) {
        this.#prefix = `${MARK_PREFIX}${document ? new URL(url, document.baseURI) : url} `;
        this.#remove(MARK_PREFIX, (at) => Date.now() - at > MARK_LIFE_MS);
    }
    /** The reply gets no mark if the storage is blocked or full. */
    mark(reply) {
        // Each has a key of its own, since a tab reads the storage late, and would otherwise remove its successor's.
        const mark = this.#prefixOf(reply) + randomId();
        this.overrule(reply);
        const isStored = withSharedStorage((storage) => (storage.setItem(mark, `${reply.at}`), true));
        return isStored ? { ...reply, mark } : reply;
    }
    /** Whether the reply would show a later click, even one that this tab was away for. Outside a page there are no tabs. */
    tracks({ mark }) {
        return !!mark || !document;
    }
    isOverruled({ mark }) {
        return !!mark && !withSharedStorage((storage) => storage.getItem(mark));
    }
    overrule(click) {
        this.#remove(this.#prefixOf(click), () => true);
    }
    unmark({ mark }) {
        if (mark)
            withSharedStorage((storage) => storage.removeItem(mark));
    }
    /** How the marks begin that this click overrules. */
    #prefixOf({ id, name }) {
        return this.#prefix + [id, name].map((part) => JSON.stringify(part) ?? "").join("");
    }
    #remove(prefix, isMeant) {
        withSharedStorage((storage) => {
            for (const key of Object.keys(storage))
                if (key.startsWith(prefix) && isMeant(Number(storage.getItem(key))))
                    storage.removeItem(key);
        });
    }
}
/**
 * A page's replies, one for each wait. The user's last click is the only one that is ever sent or repeated.
 *
 * A request that gets no clear answer may have arrived, and cannot be called back. So a reply stays in the page for as
 * long as the page is not connected, where a later click can still replace it. One without a mark cannot know of every
 * later click, so it is sent once, at its own click, or not at all.
 */
class Replies {
    all;
    #courier;
    /** The replies that are being sent, by `keyOf`. Aborting with `COUNTED` is a success. */
    #deliveries = new Map();
    constructor(stored, courier) {
        [this.all, this.#courier] = [stored, courier];
        // A failure shows in `all`.
        for (const reply of stored.filter(isOwed))
            this.#start(reply).catch(() => { });
    }
    find(wait) {
        return this.all.find((reply) => keyOf(reply) === keyOf(wait));
    }
    async add(reply) {
        this.#withdrawIfOverruled(reply);
        const [earlier, delivery] = [this.find(reply), this.#deliveries.get(keyOf(reply))];
        const isRepeat = earlier && isSameJson(earlier.value, reply.value);
        if (isRepeat && (delivery || earlier.status === "sent"))
            return delivery?.made;
        if (earlier?.status === "sent")
            throw new HttpError(409, "an earlier reply has counted");
        if (earlier)
            this.#withdraw(earlier, "a later reply has replaced it");
        const marked = this.#courier.lastClicks.mark(reply);
        return this.#start({ ...marked, status: mayHaveArrived(earlier) ? "sending" : "unsent" });
    }
    /** Ends the sending of what a later click contradicts. */
    overrule({ id, name, value }) {
        for (const reply of this.all) {
            if (id !== undefined && id !== reply.id)
                continue;
            if (name === undefined)
                this.#withdraw(reply, "a stop has replaced it");
            else if (name === reply.name && !isSameJson(value, reply.value))
                this.#withdraw(reply, "a later reply has replaced it");
        }
    }
    /** Takes note of another tab's reply. If that may have arrived, it cannot be called back from here either. */
    hear(theirs) {
        if ((this.find(theirs)?.at ?? Infinity) < theirs.at)
            this.overrule(theirs);
        const mine = this.find(theirs);
        if (!mayHaveArrived(theirs)) {
            if (mine?.error === OF_ANOTHER_TAB && mine.at === theirs.at)
                this.#set(mine, undefined);
        }
        else if (!mine || mine.status === "failed") {
            this.#set(theirs, { ...theirs, status: "unknown", error: OF_ANOTHER_TAB });
        }
    }
    /** Takes the turns' word on what has become of the replies. A snapshot has every turn that still waits. */
    settle(turns, isSnapshot) {
        for (const reply of this.all) {
            const turn = turns.find(({ cursor }) => cursor === reply.cursor);
            if (!turn) {
                if (!isSnapshot)
                    continue;
                const gone = new HttpError(409, "the turn is not waiting");
                this.#end(reply, undefined, mayHaveArrived(reply) ? new UnknownOutcome(reply.id, gone) : gone);
            }
            else if (Object.hasOwn(turn.replies, reply.name)) {
                const counted = turn.replies[reply.name];
                if (isSameJson(counted, reply.value))
                    this.#end(reply, undefined, COUNTED);
                else
                    this.#lose(reply, counted === null ? "the wait has timed out" : "another reply came first");
            }
            else if (!UNFINISHED.includes(turn.status)) {
                this.#lose(reply, "the turn ended first");
            }
        }
    }
    #lose(reply, error) {
        if (reply.status !== "lost" || reply.error !== error)
            this.#end(reply, { ...reply, status: "lost", error }, new HttpError(409, error));
    }
    #withdraw(reply, why) {
        if (isOwed(reply))
            this.#giveUp(reply, new HttpError(409, why));
    }
    #withdrawIfOverruled(wait) {
        const reply = this.find(wait);
        if (reply && this.#courier.lastClicks.isOverruled(reply))
            this.#withdraw(reply, "a later click has replaced it, or it has expired");
    }
    #withdrawIfUntracked(wait) {
        const reply = this.find(wait);
        if (reply && !this.#courier.lastClicks.tracks(reply))
            this.#withdraw(reply, "without its storage this page cannot send it later, so click again");
    }
    #giveUp(reply, cause) {
        const [isInDoubt, error] = [mayHaveArrived(reply), cause.message];
        const thrown = isInDoubt ? new UnknownOutcome(reply.id, cause) : cause;
        this.#end(reply, { ...reply, status: isInDoubt ? "unknown" : "failed", error }, thrown);
    }
    #end(wait, last, reason) {
        if (this.#deliveries.has(keyOf(wait)))
            this.#courier.onEnd(this.find(wait));
        this.#deliveries.get(keyOf(wait))?.end.abort(reason);
        this.#deliveries.delete(keyOf(wait));
        this.#set(wait, last);
    }
    #set(wait, reply) {
        this.all = [...this.all.filter((old) => keyOf(old) !== keyOf(wait)), ...(reply ? [reply] : [])];
        this.#courier.onChange(reply);
    }
    #start(reply) {
        const end = new AbortController();
        const made = new Promise((resolve, reject) => {
            end.signal.onabort = () => (end.signal.reason === COUNTED ? resolve() : reject(end.signal.reason));
        });
        this.#deliveries.set(keyOf(reply), { made, end });
        if (!this.all.includes(reply))
            this.#set(reply, reply);
        void this.#deliver(reply, end);
        return made;
    }
    async #deliver(reply, end) {
        const [courier, { signal }] = [this.#courier, end];
        for (let failures = 0, isFirst = true; !signal.aborted; isFirst = false) {
            if (courier.connection() === "connecting") {
                await sleep(FIRST_PAUSE_MS);
                this.#withdrawIfOverruled(reply);
                if (!signal.aborted)
                    this.#withdrawIfUntracked(reply);
                continue;
            }
            if (courier.connection() === "closed" && !isFirst) {
                // The storage still has it, for the next `Conversation`.
                this.#deliveries.delete(keyOf(reply));
                return end.abort(new UnknownOutcome(reply.id, new Error("the conversation has been closed")));
            }
            const sending = { ...reply, status: "sending" };
            try {
                await courier.post(reply, signal, () => {
                    this.#withdrawIfOverruled(reply);
                    // An earlier stop has held it up, or the tab has been frozen.
                    if (Date.now() - reply.at > STOP_WAIT_MS)
                        this.#withdrawIfUntracked(reply);
                    signal.throwIfAborted();
                    this.#set(reply, sending);
                });
                if (!signal.aborted)
                    this.#end(reply, { ...reply, status: "sent" }, COUNTED);
            }
            catch (error) {
                if (signal.aborted)
                    return;
                const isRefusal = error instanceof HttpError && error.status < 500;
                // The server accepts a repeat of the reply that has counted, so a 409 speaks for every attempt.
                if (isRefusal && error.status === 409)
                    return this.#lose(reply, error.message);
                if (isRefusal && (error.isFinal || error.retryAfterMs > REPEAT_FOR_MS))
                    return this.#giveUp(reply, error);
                this.#set(reply, (reply = isRefusal ? reply : sending));
                this.#withdrawIfUntracked(reply);
                await sleep(Math.min(retryAfterOf(error), REPEAT_FOR_MS));
                await pause(failures++);
            }
        }
    }
}
/** Watches a conversation until it is closed, and reconnects whenever its server fails. */
export class Conversation {
    /** The turns, oldest first. Each change makes a new array. */
    turns = [];
    /** Whether `loadEarlier` may find turns before the first of `turns`. */
    hasEarlier = false;
    /** This page's messages that are not among the turns yet, oldest first. Each change makes a new array. */
    pending = [];
    /** Until it is "connected", `turns` may be incomplete. It is "closed" after `close`, or a final error. */
    connection = "connecting";
    #url;
    #onChange;
    #options;
    #fetch;
    #stream;
    /** Counts the snapshots that may stand for a trim. Earlier turns that were read before one may no longer be stored. */
    #possibleTrims = 0;
    /** Requests are made one after another, so that they keep their order through retries. */
    #lastRequest = Promise.resolve();
    /** The end of this page's latest stop of each turn, by the turn's id. */
    #stops = new Map();
    /** The routes and ids of the requests that have had an attempt with an unknown outcome, and no success. */
    #inDoubt = new Set();
    /** The ids of the messages that are being posted, each with whether an event has shown its turn since. */
    #posting = new Map();
    /** The id of the latest message, unless that was refused. */
    #lastSent;
    /** The parents that this page's messages have named, so that an edit which is sent again stays an edit. */
    #parents = new Map();
    /** The keys of the stops that have had no clear answer yet, by their turns. They are repeated whenever the page connects. */
    #owedStops;
    #replies;
    #lastClicks;
    /** Carries clicks between this browser's tabs, since a tab must not send what the user has overruled in another. */
    #tabs;
    /** Whether `close` has been called. After a mere final error, clicks are still stored and heard. */
    #isRetired = false;
    /** How far the servers' clock is at least ahead of `performance.now()`, once one of them has said its time. */
    #clockLead;
    /**
     * @param url The conversation's address, such as `/chat/42`.
     * @param onChange Is called with all the turns when they have loaded, and after each change.
     */
    constructor(url, onChange, options = {}) {
        this.#url = url;
        this.#onChange = onChange;
        this.#fetch = options.fetch ?? ((url, init) => fetch(url, init));
        this.#options = options;
        const stored = (kind) => JSON.parse(options.storage?.getItem(`${kind} ${url}`) ?? "[]");
        this.#owedStops = new Map(stored("runnel-stops"));
        this.#lastClicks = new LastClicks(url);
        this.#replies = new Replies(stored("runnel-replies"), {
            connection: () => this.connection,
            lastClicks: this.#lastClicks,
            // After `close`, a newer `Conversation` may be sending the same reply.
            onEnd: (reply) => this.#isRetired || this.#lastClicks.unmark(reply),
            post: (reply, signal, onLeaving) => this.#postReply(reply, signal, onLeaving),
            onChange: (reply) => {
                if (reply)
                    this.#tellTabsOf(reply);
                this.#saveClicks();
            },
        });
        if (document && globalThis.BroadcastChannel) {
            this.#tabs = new BroadcastChannel(`runnel ${new URL(url, document.baseURI)}`);
            this.#tabs.onmessage = (event) => this.#hear(event.data);
            this.#tellTabs({ hasLoaded: true });
            // Node.js with a simulated DOM would otherwise never exit.
            this.#tabs.unref?.();
        }
        this.pending = stored("runnel");
        for (const { id, content, status, parent } of this.pending) {
            // An attempt from before the reload may have been stored.
            this.#inDoubt.add(`messages ${id}`);
            this.#parents.set(id, parent);
            // A failure shows in `pending`.
            if (status === "sending")
                this.#sendAgain(content, id, parent).catch(() => { });
        }
        void this.#watch(options.onError ?? ((error) => console.warn("runnel:", error)));
    }
    /** The oldest unfinished turn. */
    get current() {
        return this.turns.find(({ status }) => UNFINISHED.includes(status));
    }
    /** A turn, by default the latest, after those of its ancestors that are loaded. Edited turns are not among them. */
    branch(id = this.turns[this.turns.length - 1]?.id) {
        let wanted = id;
        return [...this.turns]
            .reverse()
            .filter((turn) => turn.id === wanted && ((wanted = turn.parent), true))
            .reverse();
    }
    /** Puts so many earlier turns, 100 at most, in front of `turns`. */
    async loadEarlier(count = 50) {
        const cursor = this.turns[0]?.cursor;
        if (!this.hasEarlier || !cursor)
            return;
        const possibleTrims = this.#possibleTrims;
        const response = await this.#request(`turns?before=${cursor}&last=${count}`, {
            signal: AbortSignal.timeout(REPEAT_FOR_MS),
        });
        const { turns, more } = (await response.json());
        // Another call or a new snapshot may have come first.
        if (this.turns[0]?.cursor !== cursor || this.#isClosed)
            return;
        if (this.#possibleTrims !== possibleTrims)
            return this.loadEarlier(count);
        [this.turns, this.hasEarlier] = [[...turns, ...this.turns], more];
        this.#onChange(this.turns);
    }
    /** Sends a message in place of a turn's. Without new content, that regenerates its answer. */
    edit(turn, content = turn.content) {
        return this.send(content, undefined, turn.parent);
    }
    /**
     * Answers what a waiting turn asks, and returns once that has counted. It waits for a connection, however long,
     * unless the page's `localStorage` is blocked or full.
     * An `HttpError` means that it has not counted: 409 if the wait has ended without it, or a later reply or stop has
     * replaced it. An `UnknownOutcome` means that it is no longer repeated, but may have arrived.
     */
    async reply({ id, cursor, wait }, value) {
        if (!wait)
            throw new HttpError(409, "the turn is not waiting");
        const click = { id, name: wait.name, value: JSON.parse(JSON.stringify(value) ?? "null") };
        if (click.value === null)
            throw new HttpError(400, "a reply cannot be null, which stands for a timeout");
        this.#tellTabs({ click });
        return this.#replies.add({ ...click, cursor, at: Date.now(), status: "unsent" });
    }
    /** This page's replies that their turns do not show as having counted, oldest first. Each change makes a new array. */
    get pendingReplies() {
        return this.#replies.all;
    }
    /** The value of this page's reply to what a turn is still seen to ask, unless that has failed. */
    pendingReply({ cursor, wait }) {
        const reply = wait ? this.#replies.find({ cursor, name: wait.name }) : undefined;
        return isUndecided(reply) ? reply?.value : undefined;
    }
    /** Whether to offer this reply. It is false once another may have arrived, or a stop of the turn is on its way. */
    canReply({ id, cursor, wait }, value) {
        if (!wait || this.#owedStops.has(id))
            return false;
        const reply = this.#replies.find({ cursor, name: wait.name });
        if (reply?.status === "unknown")
            return isSameJson(reply.value, value);
        return !mayHaveArrived(reply);
    }
    /**
     * Sends a message, and answers with its turn's id. It is stored once, however often it is repeated. An
     * `HttpError` means that it was not stored, and an `UnknownOutcome` that it may be.
     */
    async send(content, id = randomId(), parent) {
        if (parent === undefined)
            parent = this.#parents.get(id);
        else
            this.#parents.set(id, parent);
        const before = this.#lastSent;
        this.#lastSent = id;
        const message = parent === undefined ? { id, content } : { id, content, parent };
        try {
            const body = JSON.stringify(message);
            this.#setPending(id, { ...message, status: "sending" });
            await this.#inOrder(Infinity, () => {
                this.#posting.set(id, false);
                const posted = this.#post("messages", id, body, (_, answer) => fieldOf(answer, "id") === id);
                return posted.finally(() => this.#posting.delete(id));
            });
        }
        catch (error) {
            if (!(error instanceof UnknownOutcome) && this.#lastSent === id)
                this.#lastSent = before;
            if (this.#isPending(id))
                this.#setPending(id, { ...message, status: "failed", error: error.message });
            throw error;
        }
        if (this.#isPending(id))
            this.#setPending(id, { ...message, status: "sent" });
        return id;
    }
    /** Takes a message out of `pending`. That does not call back one which is on its way. */
    discard(id) {
        this.#setPending(id, undefined);
    }
    /**
     * Stops a turn, by default the oldest unfinished one that is not stopping already. If this reader sees no
     * unfinished turn, or has not seen its own last message yet, it may be behind, so the server chooses. A copy that
     * arrives late stops no other. A message that is held up, as by a rate limit, does not hold up the stop of a turn
     * that this reader sees.
     */
    async stop(id) {
        const isBehind = this.#lastSent !== undefined && !this.turns.some((turn) => turn.id === this.#lastSent);
        const unstopped = this.turns.find(({ status, stopping }) => UNFINISHED.includes(status) && !stopping);
        const seen = (id === undefined ? unstopped : this.turns.find((turn) => turn.id === id))?.id;
        id ??= isBehind ? undefined : (unstopped ?? this.current)?.id;
        // After a reload, a reply may be known before its turn is.
        const meant = id ?? seen ?? this.pendingReplies.find(isUndecided)?.id;
        this.#replies.overrule({ id: meant });
        this.#lastClicks.overrule({ id: meant });
        this.#tellTabs({ click: { id: meant } });
        const key = randomId();
        if (meant !== undefined)
            this.#owedStops.set(meant, key);
        this.#saveClicks();
        const patienceMs = seen === undefined ? Infinity : seen === id ? 0 : STOP_WAIT_MS;
        const made = this.#inOrder(patienceMs, (isOvertaking) => {
            // A stop that overtakes a message must name its turn, or it might end that message's instead.
            const named = isOvertaking ? seen : id;
            const body = JSON.stringify(named === undefined ? { key } : { id: named });
            return this.#post("stop", named ?? key, body, (status) => status === 204);
        });
        const ended = made.catch((error) => error);
        this.#stops.set(meant, ended);
        if (!((await ended) instanceof UnknownOutcome) && meant !== undefined)
            this.#owedStops.delete(meant);
        this.#saveClicks();
        await made;
    }
    /** Stops watching. The answers go on without this reader. */
    close() {
        this.#isRetired = true;
        this.#tabs?.close();
        this.#setConnection("closed");
        this.#stream?.abort();
    }
    get #isClosed() {
        return this.connection === "closed";
    }
    #isPending(id) {
        return this.pending.some((message) => message.id === id);
    }
    #tellTabs(news) {
        if (!this.#isRetired)
            this.#tabs?.postMessage(news);
    }
    #tellTabsOf(reply) {
        if (reply.error !== OF_ANOTHER_TAB)
            this.#tellTabs({ reply });
    }
    #hear({ click, reply, hasLoaded }) {
        if (click)
            this.#replies.overrule(click);
        if (reply) {
            this.#replies.hear(reply);
            this.#replies.settle(this.turns, false);
        }
        if (!hasLoaded)
            return;
        for (const id of this.#owedStops.keys())
            this.#tellTabs({ click: { id } });
        for (const own of this.pendingReplies)
            this.#tellTabsOf(own);
    }
    #saveClicks() {
        // A request that ends after `close` must not overwrite what a newer `Conversation` has stored.
        if (!this.#isRetired) {
            // If the storage is full, it must not keep a reply that has been replaced.
            if (!this.#store("runnel-replies", this.pendingReplies))
                this.#store("runnel-replies", []);
            this.#store("runnel-stops", [...this.#owedStops]);
        }
        this.#tellStatus();
    }
    #store(kind, items) {
        try {
            this.#options.storage?.setItem(`${kind} ${this.#url}`, JSON.stringify(items));
            return true;
        }
        catch (error) {
            // A full storage must not keep anything from being sent.
            console.warn("runnel: a reload would lose what is pending:", error);
            return false;
        }
    }
    /** A stop that was given before a reload follows its message. */
    async #sendAgain(content, id, parent) {
        const key = this.#owedStops.get(id);
        await this.send(content, id, parent);
        if (key !== undefined)
            this.#stopAgain(id, key);
    }
    #repeatStops() {
        for (const [id, key] of [...this.#owedStops]) {
            const turn = this.turns.find((turn) => turn.id === id);
            if (turn && UNFINISHED.includes(turn.status) && !turn.stopping)
                this.#stopAgain(id, key);
            else if (this.pending.some((it) => it.id === id && it.status === "sending"))
                continue;
            else if (this.#owedStops.delete(id))
                this.#saveClicks();
        }
    }
    /** Unlike `stop`, this is no new click, so it overrules nothing. The key keeps an earlier copy from stopping the next turn. */
    #stopAgain(id, key) {
        const made = this.#post("stop", id, JSON.stringify({ id, key }), (status) => status === 204);
        this.#stops.set(id, made.catch(() => { }));
    }
    /** Replaces, adds or removes a pending message. */
    #setPending(id, message) {
        const put = message && !this.turns.some((turn) => turn.id === id) ? [message] : [];
        if (this.#isPending(id))
            this.pending = this.pending.flatMap((old) => (old.id === id ? put : [old]));
        else
            this.pending = [...this.pending, ...put];
        // A request that ends after `close` must not overwrite what a newer `Conversation` has stored.
        const unsent = this.pending.filter(({ status }) => status !== "sent");
        if (!this.#isClosed || !message || message.status === "sending")
            this.#store("runnel", unsent);
        this.#tellStatus();
    }
    #setConnection(state) {
        if (this.#isClosed || this.connection === state)
            return;
        this.connection = state;
        this.#tellStatus();
    }
    /** It comes later, so that the callback never runs inside the constructor or breaks a request. */
    #tellStatus() {
        queueMicrotask(() => this.#options.onStatus?.());
    }
    async #watch(onError) {
        let hasConnected = false;
        for (let failures = 0; !this.#isClosed; await pause(failures++)) {
            try {
                let isRenewal = false;
                for await (const events of this.#readEvents()) {
                    [failures, hasConnected] = [0, true];
                    isRenewal = events[events.length - 1]?.type === "reconnect";
                    const before = this.turns;
                    this.turns = events.reduce(applyEvent, before);
                    for (const event of events) {
                        const shown = event.type === "snapshot" ? event.turns : event.type === "turn" ? [event.turn] : [];
                        for (const { id } of shown)
                            if (this.#posting.has(id))
                                this.#posting.set(id, true);
                        if (event.type !== "snapshot")
                            continue;
                        this.#noteTime(event.time);
                        if (!event.resumes)
                            this.hasEarlier = !!event.more;
                        if (!event.resumes || event.first)
                            this.#possibleTrims++;
                    }
                    this.#setConnection("connected");
                    // A message that was sent and is not in a new snapshot is either about to follow, or has been deleted.
                    const isNew = events[0]?.type === "snapshot";
                    for (const { id, status } of this.pending)
                        if ((isNew && status === "sent") || this.turns.some((turn) => turn.id === id))
                            this.discard(id);
                    this.#replies.settle(this.turns, isNew);
                    if (isNew)
                        this.#repeatStops();
                    if (this.turns !== before)
                        this.#onChange(this.turns);
                    if (mustYieldConnection(this.#url))
                        break;
                }
                if (mustYieldConnection(this.#url))
                    await shownOrAfter(HIDDEN_POLL_MS);
                else if (!isRenewal)
                    this.#setConnection("connecting");
            }
            catch (error) {
                if (this.#isClosed)
                    return;
                // The routes were there before, so a 404 is that of a proxy which has no server for the moment.
                const isFinal = error instanceof HttpError && error.isFinal && !(hasConnected && error.status === 404);
                this.#setConnection(isFinal ? "closed" : "connecting");
                onError(error);
                if (this.#isClosed)
                    return;
                await sleep(Math.min(retryAfterOf(error), REPEAT_FOR_MS));
            }
        }
    }
    /** Gives the events of one connection, in the batches in which they arrive. */
    async *#readEvents() {
        const connection = (this.#stream = new AbortController());
        const giveUp = () => connection.abort(new Error("the server has been silent for too long"));
        let watchdog = setTimeout(giveUp, SILENCE_MS);
        try {
            // The turns before this one are finished, so they need not be sent again.
            const [from, { last }] = [(this.current ?? this.turns[this.turns.length - 1])?.cursor, this.#options];
            const query = [from && `from=${from}`, last && `last=${last}`].filter(Boolean).join("&");
            const response = await this.#request(query ? `events?${query}` : "events", {
                signal: connection.signal,
            });
            const [reader, decoder] = [response.body.getReader(), new TextDecoder()];
            let [partialLine, hasEvents] = ["", false];
            for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
                clearTimeout(watchdog);
                watchdog = setTimeout(giveUp, SILENCE_MS);
                const lines = decoder.decode(chunk.value, { stream: true }).split("\n");
                lines[0] = partialLine + lines[0];
                partialLine = lines.pop();
                const data = lines.filter((line) => line.startsWith("data:"));
                hasEvents ||= data.length > 0;
                if (data.length)
                    yield data.map((line) => JSON.parse(line.slice(5)));
            }
            if (!hasEvents)
                throw new Error(notFromRoutes(response));
        }
        finally {
            clearTimeout(watchdog);
            connection.abort();
        }
    }
    /** Makes a request once all earlier ones have ended, or overtakes them after `patienceMs`. */
    #inOrder(patienceMs, request) {
        const earlier = this.#lastRequest;
        const waits = [earlier.then(() => false)];
        if (patienceMs < Infinity)
            waits.push(sleep(patienceMs).then(() => true));
        const made = Promise.race(waits).then(request);
        this.#lastRequest = made.catch(() => { }).then(() => earlier);
        return made;
    }
    async #post(route, id, body, isReceipt) {
        const request = `${route} ${id}`;
        const deadline = performance.now() + REPEAT_FOR_MS + uploadMsOf(body);
        // An attempt that waits in a frozen server must not act after a deletion. So each names the conversation that this
        // page has seen, or else the time at which this page stops waiting for it.
        let [known, isKnownDeleted, isUnclear] = [this.turns, false, false];
        // Behind a slow route every attempt would come too late, so each also gets the time that the earlier ones took.
        let allowedMs = SILENCE_MS + uploadMsOf(body);
        for (let failures = 0;; await pause(failures++)) {
            // A message whose turn has been shown is stored, and a repeat could bring it back after a deletion.
            if (isUnclear && route === "messages" && this.#posting.get(id))
                return void this.#inDoubt.delete(request);
            if (!known.length)
                known = this.turns;
            const seen = isKnownDeleted ? undefined : known[known.length - 1]?.cursor;
            const proviso = seen ? { seen } : { not_after: this.#serversTime() + allowedMs };
            const began = performance.now();
            try {
                await this.#attempt(route, `${body.slice(0, -1)},"proviso":${JSON.stringify(proviso)}}`, isReceipt);
                this.#inDoubt.delete(request);
                return;
            }
            catch (error) {
                allowedMs += Math.floor(performance.now() - began);
                const isRefusal = error instanceof HttpError && error.status < 500;
                if (!isRefusal)
                    this.#inDoubt.add(request);
                isUnclear ||= !isRefusal;
                let needsOtherProviso = isRefusal && error.status === UNMET;
                if (needsOtherProviso && seen && !isUnclear) {
                    isKnownDeleted = true;
                }
                else if (needsOtherProviso && seen) {
                    // An earlier attempt may have been deleted with the conversation, unless that has only moved, as to a standby.
                    // The page has the old turns until it has found out.
                    const identityOf = (turn) => `${turn.created_at} ${turn.id}`;
                    const kept = new Set(this.turns.map(identityOf));
                    needsOtherProviso = !this.#isClosed && known.some((turn) => kept.has(identityOf(turn)));
                    known = this.turns;
                }
                // A refusal speaks only for its own attempt. An earlier one may still be waiting in a frozen server.
                const isFinal = isRefusal && error.isFinal && !needsOtherProviso;
                if (isFinal || performance.now() + retryAfterOf(error) > deadline)
                    throw this.#inDoubt.has(request) ? new UnknownOutcome(id, error) : error;
                await sleep(retryAfterOf(error));
            }
        }
    }
    #noteTime(time) {
        if (typeof time === "number")
            this.#clockLead = time - performance.now();
    }
    #serversTime() {
        return this.#clockLead === undefined ? Date.now() : Math.floor(performance.now() + this.#clockLead);
    }
    /** A message that is held up must not let the wait time out, but an earlier stop of its turn comes first. */
    #postReply({ id, name, value }, signal, onLeaving) {
        return this.#inOrder(0, async () => {
            await this.#stops.get(id);
            signal.throwIfAborted();
            onLeaving();
            await this.#attempt("reply", JSON.stringify({ id, name, value }), (status) => status === 204, signal);
        });
    }
    async #attempt(route, body, isReceipt, withdrawal) {
        const timeout = AbortSignal.timeout(SILENCE_MS + uploadMsOf(body));
        const attempt = new AbortController();
        for (const signal of [timeout, withdrawal])
            signal?.addEventListener("abort", () => attempt.abort(signal.reason), { signal: attempt.signal });
        try {
            const headers = { "Content-Type": "application/json" };
            const response = await this.#request(route, { method: "POST", headers, body, signal: attempt.signal });
            if (isReceipt(response.status, await response.text()))
                return;
            // A 202 is the route's own, so its body was cut short or changed on the way.
            if (response.status === 202)
                throw new Error("the server's receipt could not be read");
            throw new HttpError(response.status, notFromRoutes(response));
        }
        finally {
            // This also keeps `timeout` from being collected before it has fired.
            attempt.abort(timeout.reason);
        }
    }
    async #request(route, init) {
        // A browser's `fetch` throws if it is called as a method of another object.
        const request = this.#fetch;
        const response = await request(`${this.#url}/${route}`, init);
        if (response.ok)
            return response;
        const body = await response.text();
        if (response.status === UNMET)
            this.#noteTime(fieldOf(body, "time"));
        const detail = fieldOf(body, "detail");
        const message = typeof detail === "string" ? detail : body || `the server answered ${response.status}`;
        throw new HttpError(response.status, message, retryAfterIn(response));
    }
}
/** The package is compiled without the DOM's types. Outside a page there is no `document`. */
const { document } = globalThis;
/** Gives nothing outside a page, or if the browser refuses, which must not keep a click from being sent. */
function withSharedStorage(use) {
    try {
        return document && use(globalThis.localStorage);
    }
    catch {
        return undefined;
    }
}
/** Over HTTP/1.1 all of a browser's tabs share six connections to a host, so hidden tabs must not keep theirs. */
function mustYieldConnection(url) {
    if (!document?.hidden)
        return false;
    const root = new URL("/", new URL(url, document.baseURI)).href;
    // What came from the cache names no protocol, so only a request that names a later one settles it.
    const requests = performance.getEntries();
    return !requests.some((it) => it.name.startsWith(root) && /^h[23]/.test(it.nextHopProtocol ?? ""));
}
async function shownOrAfter(ms) {
    const waiting = new AbortController();
    await new Promise((resolve) => {
        document?.addEventListener("visibilitychange", resolve, { signal: waiting.signal });
        setTimeout(resolve, ms);
    });
    waiting.abort();
}
function keyOf({ cursor, name }) {
    return `${cursor} ${name}`;
}
/** Whether the reply is still to be sent, by this page or after a reload. */
function isOwed({ status }) {
    return status === "unsent" || status === "sending";
}
function mayHaveArrived(reply) {
    return reply?.status === "sending" || reply?.status === "unknown" || reply?.status === "sent";
}
function isUndecided(reply) {
    return reply?.status === "unsent" || mayHaveArrived(reply);
}
/** As on the server, the order of an object's fields does not matter. */
function isSameJson(one, other) {
    const sorted = (_, value) => value?.constructor === Object
        ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)))
        : value;
    return JSON.stringify(one, sorted) === JSON.stringify(other, sorted);
}
function uploadMsOf(body) {
    return Math.floor(new TextEncoder().encode(body).length / SLOWEST_BYTES_PER_MS);
}
function notFromRoutes({ url }) {
    return `the answer from ${url || "the server"} is not the conversation's, and may be a login page`;
}
/** The header has either seconds or a date. */
function retryAfterIn({ headers }) {
    const value = headers.get("Retry-After") ?? "";
    return Math.max(/^\d+$/.test(value) ? Number(value) * 1000 : Date.parse(value) - Date.now(), 0) || 0;
}
function retryAfterOf(error) {
    return error instanceof HttpError ? error.retryAfterMs : 0;
}
function fieldOf(body, name) {
    try {
        return JSON.parse(body)[name];
    }
    catch {
        return undefined;
    }
}
/** Backs off exponentially, with jitter, so that a failed server's readers do not all return together. */
function pause(failures) {
    const longest = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS);
    return sleep(longest * (0.5 + Math.random() / 2));
}
function sleep(ms) {
    return new Promise((resolve) => setTimeout(resolve, ms));
}
/** `crypto.randomUUID` is missing from pages that are served without TLS. */
function randomId() {
    const bytes = crypto.getRandomValues(new Uint8Array(16));
    return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
