//! Fails when a format changes and its version does not. `docs/internals/versions.md` says what to do then.
//!
//! Pinned bytes notice only the changes that their samples happen to cover. So this test pins the source instead: every
//! Protocol Buffers message, and every function that reads or writes bytes by hand, with the enums and tags beside it.
//! It finds them by itself, so a new format is covered from the day that it is written. Comments and layout don't count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use runnel_proto::versions::{CLIENT_PROTOCOL, DISK_FORMAT, NODE_PROTOCOL, Versions};

/// A function that has any of these reads or writes a format.
const CODEC_SIGNS: [&str; 8] =
    ["fnencode", "fndecode", "Reader", "reader.", ".number(", ".string(", "_le_bytes", "_be_bytes"];

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// The formats that a file may define a part of. What is replicated is both stored and sent.
fn formats_of(file: &str) -> &'static [&'static str] {
    let is_in = |prefixes: &[&str]| prefixes.iter().any(|prefix| file.starts_with(prefix));
    if file.ends_with("tests.rs") || file.contains("/tests/") || is_in(&["engine/src/node/witness_model/"]) {
        &[]
    } else if is_in(&["proto/"]) {
        // The description, topics and calls are made of the client protocol's messages.
        &["client", "node", "disk"]
    } else if is_in(&["node/src/", "cluster/src/peer", "store/src/transfer/"]) {
        &["node"]
    } else if is_in(&["archive/src/", "store/src/", "model/src/notes"]) {
        &["disk"]
    } else {
        &["node", "disk"]
    }
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// The item that begins at the first of `lines`, without white space and commas.
fn item(lines: &[&str]) -> String {
    let mut text = String::new();
    for line in lines {
        text.extend(line.chars().filter(|letter| !letter.is_whitespace() && *letter != ','));
        if text.ends_with(['}', ';']) && text.matches('{').count() == text.matches('}').count() {
            break;
        }
    }
    text
}

/// The names and texts of the items of one file that define a format.
fn format_items(source: &str, is_proto: bool) -> Vec<(String, String)> {
    let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let lines = source.lines().map(|line| line.split("//").next().unwrap().trim());
    let lines: Vec<&str> = lines.filter(|line| !line.is_empty()).collect();
    let (mut items, mut enums, mut constants) = (Vec::new(), Vec::new(), Vec::new());
    for (at, line) in lines.iter().enumerate() {
        let line = line.strip_prefix("pub(").and_then(|it| it.split_once(')')).map_or(*line, |it| it.1);
        let mut words = line.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        let keyword = words.find(|word| !["", "pub"].contains(word)).unwrap_or_default();
        let named = || (words.clone().next().unwrap_or_default().to_owned(), item(&lines[at..]));
        match keyword {
            "message" | "enum" if is_proto => items.push(named()),
            "struct" | "enum" if named().1.contains("#[prost(") => items.push(named()),
            "fn" if CODEC_SIGNS.iter().any(|sign| named().1.contains(sign)) => items.push(named()),
            "enum" => enums.push(named()),
            "const" => constants.push(named()),
            _ => {}
        }
    }
    let is_used = |(name, _): &(String, String)| items.iter().any(|(_, text)| text.contains(name));
    let used: Vec<_> = enums.into_iter().chain(constants).filter(is_used).collect();
    [items, used].concat()
}

/// For each format, a line for each name: its file, the name, and a checksum of its items.
fn fingerprints() -> BTreeMap<&'static str, BTreeSet<String>> {
    let mut formats = BTreeMap::<_, BTreeSet<_>>::new();
    let folders = [
        "proto/proto",
        "proto/src",
        "model/src",
        "cluster/src",
        "shard/src",
        "engine/src",
        "store/src",
        "node/src",
        "archive/src",
    ];
    for path in folders.into_iter().flat_map(|folder| files(crates().join(folder))) {
        let file = path.strip_prefix(crates()).unwrap().to_str().unwrap();
        if !file.ends_with(".rs") && !file.ends_with(".proto") {
            continue;
        }
        let mut texts = BTreeMap::<String, String>::new();
        for (name, text) in format_items(&fs::read_to_string(&path).unwrap(), file.ends_with(".proto")) {
            texts.entry(name).or_default().push_str(&text);
        }
        for (name, text) in texts {
            let line = format!("{file} {name} {:08x}", crc32fast::hash(text.as_bytes()));
            for format in formats_of(file) {
                formats.entry(*format).or_default().insert(line.clone());
            }
        }
    }
    let manifest = fs::read_to_string(crates().join("../Cargo.toml")).unwrap();
    let index_library = manifest.lines().find(|line| line.starts_with("lsm-tree")).unwrap();
    formats.entry("disk").or_default().insert(index_library.to_owned());
    formats
}

#[test]
fn no_format_changes_without_its_version() {
    let (found, mut complaints) = (fingerprints(), String::new());
    let repinned = std::env::var("REPIN").unwrap_or_default();
    for (format, Versions { newest, .. }) in
        [("client", CLIENT_PROTOCOL), ("node", NODE_PROTOCOL), ("disk", DISK_FORMAT)]
    {
        let pin = crates().join(format!("proto/tests/formats/{format}-{newest}.txt"));
        if repinned.split(',').any(|name| name == format) {
            fs::write(&pin, found[format].iter().map(|line| format!("{line}\n")).collect::<String>())
                .unwrap();
        }
        let pinned = fs::read_to_string(&pin).unwrap_or_default().lines().map(String::from).collect();
        let changed = found[format].symmetric_difference(&pinned).filter_map(|line| line.rsplit_once(' '));
        for item in changed.map(|(item, _)| item).collect::<BTreeSet<_>>() {
            complaints += &format!("{format} {newest}: {item}\n");
        }
    }
    assert!(
        complaints.is_empty(),
        "these differ from what their version has pinned:\n{complaints}\
         Raise the version as docs/internals/versions.md says, and then pin it: \
         REPIN=client,node,disk cargo test -p runnel-proto --test formats"
    );
}

#[test]
fn a_change_of_a_field_a_tag_or_a_codec_counts_and_one_of_a_comment_does_not() {
    let source = "const TAG: u8 = 1;\nstruct Note {\n#[prost(uint32, tag = \"1\")]\nnode: u32,\n}\n\
                  // Writes it.\nfn put(out: &mut Vec<u8>) {\nout.push(TAG);\nout.number(7);\n}\nfn other() {}";
    let counts = |old, new| format_items(source, false) != format_items(&source.replace(old, new), false);
    assert!(counts("= 1;", "= 2;") && counts("uint32", "fixed32") && counts("number(7)", "number(8)"));
    assert!(!counts("Writes it", "Puts it") && !counts("other", "another"));
}
