//! A disk for real node processes that loses what they have not synced when its power is cut.
//!
//! The nodes run with `volatile_disk.c` preloaded, which records what each sync makes durable. A cut kills the
//! nodes and rebuilds their data folders from that record. All nodes of a cluster share one disk and lose power together.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use runnel_bench::cluster::Options;
use tempfile::TempDir;

use super::Cluster;

/// A power cut leaves each piece of this size either old or new.
const SECTOR_BYTES: usize = 512;

/// What a power cut does to the changes that were not synced.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// Every unsynced write, length and directory entry is lost.
    Everything,
    /// Every creation, rename and removal survives, and each unsynced sector and length survives by chance.
    /// This catches a file that is named, or whose predecessor is removed, before its contents are durable.
    TornWrites,
}

/// What a power cut leaves of a file or a directory.
enum Survivor {
    File(Vec<u8>),
    Directory(BTreeMap<String, Survivor>),
}

/// Declare it before the cluster that uses it, so that it is dropped after the nodes have gone.
pub struct VolatileDisk {
    folder: TempDir,
}

impl VolatileDisk {
    pub fn new() -> VolatileDisk {
        // The library compares paths with those in /proc, which have no symbolic links.
        let temporary = std::env::temp_dir().canonicalize().unwrap();
        let disk = VolatileDisk { folder: TempDir::with_prefix_in("runnel-", temporary).unwrap() };
        fs::create_dir(disk.root()).unwrap();
        fs::create_dir(disk.state()).unwrap();

        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/harness/volatile_disk.c");
        let mut compiler = Command::new("cc");
        compiler
            .args(["-O2", "-shared", "-fPIC", "-pthread", "-o"])
            .arg(disk.library())
            .arg(source)
            .arg("-ldl");
        assert!(compiler.status().expect("a C compiler is installed").success());
        disk
    }

    /// The directory under which syncs are recorded.
    pub fn root(&self) -> PathBuf {
        self.folder.path().join("disk")
    }

    fn state(&self) -> PathBuf {
        self.folder.path().join("state")
    }

    fn library(&self) -> PathBuf {
        self.folder.path().join("volatile_disk.so")
    }

    /// The environment variables that make a process use this disk.
    pub fn environment(&self) -> Vec<(OsString, OsString)> {
        let variables = [
            ("LD_PRELOAD", self.library()),
            ("VOLATILE_DISK", self.root()),
            ("VOLATILE_DISK_STATE", self.state()),
        ];
        variables.into_iter().map(|(name, path)| (name.into(), path.into())).collect()
    }

    /// Starts a cluster whose data folders are on this disk.
    pub fn start_cluster(&self, nodes: usize) -> Cluster {
        Cluster::start_with(nodes, |options: &mut Options| {
            (options.data, options.environment) = (Some(self.root()), self.environment());
        })
    }

    /// Until the next cut, a process that starts is killed when it calls `fsync` for the `number`th time.
    /// The index and directories are synced with that call. The log's `fdatasync` does not count.
    pub fn kill_at_fsync(&self, number: u32) {
        fs::write(self.state().join("fuse"), number.to_string()).unwrap();
    }

    /// Kills all nodes at the same moment, and leaves in their data folders only what survives the cut.
    pub fn cut_power(&self, cluster: &mut Cluster, loss: Loss) {
        cluster.kill_all();
        self.lose_unsynced(loss);
    }

    /// Rebuilds every directory in [`Self::root`] as a power cut leaves it. No process may be using the disk.
    /// Files directly in the root, such as the nodes' output, are left alone.
    pub fn lose_unsynced(&self, loss: Loss) {
        let root = self.root();
        let mut survivors = match loss {
            Loss::Everything => self.durable_entries(&record_name(&root)),
            Loss::TornWrites => self.torn_entries(&root),
        };
        survivors.retain(|_, survivor| matches!(survivor, Survivor::Directory(_)));
        for (_, path) in entries(&root).filter(|(_, path)| path.is_dir()) {
            fs::remove_dir_all(path).unwrap();
        }
        fs::remove_dir_all(self.state()).unwrap();
        fs::create_dir(self.state()).unwrap();
        self.restore(&root, &Survivor::Directory(survivors));
    }

    /// A file or directory that was never synced is empty.
    fn read_record(&self, record: &str) -> Vec<u8> {
        match fs::read(self.state().join(record)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes.unwrap(),
        }
    }

    fn durable_entries(&self, directory_record: &str) -> BTreeMap<String, Survivor> {
        let survivor = |line: &str| {
            let (record, name) = line.split_once(' ').unwrap();
            let survivor = match record.starts_with("directory-") {
                true => Survivor::Directory(self.durable_entries(record)),
                false => Survivor::File(self.read_record(record)),
            };
            (name.to_owned(), survivor)
        };
        String::from_utf8(self.read_record(directory_record)).unwrap().lines().map(survivor).collect()
    }

    fn torn_entries(&self, directory: &Path) -> BTreeMap<String, Survivor> {
        let survivor = |path: &Path| match path.is_dir() {
            true => Survivor::Directory(self.torn_entries(path)),
            false => Survivor::File(tear(self.read_record(&record_name(path)), &fs::read(path).unwrap())),
        };
        entries(directory).map(|(name, path)| (name, survivor(&path))).collect()
    }

    /// Writes a survivor to `path`, and records all of it as durable.
    fn restore(&self, path: &Path, survivor: &Survivor) {
        match survivor {
            Survivor::File(bytes) => {
                fs::write(path, bytes).unwrap();
                let record = record_name(path);
                fs::hard_link(path, self.state().join(record.replace("file-", "pin-"))).unwrap();
                fs::write(self.state().join(record), bytes).unwrap();
            }
            Survivor::Directory(children) => {
                fs::create_dir_all(path).unwrap();
                let mut listing = String::new();
                for (name, child) in children {
                    self.restore(&path.join(name), child);
                    writeln!(listing, "{} {name}", record_name(&path.join(name))).unwrap();
                }
                fs::write(self.state().join(record_name(path)), listing).unwrap();
            }
        }
    }
}

/// The name under which the library records a file or a directory.
fn record_name(path: &Path) -> String {
    let metadata = path.metadata().unwrap();
    format!("{}-{}", if metadata.is_dir() { "directory" } else { "file" }, metadata.ino())
}

fn entries(directory: &Path) -> impl Iterator<Item = (String, PathBuf)> + use<> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.path()))
}

/// Takes a file's length and each of its sectors from either its durable or its latest contents.
fn tear(mut durable: Vec<u8>, latest: &[u8]) -> Vec<u8> {
    if rand::random() {
        durable.resize(latest.len(), 0);
    }
    for (old, new) in durable.chunks_mut(SECTOR_BYTES).zip(latest.chunks(SECTOR_BYTES)) {
        if rand::random() {
            let length = old.len().min(new.len());
            old[..length].copy_from_slice(&new[..length]);
        }
    }
    durable
}
