//! The shell and Rust code in the documents. Each client's own tests run the code in its language.
//!
//! Commands that need no more than a cluster are run against `runnel dev`. Those that name other machines
//! or run for minutes must parse, and the files that they name must exist.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use runnel_client::{Code, Failure};

use crate::harness::bucket::{BUCKET, Bucket};
use crate::harness::isolation::isolated;
use crate::harness::program::{Running, run, runnel};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// The commands that are run, by how they begin.
const RUN: [&str; 9] = [
    "send",
    "tail",
    "consume",
    "read",
    "channel",
    "topic",
    "cluster status",
    "cluster set",
    "cluster prune-bucket",
];
/// The folders of the repository that commands name.
const FOLDERS: [&str; 6] =
    ["clients/", "bench/compare/", "deploy/", "examples/", "bench/scenarios/", "scripts/"];

fn files_in(folder: &str) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(Path::new(ROOT).join(folder)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).collect::<std::collections::BTreeSet<_>>().into_iter()
}

fn manual() -> impl Iterator<Item = PathBuf> {
    ["docs", "docs/build", "docs/operate", "docs/reference", "docs/internals"].into_iter().flat_map(files_in)
}

fn blocks(language: &str) -> Vec<String> {
    let mut blocks = vec![];
    let pages = files_in("").chain(manual()).chain(files_in("crates/client"));
    for page in pages.filter(|path| path.extension() == Some("md".as_ref())) {
        let text = fs::read_to_string(page).unwrap();
        let fence = format!("```{language}\n");
        blocks.extend(text.split(&fence).skip(1).map(|rest| rest.split("```").next().unwrap().to_owned()));
    }
    assert!(!blocks.is_empty());
    blocks
}

/// The words of each line of shell.
fn lines() -> Vec<Vec<String>> {
    let text = blocks("sh").concat().replace("\\\n", " ");
    text.lines().map(|line| shlex::split(line).unwrap_or_else(|| panic!("bad quoting in {line}"))).collect()
}

/// What each line gives to `runnel`, up to a pipe or a redirection.
fn commands() -> Vec<String> {
    let arguments = |words: Vec<String>| {
        let start = match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            ["cargo", "run", "--release", "--", ..] => 4,
            ["runnel", ..] => 1,
            ref other => other.windows(2).position(|pair| pair == ["|", "runnel"])? + 2,
        };
        let own =
            words[start..].iter().map(String::as_str).take_while(|word| !["|", "<", ">", "&"].contains(word));
        Some(shlex::try_join(own).unwrap())
    };
    lines().into_iter().filter_map(arguments).collect()
}

fn dev(command: &mut Command, folder: &Path) -> Running {
    let mut dev = Running::start(command.env("TMPDIR", folder));
    dev.read_until("Ctrl-C");
    dev
}

#[tokio::test]
async fn every_command_parses_and_names_files_that_exist() {
    for command in commands() {
        // The words before `--help` are looked at first.
        let ended = run(&mut runnel(&format!("{command} --help"))).await;
        assert_eq!(ended.status, Some(0), "runnel {command}\n{}", ended.stderr);
    }
    for word in lines().concat() {
        let path = word.trim_start_matches("./");
        if FOLDERS.iter().any(|folder| path.starts_with(folder)) {
            assert!(Path::new(ROOT).join(path).exists(), "there is no {path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_commands_for_a_cluster_on_this_machine_succeed() {
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::start().await;
        let _dev = dev(bucket.introduce_to(&mut runnel("dev")), folder.path());
        run(&mut runnel("topic set default --add-group audit")).await.ok();
        for command in
            commands().into_iter().filter(|command| RUN.iter().any(|start| command.starts_with(start)))
        {
            // The documents' own position would be in a life that this channel never had.
            let position = run(&mut runnel("send chat-1 waiting")).await.ok();
            let mut command = command.replace("7-42", position.trim()).replace("my-bucket", BUCKET);
            if (command.starts_with("tail") || command.starts_with("consume")) && !command.contains(" -n ") {
                command += " -n 1";
            } else if command.starts_with("channel delete") {
                command += " --force";
            }
            let ended = run(bucket.introduce_to(&mut runnel(&command))).await;
            assert_eq!(ended.status, Some(0), "runnel {command}\n{}", ended.stderr);
        }
    })
    .await;
}

/// Those that name no other machine run in one shell, since they share variables. A live read would never end, so one that has been
/// answered is cut short.
#[tokio::test(flavor = "multi_thread")]
async fn the_requests_with_curl_succeed() {
    const PRELUDE: &str = r#"curl() {
        if [[ $* != *live=sse* ]]; then command curl --noproxy '*' -sS --fail-with-body "$@"
        else grep -m 1 '^event: control' < <(command curl --noproxy '*' -sSN --max-time 20 "$@" 2>&-); fi
    }"#;
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let _dev = dev(&mut runnel("dev"), folder.path());
        // Port 7500 is that of `runnel turns serve`, whose requests Python's tests run with their handler.
        let is_request = |block: &String| {
            block.contains("curl ") && !block.contains(".example") && !block.contains(":7500/")
        };
        let script: String = blocks("sh").into_iter().filter(is_request).collect();
        let printed = run(Command::new("bash").args(["-euc", &format!("{PRELUDE}\n{script}")])).await.ok();
        for promised in [r#"[{"text": "Hel"},{"text": "lo"}]"#, r#""unread":0"#, r#""body_base64":"/w==""#] {
            assert!(printed.contains(promised), "{promised} is not in {printed}");
        }
    })
    .await;
}

async fn the_rust_of_the_readme_and_of_errors() -> Result<(), Box<dyn std::error::Error>> {
    let client = runnel_client::Client::connect(["127.0.0.1:7400"]).await?;
    client.send("chat-1", "hello").await?;
    let mut hold = client.attach("chat-1").await?;
    let message = hold.next().await?;
    hold.commit(message.position).await?;

    match client.send("chat-1", "hello").await {
        Ok(position) => println!("stored at {position}"),
        Err(Failure::Refused(error)) if error.code() == Code::Overloaded => println!("safe to send again"),
        Err(Failure::Refused(error)) => println!("not stored: {error}"),
        Err(Failure::Unknown(error)) => println!("read the channel to find out: {error}"),
    }
    assert_eq!(hold.next().await?.position, message.position.next());
    Ok(())
}

async fn the_rust_of_the_clients_readme() -> Result<(), Box<dyn std::error::Error>> {
    use runnel_client::{Channel, Client, Failure, Follow, Pool};

    let client = Client::connect(["127.0.0.1:7400"]).await?;
    client.send("chat-7", "Hello there").await?;

    let mut hold = client.attach("chat-7").await?;
    let message = hold.next().await?;
    assert_eq!(message.body, "Hello there");
    hold.commit(message.position).await?;

    match client.send("chat-7", "Are you there?").await {
        Ok(position) => println!("stored at {position}"),
        Err(Failure::Refused(error)) => println!("not stored, and never will be: {error}"),
        Err(Failure::Unknown(error)) => println!("read the channel to find out: {error}"),
    }

    let answer = Channel::new("answer-7").in_topic("streams");
    let sends = ["Once", " upon", " a time"].map(|word| client.send(answer.clone(), word));
    for send in sends {
        send.await?;
    }
    client.close_channel(answer.clone()).await?;

    let mut writer = client.writer("answer-8");
    for token in ["Once", " upon", " a time"] {
        writer.write(token).await?; // Waits only while the cluster is behind.
    }
    assert_eq!(writer.flush().await?.seq, 3);

    let followed = client.follow(answer, Follow::default()).await?;
    assert_eq!(followed.messages.len(), 3);

    hold.detach().await?;
    let mut worker = client.join(Pool::new().with_prefix("chat-7").room(100))?;
    let mut loan = worker.next().await?;
    while let Some(message) = loan.next().await? {
        println!("{}: {:?}", loan.channel().name(), message.body);
        loan.commit(message.position).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_runs() {
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let _dev = dev(&mut runnel("dev"), folder.path());
        the_rust_of_the_readme_and_of_errors().await.unwrap();
        the_rust_of_the_clients_readme().await.unwrap();
    })
    .await;
}

#[test]
fn every_block_of_rust_is_part_of_a_test() {
    let squeezed = |text: &str| text.split_whitespace().collect::<String>();
    let tests = files_in("crates/runnel/tests/processes").chain(files_in("crates/sim/tests/simulation"));
    let tests = squeezed(&tests.map(|path| fs::read_to_string(path).unwrap()).collect::<String>());
    for block in blocks("rust") {
        assert!(tests.contains(&squeezed(&block)), "no test has this code:\n{block}");
    }
}

#[test]
fn no_document_has_npx_fetch_the_package_of_another() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for path in manual().chain([root.join("README.md"), root.join("clients/typescript/README.md")]) {
        let text = fs::read_to_string(&path).unwrap_or_default();
        assert!(!text.contains("npx runnel"), "{}", path.display());
    }
}

/// The anchors that GitHub gives a page's headings.
fn anchors(page: &str) -> Vec<String> {
    let headings =
        page.lines().filter(|line| line.starts_with('#')).map(|line| line.trim_start_matches(['#', ' ']));
    let is_kept = |letter: char| letter.is_alphanumeric() || "-_ ".contains(letter);
    headings
        .map(|heading| heading.to_lowercase().replace(|letter| !is_kept(letter), "").replace(' ', "-"))
        .collect()
}

#[test]
fn every_link_between_documents_leads_somewhere() {
    let folders =
        ["", "deploy", "tests/audit", "crates/client", "clients/go", "clients/python", "clients/typescript"];
    let mut broken = vec![];
    for page in folders
        .into_iter()
        .flat_map(files_in)
        .chain(manual())
        .filter(|path| path.extension() == Some("md".as_ref()))
    {
        let text = fs::read_to_string(&page).unwrap();
        let prose: String = text.split("```").step_by(2).collect();
        let links = prose.split("](").skip(1).filter_map(|rest| rest.split_once(')')).map(|(link, _)| link);
        for link in links.filter(|link| !link.contains(':')) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            let has_anchor = || anchors(&fs::read_to_string(&target).unwrap()).iter().any(|it| it == anchor);
            let needs_anchor = !anchor.is_empty() && target.extension() == Some("md".as_ref());
            if !target.exists() || needs_anchor && !has_anchor() {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}
