//! `runnel certs`: a cluster's own authority, and its nodes' certificates.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use runnel_tls::authority::{Authority, check_names};

use crate::output::say;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The folder of the authority
    #[arg(long, global = true, value_name = "DIR", default_value = "certs")]
    dir: PathBuf,
    /// How long the nodes' certificates last
    #[arg(long, global = true, value_name = "DURATION", default_value = "1year")]
    #[arg(value_parser = crate::units::parse_finite_duration)]
    valid_for: Duration,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make an authority, and a folder for each node to be given as --tls
    Create(Nodes),
    /// Make folders for more nodes
    Add(Nodes),
    /// Give nodes new keys and certificates
    Renew {
        /// Their folders' names [default: all]
        #[arg(value_name = "HOST")]
        hosts: Vec<String>,
    },
    /// Begin to replace the authority: make a new one, and trust both
    NewAuthority,
    /// Finish replacing the authority: trust only the new one
    DropOldAuthority,
}

#[derive(Debug, clap::Args)]
struct Nodes {
    /// Each node's host, as in its --advertise or --listen
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    /// Other names by which clients reach these nodes, such as a load balancer's
    #[arg(long, value_name = "A,B", value_delimiter = ',', value_parser = crate::units::parse_item)]
    also: Vec<String>,
}

pub fn run(Args { command, dir, valid_for }: Args) -> Result<()> {
    match command {
        Command::Create(nodes) => {
            check_names(&[&nodes.hosts[..], &nodes.also].concat())?;
            let authority = Authority::create(&dir)?;
            add(&authority, &nodes, valid_for)?;
            say!("Give clients {} as --tls-ca.", authority.certificate_file().display())?;
            say!("Keep {} off the nodes: whoever has it can make one.", dir.join("ca.key").display())
        }
        Command::Add(nodes) => add(&Authority::open(&dir)?, &nodes, valid_for),
        Command::Renew { hosts } => {
            let authority = Authority::open(&dir)?;
            let known = authority.nodes()?;
            let named: Vec<PathBuf> =
                hosts.iter().map(|host| dir.join(host.trim_start_matches("*."))).collect();
            for node in &named {
                ensure!(
                    known.contains(node),
                    "{} is no node's folder; use `runnel certs add`",
                    node.display()
                );
            }
            for node in if named.is_empty() { known } else { named } {
                authority.renew(&node, valid_for)?;
                say!("Renewed {}.", node.display())?;
            }
            say!("Copy each folder over its node's. No restart is needed.")
        }
        Command::NewAuthority => {
            let file = Authority::open(&dir)?.replace()?.certificate_file();
            say!("Give every node and client the new {}. Only then run `runnel certs renew`.", file.display())
        }
        Command::DropOldAuthority => {
            let authority = Authority::open(&dir)?;
            authority.drop_older()?;
            say!("Give every node and client the new {}.", authority.certificate_file().display())
        }
    }
}

fn add(authority: &Authority, nodes: &Nodes, life: Duration) -> Result<()> {
    for host in &nodes.hosts {
        let folder = authority.add(&[std::slice::from_ref(host), &nodes.also].concat(), life)?;
        say!("Copy {} to {host}, and give it to `runnel serve` as --tls.", folder.display())?;
    }
    Ok(())
}
