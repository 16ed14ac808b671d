//! What an application chooses about its client.

use std::time::Duration;

use runnel_proto::limits::{DEFAULT_WINDOW, MAX_NAME_BYTES, MAX_WINDOW};
use runnel_proto::{Code, Error};

/// An access token, which debugging output leaves out.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Secret(pub String);

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Secret")
    }
}

/// What the client shows to be let in.
#[derive(Clone, Debug)]
pub enum Access {
    /// Always this, which may be empty.
    Token(Secret),
    /// What the driver answers to [`Output::TokenWanted`](super::Output::TokenWanted).
    Provider,
}

/// The settings of a [`Machine`](super::Machine).
#[derive(Clone, Debug)]
pub struct Config {
    /// `host:port` of one or more nodes. The client learns the rest from the first that answers.
    pub servers: Vec<String>,
    /// The id of the only cluster that the client may speak to. Without it, that is the first that answers.
    pub cluster_id: Option<u64>,
    /// Shown by `inspect` as the holder's name.
    pub name: String,
    /// Its access token.
    pub access: Access,
    /// How many bytes may be on their way to each hold, or buffered for it.
    pub window: u32,
    /// With this many calls unanswered, new ones are refused with `OVERLOADED`. Follows are counted apart.
    pub max_queued_calls: usize,
    /// With this many bytes in unanswered sends, new sends are refused with `OVERLOADED`.
    pub max_queued_bytes: usize,
    /// Whether each send stands alone: it fails no other send, and does not wait out an overload.
    /// `Builder::independent_sends` says why it is off, and when to turn it on (journal 174).
    pub independent_sends: bool,
    /// A busy client's appends wait for each other. `Builder::gather_appends` says why it is off (journal 4171).
    pub gathers_appends: bool,
    /// A loan that arrives this long after it was asked for is given back. This is for applications that are not told
    /// [`Lent::asked`](crate::Lent::asked).
    pub borrow_timeout: Duration,
    /// Whether each send of a writer ends with an [`Output::Ended`](super::Output::Ended) too, for a driver that records
    /// a history. The driver must not report those as seen or discarded.
    pub reports_writes: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            servers: Vec::new(),
            cluster_id: None,
            name: String::new(),
            access: Access::Token(Secret::default()),
            window: DEFAULT_WINDOW,
            max_queued_calls: 1 << 18,
            max_queued_bytes: 128 << 20,
            independent_sends: false,
            gathers_appends: false,
            borrow_timeout: Duration::MAX,
            reports_writes: false,
        }
    }
}

impl Config {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let has_port =
            |server: &str| server.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if self.servers.is_empty() {
            return Err(Error::new(Code::BadRequest, "name at least one server, as host:port"));
        }
        if let Some(server) = self.servers.iter().find(|it| !has_port(it) || it.contains(char::is_whitespace))
        {
            return Err(Error::new(Code::BadRequest, format!("the server {server:?} is not host:port")));
        }
        if self.name.len() > MAX_NAME_BYTES {
            let message = format!("a client's name may have {MAX_NAME_BYTES} bytes");
            return Err(Error::new(Code::BadName, message));
        }
        if !(1..=MAX_WINDOW).contains(&self.window) {
            return Err(Error::new(Code::BadRequest, format!("a window must be 1 to {MAX_WINDOW} bytes")));
        }
        Ok(())
    }
}
