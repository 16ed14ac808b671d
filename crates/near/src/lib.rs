//! A trial, for Linux: clients reach all nodes through a few of them, the gateways. It is off by default, because it has
//! no authentication and no limits for strangers. Turn it on only to measure. Journal 5060 has what it gains and costs.
//!
//! A client keeps a [`Pipe`] to each node, whose bytes and TLS are those of a direct connection. Pipes travel as frames on
//! **trunks**: TCP connections from a client to its gateways, and between nodes. One thread in each process, the **hub**,
//! reads and writes all trunks.
//!
//! | Variable | Where | What it sets |
//! |---|---|---|
//! | `RUNNEL_NEAR=1` | Nodes | Also listen 500 ports above the node's own |
//! | `RUNNEL_NEAR_GATEWAYS=K` | Loads | Cut the list of members into K runs of neighbours, and use one gateway in each |
//! | `RUNNEL_NEAR_HOST=I/N` | Loads | This is host I of N. With `/N`, the process's clients stand for N hosts in turn. |
//! | `RUNNEL_NEAR_SHARE=1` | Loads | A host's clients share their trunks. Otherwise each has its own. |
//! | `RUNNEL_NEAR_CLIENT_US` | Both | The least interval between writes on a client's trunk. The default is 0. |
//! | `RUNNEL_NEAR_LINK_US` | Nodes | The same between nodes |
//! | `RUNNEL_NEAR_REST_US` | Both | The least interval between the turns of a busy hub. The default is 250. |
//! | `RUNNEL_NEAR_SILENCE_US` | Both | A trunk that is silent for so long is dead. The default is 800,000. |

mod client;
mod hub;
mod pipe;
mod trunk;

use std::sync::LazyLock;
use std::time::Duration;

pub use client::{connect, flush, set_nodes};
pub use hub::{Gateway, serve};
pub use pipe::{Pipe, Ready};

const PORT_OFFSET: u16 = 500;

struct Settings {
    client_interval: Duration,
    link_interval: Duration,
    rest: Duration,
    silence: Duration,
}

static SETTINGS: LazyLock<Settings> = LazyLock::new(|| {
    let micros = |name, default| Duration::from_micros(number(name).unwrap_or(default));
    Settings {
        client_interval: micros("RUNNEL_NEAR_CLIENT_US", 0),
        link_interval: micros("RUNNEL_NEAR_LINK_US", 0),
        rest: micros("RUNNEL_NEAR_REST_US", 250),
        silence: micros("RUNNEL_NEAR_SILENCE_US", 800_000),
    }
});

fn number(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok().filter(|text| !text.is_empty())?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
