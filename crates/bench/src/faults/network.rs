//! Partitions and packet loss between local nodes, as routing and firewall rules in a network namespace of the run's own.
//!
//! The host's network is never touched: no rule is added unless this process is in a namespace that it
//! asked for. The namespace, with its rules, goes when the run's last process does.

use std::fmt::Write as _;
use std::io::Write as _;
use std::net::IpAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// Tells the process that has been run again which namespace it has left.
const LEFT_NAMESPACE: &str = "RUNNEL_BENCH_LEFT_NAMESPACE";
/// Loopback addresses are looked up first, unless their rule is moved behind those that drop packets.
const SET_UP: &str = "link set lo up\nrule add pref 30000 lookup local\nrule del pref 0\n";
const NOT_PERMITTED: &str = "partitions need Linux, the `unshare` and `ip` commands, and the right to make a \
    network namespace; run as root, allow user namespaces, or take the partitions out of the scenario";

/// Packets that are dropped. `None` stands for every address.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub from: Option<IpAddr>,
    pub to: Option<IpAddr>,
}

/// Proof that this process has a network of its own.
#[derive(Debug)]
pub struct Network {
    cuts: u32,
}

/// Rules that are in force.
#[derive(Debug)]
pub struct Cut {
    priority: u32,
    links: Vec<Link>,
}

impl Cut {
    /// Whether it drops what one address sends to another.
    pub fn drops(&self, from: IpAddr, to: IpAddr) -> bool {
        self.links
            .iter()
            .any(|link| link.from.is_none_or(|it| it == from) && link.to.is_none_or(|it| it == to))
    }
}

/// Firewall rules that drop a share of the packets on some links. They drop them on arrival, since TCP would notice
/// a packet that its own machine had dropped, and would not wait before it sent that again.
#[derive(Debug)]
pub struct Loss {
    table: u32,
    links: Vec<Link>,
    share: f64,
}

impl Loss {
    pub fn begin(&self) -> Result<()> {
        let mut table = format!("table ip loss{} {{ chain input {{\n", self.table);
        table += "type filter hook input priority 0\n";
        let address = |address: Option<IpAddr>| address.map_or("0.0.0.0/0".to_owned(), |ip| ip.to_string());
        for link in &self.links {
            let (from, to, ppm) = (address(link.from), address(link.to), (self.share * 1e6) as u32);
            writeln!(table, "ip saddr {from} ip daddr {to} numgen random mod 1000001 < {ppm} drop")?;
        }
        nft(&(table + "}\n}\n"))
    }

    pub fn end(&self) -> Result<()> {
        nft(&format!("delete table ip loss{}\n", self.table))
    }
}

impl Network {
    /// Replaces this process with the same command in a new namespace, and returns in that one. Call it
    /// before starting threads or nodes.
    pub fn enter() -> Result<Network> {
        let here = fs::read_link("/proc/self/ns/net").context(NOT_PERMITTED)?;
        if env::var_os(LEFT_NAMESPACE).is_some_and(|left| left != here) {
            ip(SET_UP).context(NOT_PERMITTED)?;
            return Ok(Network { cuts: 0 });
        }
        Network::check_permission()?;
        let mut again = unshare();
        again.arg(env::current_exe()?).args(env::args_os().skip(1)).env(LEFT_NAMESPACE, here);
        Err(again.exec()).context(NOT_PERMITTED)
    }

    /// Whether this process could [`Self::enter`] a network of its own.
    pub fn check_permission() -> Result<()> {
        let trial = unshare().args(["ip", "link", "set", "lo", "up"]).output().context(NOT_PERMITTED)?;
        ensure!(trial.status.success(), "{NOT_PERMITTED}: {}", String::from_utf8_lossy(&trial.stderr).trim());
        Ok(())
    }

    /// Open connections stall with no error, as they would behind a dead switch. New ones fail at once.
    pub fn cut(&mut self, links: &[Link]) -> Result<Cut> {
        self.cuts += 1;
        let address = |address: Option<IpAddr>| address.map_or("all".to_owned(), |ip| ip.to_string());
        let mut commands = String::new();
        for link in links {
            let (from, to) = (address(link.from), address(link.to));
            writeln!(commands, "rule add pref {} from {from} to {to} blackhole", self.cuts)?;
        }
        ip(&commands)?;
        Ok(Cut { priority: self.cuts, links: links.to_vec() })
    }

    /// Prepares a loss of packets, which has yet to begin.
    pub fn loss(&mut self, links: Vec<Link>, share: f64) -> Loss {
        self.cuts += 1;
        Loss { table: self.cuts, links, share }
    }

    pub fn mend(&mut self, cut: Cut) -> Result<()> {
        ip(&format!("rule del pref {}\n", cut.priority).repeat(cut.links.len()))
    }
}

fn unshare() -> Command {
    let mut command = Command::new("unshare");
    command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    command.args(["--net", "--"]);
    command
}

fn ip(commands: &str) -> Result<()> {
    run_batch("ip", "-batch", commands)
}

fn nft(commands: &str) -> Result<()> {
    run_batch("nft", "--file", commands).context("`lose_packets` needs the `nft` command, from nftables")
}

fn run_batch(program: &str, flag: &str, commands: &str) -> Result<()> {
    // Ordinary users don't have `nft` on their path.
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let mut child = Command::new(program)
        .env("PATH", path)
        .args([flag, "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    child.stdin.take().expect("it was piped").write_all(commands.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
