//! The commands that talk to a running cluster, all through the public client library.

pub mod bucket;
mod channel;
mod cluster;
mod connection;
mod erase;
mod finalize;
mod init;
mod json;
mod lines;
mod messages;
mod node;
mod parked;
mod purge;
mod salvage;
mod split;
mod status;
mod stop;
mod tail;
mod topic;
mod turns;
mod wait;
mod work;
mod zone;

use anyhow::Result;
use clap::{Args, Subcommand};
use runnel_client::Failure;

use crate::output::say;
pub use connection::Connection;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Send a message, and print its position once it is durable
    ///
    /// With --lines, what is stored is always the start of the input. After a failure or Ctrl-C the command says
    /// how far that is, and a refusal after the first line ends it with status 1. Lines end in LF or CRLF. A
    /// byte-order mark is dropped, and UTF-16 is refused.
    Send(Connected<messages::Send>),
    /// Watch a channel: print its latest and new messages, without disturbing its holder or committing
    ///
    /// It waits for a channel that does not exist, does not put off its expiry, and runs until Ctrl-C or the end of
    /// a closed channel.
    Tail(Connected<tail::Tail>),
    /// Take a channel from its holder, then print and commit its unread and new messages
    ///
    /// If someone else takes the channel, it ends with status 1, or with 3 if it has committed nothing. What goes into
    /// a pipe is committed once the next program has read it and all before it, so `| head` skips nothing.
    Consume(Connected<messages::Consume>),
    /// Join a pool, then print and commit the unread messages of any channel that has no holder
    Work(Connected<work::Work>),
    /// Replay a channel's messages, and move nothing
    ///
    /// It is refused with `NOT_HELD` if the start has gone, or if a restore or a salvage may have undone --from.
    Read(Connected<messages::Read>),
    /// Inspect, list, suspend, resume or delete channels
    #[command(arg_required_else_help = true)]
    Channel(Connected<Nested<channel::Command>>),
    /// Create, list, change or delete topics
    #[command(arg_required_else_help = true)]
    Topic(Connected<Nested<topic::Command>>),
    /// Look at the cluster, or change its settings
    #[command(arg_required_else_help = true)]
    Cluster(Connected<Nested<cluster::ClusterCommand>>),
    /// Drain, remove or vouch for a node
    #[command(arg_required_else_help = true)]
    Node(Connected<Nested<node::Command>>),
    /// Answer turns with a handler in any language, or consume the feed of finished ones
    #[command(arg_required_else_help = true)]
    Turns(Box<Connected<Nested<crate::turns::Command>>>),
}

#[derive(Debug, Args)]
pub struct Connected<T: Args> {
    #[command(flatten)]
    args: T,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Debug, Args)]
pub struct Nested<T: Subcommand> {
    #[command(subcommand)]
    command: T,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Send(call) => call.run(messages::send),
        Command::Tail(call) => call.run(tail::tail),
        Command::Consume(call) => call.run(messages::consume),
        Command::Work(call) => call.run(work::work),
        Command::Read(call) => call.run(messages::read),
        Command::Channel(call) => call.run(async |args, to| channel::run(args.command, to).await),
        Command::Topic(call) => call.run(async |args, to| topic::run(args.command, to).await),
        Command::Cluster(call) => call.run(async |args, to| cluster::run(args.command, to).await),
        Command::Node(call) => call.run(async |args, to| node::run(args.command, to).await),
        Command::Turns(call) => call.run(async |args, to| crate::turns::run(args.command, to).await),
    }
}

impl<T: Args> Connected<T> {
    fn run(self, command: impl AsyncFnOnce(T, &Connection) -> Result<()>) -> Result<()> {
        // The client gets a thread to itself, so a command may block on its standard streams.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let ended = runtime.block_on(command(self.args, &self.connection));
        runtime.shutdown_background();
        let failure = ended.as_ref().err().and_then(|error| error.downcast_ref::<Failure>());
        if let Some(failure) = failure.filter(|_| self.connection.json) {
            // The failure matters more than whether anyone still reads of it.
            let mut object = json::failure(failure);
            if ended.as_ref().is_err_and(crate::exit::is_partly_done) {
                object["outcome"] = "partial".into();
            }
            let _ = say!("{object}");
        }
        ended
    }
}
