//! A peer's server processes. They run on the given cores, and end when the driver does, however it ends.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::time::sleep;

/// Copies of each channel, for every peer.
pub const REPLICAS: u16 = 3;
/// Servers listen on loopback, from this port up.
pub const FIRST_PORT: u16 = 15000;
const START_TRIES: usize = 500;
const START_POLL: Duration = Duration::from_millis(20);

/// Fields of `/proc/PID/stat`, numbered as in proc(5).
const USER_TICKS: usize = 14;
const SYSTEM_TICKS: usize = 15;
const RESIDENT_PAGES: usize = 24;

pub struct Servers {
    pub cores: Vec<usize>,
    folder: TempDir,
    children: Vec<Child>,
}

impl Servers {
    pub fn new(cores: Vec<usize>) -> Result<Servers> {
        Ok(Servers { cores, folder: TempDir::new()?, children: Vec::new() })
    }

    /// Runs `command` in a fresh folder, with a file that holds `config` as its last argument, and waits
    /// until it listens on `port`.
    pub async fn start(&mut self, command: &[&str], config: &str, port: u16) -> Result<()> {
        if TcpStream::connect(("127.0.0.1", port)).await.is_ok() {
            bail!("port {port} is in use");
        }
        let folder = self.folder.path().join(port.to_string());
        fs::create_dir(&folder)?;
        fs::write(folder.join("config"), config)?;
        self.children.push(self.spawn(command, &folder)?);
        for _ in 0..START_TRIES {
            if TcpStream::connect(("127.0.0.1", port)).await.is_ok() {
                return Ok(());
            }
            sleep(START_POLL).await;
        }
        bail!("{command:?} did not start: {}", fs::read_to_string(folder.join("log"))?)
    }

    fn spawn(&self, command: &[&str], folder: &Path) -> Result<Child> {
        let cores: Vec<String> = self.cores.iter().map(usize::to_string).collect();
        let log = File::create(folder.join("log"))?;
        Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "taskset", "-c", &cores.join(",")])
            .args(command)
            .arg(folder.join("config"))
            .current_dir(folder)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .context("running setpriv")
    }

    /// User and system time of all servers so far.
    pub fn cpu_seconds(&self) -> Result<f64> {
        let ticks = self.sum(USER_TICKS)? + self.sum(SYSTEM_TICKS)?;
        Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    pub fn resident_bytes(&self) -> Result<u64> {
        Ok(self.sum(RESIDENT_PAGES)? * rustix::param::page_size() as u64)
    }

    fn sum(&self, field: usize) -> Result<u64> {
        let read = |child: &Child| -> Result<u64> {
            let stat = fs::read_to_string(format!("/proc/{}/stat", child.id()))?;
            // The second field is the program's name, which may hold spaces.
            let (_, from_third) = stat.rsplit_once(") ").context("no name in stat")?;
            Ok(from_third.split(' ').nth(field - 3).context("stat is too short")?.parse()?)
        };
        self.children.iter().map(read).sum()
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
