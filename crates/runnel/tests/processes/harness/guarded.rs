//! A cluster with TLS that asks for access tokens. Its `cluster` has a node's certificate, and so every right.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use runnel_auth::{Action, Grant, KeySet, Names, Signer};
use runnel_bench::cluster::Options;
use runnel_client::{Builder, Client, NodeId, ShardId, Tls};
use runnel_proto::frame::Caller;
use runnel_proto::wire::{Hello, request};
use tempfile::TempDir;

use super::cluster::Cluster;
use super::wire::{Session, Socket, hello};

/// Longer than any test.
pub const LONG: Duration = Duration::from_secs(3_600);
/// The only shard with channels, if there is one node.
pub const SHARD: ShardId = ShardId(1);

pub struct Guarded {
    pub cluster: Cluster,
    pub signer: Signer,
    pub folder: TempDir,
}

pub fn on_prefix(action: Action, topic: &str, prefix: &str) -> Grant {
    Grant { action, topic: topic.into(), names: Names::Prefix(prefix.into()), group: None }
}

/// Sending and consuming, in the default topic.
pub fn talk(prefix: &str) -> [Grant; 2] {
    [Action::Send, Action::Consume].map(|action| on_prefix(action, "default", prefix))
}

pub fn sign(signer: &Signer, subject: &str, life: Duration, grants: &[Grant]) -> String {
    signer.sign(subject, SystemTime::now() + life, grants).unwrap()
}

pub fn hello_with(token: &str) -> Hello {
    Hello { access_token: token.into(), ..hello() }
}

impl Guarded {
    pub fn start(nodes: usize, flags: &[&str]) -> Guarded {
        Guarded::start_with(nodes, |options| options.serve_args.extend(flags.iter().map(Into::into)))
    }

    pub fn start_with(nodes: usize, adjust: impl FnOnce(&mut Options)) -> Guarded {
        let (signer, folder) = (Signer::generate(), tempfile::tempdir().unwrap());
        let (mut keys, file) = (KeySet::default(), folder.path().join("token-keys.json"));
        keys.add(&signer);
        std::fs::write(&file, keys.to_json()).unwrap();
        std::fs::write(folder.path().join("signing-key.pem"), signer.to_pem()).unwrap();
        let cluster = Cluster::start_with(nodes, |options| {
            (options.tls, options.as_node) = (true, true);
            options.serve_args = vec![format!("--shards={nodes}").into(), "--token-keys".into(), file.into()];
            adjust(options);
        });
        Guarded { cluster, signer, folder }
    }

    pub fn keys_file(&self) -> PathBuf {
        self.folder.path().join("token-keys.json")
    }

    pub fn token(&self, subject: &str, grants: &[Grant]) -> String {
        sign(&self.signer, subject, LONG, grants)
    }

    fn trust(&self) -> Tls {
        Tls::with_authority(self.cluster.certificates().join("ca.pem")).unwrap()
    }

    /// With no certificate and no token.
    pub fn stranger(&self) -> Builder {
        self.cluster.builder().tls(self.trust())
    }

    pub async fn client(&self, token: &str) -> Client {
        self.stranger().token(token).connect().await.unwrap()
    }

    /// To the first node, with no certificate. It has said only the preamble.
    pub fn socket(&self) -> Socket {
        let mut socket = Socket::connect_with(self.cluster.address(NodeId(1)), Some(self.trust()));
        socket.write(&Caller::Client.preamble());
        socket
    }

    pub fn greet(&self, hello: &Hello) -> Socket {
        let mut socket = self.socket();
        socket.request(request::Kind::Hello(hello.clone()));
        socket
    }

    /// For a cluster of one node.
    pub fn session(&self, hello: &Hello, shard: ShardId, topic: &'static str) -> Session {
        Session::over(self.greet(hello), hello.clone(), shard, topic)
    }
}
