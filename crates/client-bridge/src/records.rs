//! Every command and event of the interface. Each host's reader and writer are generated from this file:
//! `REGENERATE=1 cargo test --workspace --test bindings`.
//!
//! Moments are seconds on the host's monotonic clock, and timeouts are seconds. What happens for each token has a record
//! of its own. Everything else travels as a message of `runnel.proto`, which hosts have anyway for their public types.
//! An `error` is an `Error`, and `headers` is a `Send` that has only headers, so it is usually empty.

use crate::layout::records;

records! {
    /// What a host tells the core.
    ///
    /// The host numbers calls and members itself, each kind rising from 1. A call counts as made at `made_at`, and ends
    /// exactly once, with `Sent`, `Done`, `Answered`, `Unmet`, `Attached` or `Status`.
    pub enum Command<'a> {
        /// Sends a message.
        Send { call: u64, made_at: f64, timeout: f64, topic: &'a [u8], channel: &'a [u8], body: &'a [u8], headers: &'a [u8] },
        /// Commits a hold up to a position.
        Commit { call: u64, made_at: f64, timeout: f64, hold: u32, life: u64, seq: u64 },
        /// The application has been given the oldest of the hold's `Message`s.
        Taken { hold: u32 },
        /// Makes any `Call` that needs no hold. One with a token is a lease's. One with no kind is answered with the
        /// cluster's description, as soon as there is one.
        Call { call: u64, made_at: f64, timeout: f64, request: &'a [u8] },
        /// Makes a `Call`, of which only the kind counts, for a hold. An `extend` of 0 keeps the deadline, and a `detach`
        /// frees the hold's id. Exchange at once, since this may revoke messages.
        CallHold { call: u64, made_at: f64, timeout: f64, hold: u32, request: &'a [u8] },
        /// Takes what `More` stands for, once the hold's `Message`s are used up. `Took` follows if there is something.
        Take { hold: u32 },
        /// Returns an event, in the form of `Took`, that never reached the application. Exchange at once.
        GiveBack { hold: u32, round: u64, event: &'a [u8] },
        /// Detaches a hold with nothing to report, and frees its id. A loan needs this even if it is lost.
        Release { hold: u32 },
        /// The host itself has refused a send or an append, which blocks the channel like any refusal. No ending follows.
        Refuse { call: u64, topic: &'a [u8], channel: &'a [u8], error: &'a [u8] },
        /// The application has looked at the failure of a send or an append.
        Seen { call: u64 },
        /// The application can no longer look at such a failure, or at a read's answer.
        Dropped { call: u64 },
        /// Ends a call as its timeout would.
        Cancel { call: u64 },
        /// The same, but only if the call has not been sent.
        Withdraw { call: u64 },
        /// Joins a pool. The `deadline` is in milliseconds.
        Join { member: u64, topic: &'a [u8], group: &'a [u8], prefix: &'a [u8], room: u32, deadline: u32, turn: u32, keeps_alive: bool },
        /// Takes a member's next loan. `Lent` follows if there is one.
        TakeLoan { member: u64 },
        /// Leaves a pool. The loans that have been taken go on.
        Leave { member: u64 },
        /// Asks where a channel lives. `Located` follows if that is known.
        Locate { topic: &'a [u8], channel: &'a [u8] },
        /// Asks for `Counted`.
        Count,
        /// Answers `TokenWanted` with a token, or with why there is none.
        Token { is_ok: bool, text: &'a str },
        /// A connection has been established, with TLS if that is in use.
        Connected { connection: u64 },
        /// Bytes have arrived, in pieces of any size.
        Received { connection: u64, data: &'a [u8] },
        /// Says whether a connection's socket is too full for another `Write`.
        Congested { connection: u64, is_full: bool },
        /// A connection could not be established, or has ended.
        Disconnected { connection: u64, cause: &'a str },
        /// Asks for what there is to `Write`. The calls in it count as sent from then on.
        Flush,
        /// The time of the latest `Alarm` has come.
        Wake,
        /// Makes the core a client, as its first command. `servers` has an address on each line, `client` is 16 random
        /// bytes, and `cluster` is an id in hexadecimal, or empty. `epoch` is the Unix time at which the host's clock read 0.
        /// The `timeout` is for closing, and for borrowing a loan.
        /// With `lingers`, even an awaited commit waits up to 5 ms for company. If `recorded_as` has a name, `Record`s follow.
        Start {
            servers: &'a str,
            client: &'a [u8],
            name: &'a str,
            cluster: &'a str,
            token: &'a str,
            has_provider: bool,
            timeout: f64,
            window: u32,
            max_queued_calls: u64,
            max_queued_bytes: u64,
            lingers: bool,
            epoch: f64,
            recorded_as: &'a str,
        },
        /// In place of `Start`: puts one `Request` to the node at an address, or through it to `node` if that is not 0.
        /// The call ends with `Status` or a failure, and the core then closes.
        Ask { call: u64, timeout: f64, address: &'a str, node: u32, client: &'a [u8], token: &'a str, request: &'a [u8] },
        /// Refuses new calls, and ends holds and members. `Closed` follows when the calls have ended, or after the timeout.
        Close,
        /// Closes at once, as a crash would. With `is_forked`, everything ends with `CLIENT_COPIED`.
        Abort { is_forked: bool },
        /// Waits until a channel has room for another send.
        Room { call: u64, made_at: f64, timeout: f64, topic: &'a [u8], channel: &'a [u8] },
        /// Makes a call of turns, whose `request` is JSON. `time` is `made_at` in milliseconds since the Unix epoch.
        /// It ends with `Returned` or a failure, unless `Closed` comes first.
        Turns { call: u64, made_at: f64, time: u64, request: &'a [u8] },
        /// A handler has yielded this JSON. Unless the attempt is idle, it needs no `Flush`, since an `Alarm` is set.
        Chunk { attempt: u64, json: &'a [u8] },
        /// Asks a watch for one `Pulled`.
        Pull { call: u64 },
        /// Has a server of turns take no more, and end once its running ones have, or after so many seconds.
        Drain { call: u64, limit: f64 },
        /// Ends a watch or a server of turns at once.
        CallOff { call: u64 },
        /// Like `Commit`, but it may wait up to 250 ms to be merged with the hold's next ones.
        CommitLazily { call: u64, made_at: f64, timeout: f64, hold: u32, life: u64, seq: u64 },
        /// The application waits for one of the hold's lazy commits. The hold may have been let go of.
        Hasten { hold: u32 },
        /// Makes a writer, whose id is the next number of a call.
        OpenWriter { writer: u64, topic: &'a [u8], channel: &'a [u8] },
        /// Sends a message through a writer. It takes the number of a call, but no ending follows.
        Put { call: u64, made_at: f64, timeout: f64, writer: u64, body: &'a [u8], headers: &'a [u8] },
        /// In place of `Put`: the host itself has refused the message, which fails the writer.
        RefusePut { call: u64, writer: u64, error: &'a [u8] },
        /// Waits until all that was put is stored, and ends with `Sent`, or only for room, and ends with `Done`. It has the
        /// deadlines of those messages. Its failure needs `Seen` or `Dropped`, as a send's does.
        AwaitWriter { call: u64, writer: u64, until_stored: bool },
        /// Frees a writer that has no `AwaitWriter` left. Its messages go on.
        ReleaseWriter { writer: u64 },
        /// Like `Call`, but the messages of a read or a follow come as `Item`s, and are left out of the answer.
        Fetch { call: u64, made_at: f64, timeout: f64, request: &'a [u8] },
        /// Begins a tail, whose id is the next number of a call. `request` is a `Call` with its first follow, or a replay's first read.
        OpenTail { tail: u64, timeout: f64, request: &'a [u8] },
        /// The application has taken all of a tail's messages since `TailPaused`, and wants more.
        ContinueTail { tail: u64 },
        /// Ends a tail, unless it has ended. Events that were written for it before may still come.
        CloseTail { tail: u64 },
        /// Has a writer's messages wait up to so many seconds to leave together, but for the first.
        SetFlushInterval { writer: u64, interval: f64 },
        /// Names the task or thread that makes the sends and appends from now on. With `is_stretch`, it names only one
        /// stretch of some task, by the number of its first call.
        /// A host whose callers wait for each of their sends needs none of these.
        NameTask { task: u64, is_stretch: bool },
    }
}

records! {
    /// What the core tells a host, which must act on all of a batch before the application runs again.
    pub enum Event<'a> {
        /// A send is ok.
        Sent { call: u64, life: u64, seq: u64 },
        /// A call whose answer is empty is ok.
        Done { call: u64 },
        /// A copy of a hold's next message, for the host to queue. It does not count as delivered until `Taken`.
        Message { hold: u32, life: u64, seq: u64, time: u64, round: u64, body: &'a [u8], headers: &'a [u8] },
        /// Write these bytes.
        Write { connection: u64, data: &'a [u8] },
        /// Answers `Pull` with the watch's next events.
        Pulled { call: u64, data: &'a [u8] },
        /// Send `Flush` when the application has had its turn.
        FlushWanted,
        /// Send `Wake` at this moment, and forget any earlier alarm.
        Alarm { moment: f64 },
        /// A call has ended with this `Answer`, which is a failure or of the kind that the call expects.
        Answered { call: u64, answer: &'a [u8] },
        /// An append is refused because a condition was not met. `appended` is an `Appended`.
        Unmet { call: u64, error: &'a [u8], appended: &'a [u8] },
        /// An attach is ok. `held` is a `Held`.
        Attached { call: u64, hold: u32, held: &'a [u8] },
        /// Behind the hold's queued messages there may be something to `Take`.
        More { hold: u32 },
        /// Drop the hold's queued messages.
        Revoked { hold: u32 },
        /// Answers `Take` with a `Followed`. That has one message, or the `held` of a new round, or a closed channel's `end`.
        Took { hold: u32, round: u64, event: &'a [u8] },
        /// A hold is over, so drop its queued messages. Unless it is a loan, its id is free.
        Lost { hold: u32, error: &'a [u8] },
        /// The application has let go of a live loan, and left the message after this position undone.
        Undone { hold: u32, life: u64, seq: u64 },
        /// A member may have a loan to take.
        Lendable { member: u64 },
        /// Answers `TakeLoan`. `held` is a `Held`.
        Lent { member: u64, hold: u32, channel: &'a [u8], held: &'a [u8] },
        /// A member is no longer in its pool, and need not leave.
        Dismissed { member: u64, error: &'a [u8] },
        /// Answers `Locate` with a `ChannelInfo` that has only the shard, the leader and the nodes.
        Located { info: &'a [u8] },
        /// Answers `Count`.
        Counted { reconnects: u64, retries: u64, queued_calls: u64, calls_in_flight: u64 },
        /// Ends the call of an `Ask` with a `NodeStatus`.
        Status { call: u64, status: &'a [u8] },
        /// Open a connection to `host:port`, and report it as `Connected` or `Disconnected`.
        Connect { connection: u64, address: &'a str },
        /// Close a connection, or give up opening it. Later reports about it are ignored.
        Disconnect { connection: u64 },
        /// Get an access token from the provider, and answer with `Token`.
        TokenWanted,
        /// Write this line, which has its newline, to the history before acting on the next event.
        Record { line: &'a str },
        /// The core has no connections and no alarm. It refuses every call with this error.
        Closed { error: &'a [u8] },
        /// A call of turns is ok.
        Returned { call: u64, json: &'a str },
        /// A server of turns is to run its handler. `turn` is JSON.
        AttemptBegun { call: u64, attempt: u64, turn: &'a str },
        /// The attempt's next `Chunk` needs a `Flush`.
        AttemptIdle { attempt: u64 },
        /// Cancel the attempt's handler.
        AttemptCancelled { attempt: u64 },
        /// A server of turns has failed a turn or a loan, for a cause that its handler has not seen.
        Problem { call: u64, conversation: &'a str, error: &'a [u8] },
        /// Log this. Warnings come last in a batch.
        Warning { text: &'a str },
        /// The writer has no room, or has failed. Follow its next `Put` with an `AwaitWriter`, and have the application wait.
        Crowded { writer: u64 },
        /// So many of a writer's first messages are stored. This comes just before each `AwaitWriter` ends, and undoes `Crowded`.
        Stored { writer: u64, count: u64 },
        /// A message that belongs in the next `Answered`.
        Item { life: u64, seq: u64, time: u64, round: u64, body: &'a [u8], headers: &'a [u8] },
        /// A tail's next message, for the host to queue. At most a window of them comes before `TailPaused`.
        TailMessage { tail: u64, life: u64, seq: u64, time: u64, generation: u64, body: &'a [u8], headers: &'a [u8] },
        /// A tail gets nothing more until `ContinueTail`.
        TailPaused { tail: u64 },
        /// A tail has had its last message, and its id is free. `error` is a refusal, or empty if the channel is closed and whole.
        TailEnded { tail: u64, error: &'a [u8] },
    }
}
