//! With TLS a cluster does all that it does without, and only for those who can show the right certificate.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use runnel_bench::cluster::free_addresses;
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Code, NodeId, ShardId, Tls};
use runnel_proto::frame::Caller;
use runnel_tls::authority::Authority;
use runnel_tls::{Files, NODE_NAME};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::harness::program::{Running, run, runnel};
use crate::harness::wire::Socket;
use crate::harness::*;

const NODE: NodeId = NodeId(1);
const DAY: Duration = Duration::from_hours(24);
const REFUSED: i32 = 3;

fn log(cluster: &Cluster, node: NodeId) -> String {
    fs::read_to_string(cluster.log(node)).unwrap()
}

/// Says that it is a node in search of its cluster, showing this certificate and key. Gives all that comes back.
fn ask_as_node(address: SocketAddr, authority: &Path, shown: Option<&(String, String)>) -> String {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_file_iter(authority).unwrap().flatten());
    let config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let config = match shown {
        None => config.with_no_client_auth(),
        Some((certificate, key)) => {
            let certificate = CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap();
            let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
            config.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    let session = ClientConnection::new(Arc::new(config), NODE_NAME.try_into().unwrap()).unwrap();
    greet_as_node(StreamOwned::new(session, TcpStream::connect(address).unwrap()))
}

fn greet_as_node(mut stream: impl Read + Write) -> String {
    let version = runnel_proto::versions::NODE_PROTOCOL.newest as u8;
    let greeting = [0, 0, 0, 6, 0x0a, 4, 14 << 3, version, 15 << 3, version];
    let mut answer = vec![];
    let written = stream.write_all(&[&Caller::Node.preamble()[..], &greeting].concat());
    let ended = written.and_then(|()| stream.read_to_end(&mut answer));
    format!("{} {ended:?}", String::from_utf8_lossy(&answer))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_fails_over_grows_and_rebuilds_a_disk_under_tls() {
    let mut cluster = Cluster::start_with(3, |options| options.tls = true);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let large: Vec<_> = (0..8).map(|_| random_body(MAX_MESSAGE_BYTES)).collect();
    let sends = large.iter().map(|body| client.send("large", body.clone()));
    futures_util::future::try_join_all(sends).await.unwrap();
    let mut traffic = Traffic::start(&cluster).await;

    let leader = cluster.leader(ShardId(1)).await;
    cluster.kill(leader).unwrap();
    traffic.until_moving().await;
    fs::remove_dir_all(cluster.folder(leader)).unwrap();
    cluster.start_node(leader).unwrap();
    cluster.until_whole();
    cluster.join().await;
    cluster.until_even(4).await;
    traffic.finish().await;

    ledger.verify(&client).await;
    assert!(read_all(&client, "large").await.into_iter().map(|message| message.body).eq(large));
    for words in ["cluster status", "cluster wait", &format!("node status {}", cluster.address(NODE))] {
        cluster.run(words).await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_node_s_certificate_makes_a_node() {
    let mut cluster = Cluster::start_with(3, |options| options.tls = true);
    let (ours, elsewhere) = (Authority::open(&cluster.certificates()).unwrap(), tempfile::tempdir().unwrap());
    let theirs = Authority::create(elsewhere.path()).unwrap();
    let (address, member) = (cluster.address(NODE), cluster.address(NodeId(2)).to_string());
    let issue =
        |authority: &Authority, name: &str, life| Some(authority.issue(&[name.into()], life).unwrap());
    let ask = |shown: Option<_>| ask_as_node(address, &ours.certificate_file(), shown.as_ref());
    assert!(ask(issue(&ours, NODE_NAME, DAY)).contains(&member), "a node is told the description");

    let expired = issue(&ours, NODE_NAME, Duration::ZERO);
    throughout(2 * QUIET, async || {}).await;
    let impostors = [
        (None, "no node's certificate"),
        (issue(&ours, "www.example.com", DAY), "no node's certificate"),
        (issue(&ours, &address.ip().to_string(), DAY), "no node's certificate"),
        (issue(&ours, "*.invalid", DAY), "no node's certificate"),
        (issue(&theirs, NODE_NAME, DAY), "UnknownCA"),
        (expired.clone(), "CertificateExpired"),
    ];
    for (shown, words) in &impostors {
        let answer = ask(shown.clone());
        assert!(answer.contains(words) && !answer.contains(&member), "{answer}");
    }
    let answer = greet_as_node(TcpStream::connect(address).unwrap());
    assert!(answer.contains("only TLS") && !answer.contains(&member), "{answer}");
    assert!(log(&cluster, NODE).contains("refused a connection as a node"));
    throughout(2 * QUIET, async || drop(ask(expired.clone()))).await;
    assert_eq!(log(&cluster, NODE).matches("certificate expired").count(), 1);

    // Nor does a node believe one that it has dialled, just for being at a member's address.
    let (gone, ip) = (NodeId(3), cluster.address(NodeId(3)).ip().to_string());
    cluster.kill(gone).unwrap();
    let (certificate, key) = issue(&ours, &ip, DAY).unwrap();
    let certificate = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()];
    let server = rustls::ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth();
    let server = server.with_single_cert(certificate, PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap());
    let (caller, _) = std::net::TcpListener::bind(cluster.address(gone)).unwrap().accept().unwrap();
    let session = rustls::ServerConnection::new(Arc::new(server.unwrap())).unwrap();
    let said = StreamOwned::new(session, caller).read(&mut [0; 64]);
    assert!(format!("{said:?}").contains("BadCertificate"), "{said:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_can_neither_join_nor_found_and_are_told_why() {
    let cluster = Cluster::start_with(3, |options| options.tls = true);
    let scratch = tempfile::tempdir().unwrap();
    let at = |name: &str| scratch.path().join(name).display().to_string();
    let [plain, foreign, trusting, founder, cofounder] = free_addresses(5).unwrap().try_into().unwrap();
    run(&mut runnel(&format!("certs create --dir {} a b", at("")))).await.ok();
    // This one trusts the cluster, so it is the cluster that has to refuse.
    let both =
        [cluster.certificates().join("ca.pem"), at("ca.pem").into()].map(|file| fs::read(file).unwrap());
    fs::write(at("b/ca.pem"), both.concat()).unwrap();

    let (join, peers) =
        (format!("--join {}", cluster.address(NODE)), format!("--peers {founder},{cofounder}"));
    let cases = [
        (plain, join.clone(), "speaks only TLS"),
        (foreign, format!("{join} --tls {}", at("a")), "not trusted here"),
        (trusting, format!("{join} --tls {}", at("b")), "does not trust the authority"),
        (founder, format!("{peers} --tls {}", cluster.certificates_of(NODE).display()), "not trusted here"),
        (cofounder, format!("{peers} --tls {}", at("b")), "does not trust the authority"),
    ];
    let running = cases.each_ref().map(|(address, flags, _)| {
        let data = at(&address.to_string());
        let mut command = runnel(&format!("serve --listen {address} --data {data} {flags}"));
        let log = fs::File::create(data + ".log").unwrap();
        KilledOnDrop(command.stderr(log).spawn().unwrap())
    });
    for (address, _, words) in &cases {
        let log = || fs::read_to_string(at(&format!("{address}.log"))).unwrap();
        until(words, async || log().contains(words)).await;
        assert!(!log().contains("recovered"), "{}", log());
    }
    assert_eq!(cluster.description().await.members.len(), 3);
    drop(running);
}

struct KilledOnDrop(std::process::Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_set_up_wrongly_is_told_what_is_wrong() {
    let cluster = Cluster::start_with(1, |options| options.tls = true);
    let scratch = tempfile::tempdir().unwrap();
    let foreign = Authority::create(scratch.path()).unwrap().certificate_file();
    let (ours, address) = (cluster.certificates().join("ca.pem"), cluster.address(NODE));
    let open = free_addresses(1).unwrap()[0];
    let data = scratch.path().join("data");
    let _open = Running::start(&mut runnel(&format!("serve --listen {open} --data {}", data.display())));
    found(open).await;
    until_serving(open).await;

    let [foreign, ours] = [foreign, ours].map(|file| file.display().to_string());
    for (flags, words) in [
        (format!("-s {address}"), "speaks only TLS"),
        (format!("-s {open} --tls-ca {ours}"), "does not speak TLS"),
        (format!("-s {address} --tls-ca {foreign}"), "not trusted here"),
        (format!("-s {address} --tls-ca {ours} --tls-name other.example"), "not valid for name"),
        (format!("-s {address} --tls-ca {ours}.missing"), "ca.pem.missing"),
    ] {
        for command in ["send chat hello", "cluster status"] {
            run(&mut runnel(&format!("{command} {flags} --deadline 2s"))).await.failed(REFUSED, words);
        }
    }
    let mut by_system = runnel(&format!("send chat hello -s {address} --tls-ca system"));
    run(by_system.env("SSL_CERT_FILE", &ours)).await.ok();
    let mut plain = Socket::connect_with(address, None);
    plain.write(&Caller::Client.preamble());
    plain.expect_fatal(Code::BadFrame);
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_and_the_authority_rotate_under_traffic() {
    let mut cluster = Cluster::start_with(3, |options| options.tls = true);
    let (certs, scratch) = (cluster.certificates(), tempfile::tempdir().unwrap());
    let old = scratch.path().join("old.pem");
    fs::copy(certs.join("ca.pem"), &old).unwrap();
    let old_node = Authority::open(&certs).unwrap().issue(&[NODE_NAME.into()], DAY).unwrap();
    let mut traffic = Traffic::start(&cluster).await;
    let certs_command =
        async |words: &str| run(&mut runnel(&format!("certs {words} --dir {}", certs.display()))).await;

    for (step, words) in ["renew", "new-authority", "renew", "drop-old-authority"].into_iter().enumerate() {
        if words == "drop-old-authority" {
            let text = fs::read_to_string(certs.join("ca.pem")).unwrap();
            fs::write(certs.join("edited"), text.replace('\n', "\r\n")).unwrap();
            fs::rename(certs.join("edited"), certs.join("ca.pem")).unwrap();
        }
        certs_command(words).await.ok();
        for node in cluster.nodes() {
            until(words, async || log(&cluster, node).matches("have changed").count() > step).await;
        }
        if words == "new-authority" {
            certs_command("drop-old-authority").await.failed(1, "renew");
        }
        traffic.until_moving().await;
        cluster.client().await.send("chat", words).await.unwrap();
    }

    let address = cluster.address(NODE);
    let stale = cluster.builder().tls(Tls::with_authority(&old).unwrap());
    assert!(stale.node_status(&address.to_string()).await.unwrap_err().to_string().contains("not trusted"));
    assert!(ask_as_node(address, &certs.join("ca.pem"), Some(&old_node)).contains("UnknownCA"));
    // Nodes and clients that began under the old authority now connect under the new.
    for node in cluster.nodes() {
        cluster.restart(node).unwrap();
        cluster.until_whole();
        traffic.until_moving().await;
    }
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_take_up_another_node_s_certificate() {
    let cluster = Cluster::start_with(1, |options| options.tls = true);
    let files = Files::in_folder(&cluster.certificates_of(NODE));
    let names = ["other.example.com".into(), NODE_NAME.into()];
    let (certificate, key) = Authority::open(&cluster.certificates()).unwrap().issue(&names, DAY).unwrap();
    fs::write(files.certificate, certificate).unwrap();
    fs::write(files.key, key).unwrap();
    until("the refusal", async || log(&cluster, NODE).contains("lacks this node's name")).await;
    cluster.client().await.send("chat", "hello").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_files_leave_the_old_ones_in_use_and_no_key_reaches_the_log() {
    let mut cluster = Cluster::start_with(1, |options| options.tls = true);
    cluster.kill(NODE).unwrap();
    let mut verbose = cluster.command(NODE);
    let log_file = fs::File::options().append(true).open(cluster.log(NODE)).unwrap();
    let running = KilledOnDrop(verbose.env("RUNNEL_LOG", "trace").stderr(log_file).spawn().unwrap());
    cluster.until_whole();
    let Files { certificate, key, authority, .. } = Files::in_folder(&cluster.certificates_of(NODE));
    let scratch = tempfile::tempdir().unwrap();
    let foreign = Authority::create(scratch.path()).unwrap();
    let ours = Authority::open(&cluster.certificates()).unwrap();
    let (web, web_key) = ours.issue(&["www.example.com".into()], DAY).unwrap();
    let text = |file: &Path| fs::read_to_string(file).unwrap();
    let sound = [&certificate, &key, &authority].map(|file| (file, text(file)));
    let half = |file: &Path| text(file)[..150].to_owned();
    for secret in [&key, &cluster.certificates().join("ca.key")] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o777, 0o600);
    }

    let cases = [
        (vec![(&certificate, half(&certificate))], "node.pem: its PEM is malformed"),
        (vec![(&key, half(&key))], "node.key: it holds no whole"),
        (vec![(&key, text(&key).replace('\n', ""))], "node.key: it holds no whole"),
        (vec![(&certificate, text(&key))], "node.pem: it holds no PEM certificate"),
        (vec![(&authority, String::new())], "ca.pem: it holds no PEM certificate"),
        (vec![(&authority, format!("{0}\u{feff}{0}", text(&authority)))], "must start its line"),
        (vec![(&key, web_key.clone())], "is not a usable key"),
        (vec![(&authority, text(&foreign.certificate_file()))], "does not vouch for it"),
        (vec![(&certificate, web), (&key, web_key.clone())], "not a node's certificate"),
    ];
    let mut said = String::new();
    for (changes, words) in cases {
        let before = log(&cluster, NODE).len();
        let written = sound.iter().chain(&changes);
        written.for_each(|(file, contents)| fs::write(file, contents).unwrap());
        until(words, async || log(&cluster, NODE)[before..].contains(words)).await;
        cluster.client().await.send("chat", "hello").await.unwrap();
        let (address, data) = (free_addresses(1).unwrap()[0], scratch.path().join("data"));
        let flags = format!(
            "--listen {address} --data {} --tls {}",
            data.display(),
            cluster.certificates_of(NODE).display()
        );
        said += &run(&mut runnel(&format!("serve {flags}"))).await.failed(1, words).stderr;
    }
    assert!(!log(&cluster, NODE).contains("have changed"));
    said += &log(&cluster, NODE);
    for line in
        [&sound[1].1, &web_key].into_iter().flat_map(|key| key.lines().filter(|line| line.len() == 64))
    {
        let as_numbers = format!("{:?}", &line.as_bytes()[..16]);
        assert!(!said.contains(&line[48..]) && !said.contains(as_numbers.trim_matches(['[', ']'])), "{line}");
    }
    drop(running);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_http_port_serves_a_proxy_that_offers_only_tls_1_2() {
    let cluster = Cluster::start_with(1, |options| {
        options.tls = true;
        options.http = runnel_bench::cluster::http_addresses(&options.addresses).unwrap();
    });
    let mut curl = std::process::Command::new("curl");
    curl.args(["--silent", "--show-error", "--fail", "--noproxy", "*", "--tls-max", "1.2", "--cacert"]);
    curl.arg(cluster.certificates().join("ca.pem"));
    run(curl.arg(format!("https://{}/healthz", cluster.http(NodeId(1)).unwrap()))).await.ok();
}
