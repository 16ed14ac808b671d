//! Runs a test in user, network and mount namespaces of its own, where it may drop packets, use fixed
//! ports and mount small disks without being root, and without touching the machine's.

use std::env;
use std::net::IpAddr;
use std::path::Path;
use std::process::Command;

use super::cluster::Turn;

const INSIDE: &str = "IN_OWN_NAMESPACES";

/// Proof of being inside.
pub struct Namespaces(());

/// Runs `test`, which must be written in the test's own function, in a new process of this binary.
pub async fn isolated<T: AsyncFnOnce(Namespaces)>(test: T) {
    if env::var_os(INSIDE).is_some() {
        system("ip link set lo up");
        system("nft add table ip faults");
        system("nft add chain ip faults input '{ type filter hook input priority 0; }'");
        return test(Namespaces(())).await;
    }
    // The closure's type is named `binary::module::test::{{closure}}`.
    let path = std::any::type_name::<T>().split("::{{").next().unwrap();
    let (_binary, name) = path.split_once("::").unwrap();
    let _turn = Turn::wait();
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user", "--net", "--mount"]);
    command.arg(env::current_exe().unwrap()).args(["--exact", name]).env(INSIDE, "1");
    let output = command.output().expect("this test needs `unshare`, from util-linux");
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && printed.contains(" 1 passed"), "in its own namespaces:\n{printed}");
}

impl Namespaces {
    /// Silently drops what `from` sends to `to`.
    pub fn cut(&self, from: IpAddr, to: IpAddr) {
        system(&format!("nft add rule ip faults input ip saddr {from} ip daddr {to} drop"));
    }

    /// Drops so many percent of all that is sent to an address.
    pub fn lose_on_the_way_to(&self, to: IpAddr, percent: u32) {
        system(&format!(
            "nft add rule ip faults input ip daddr {to} numgen random mod 100 lt {percent} drop"
        ));
    }

    pub fn heal(&self) {
        system("nft flush chain ip faults input");
    }

    /// Names resolve by this file, as it is at the time.
    pub fn use_hosts(&self, file: &Path) {
        system(&format!("mount --bind {} /etc/hosts", shlex::try_quote(file.to_str().unwrap()).unwrap()));
    }

    pub fn mount_disk(&self, folder: &Path, bytes: usize) {
        let folder = shlex::try_quote(folder.to_str().unwrap()).unwrap();
        system(&format!("mount --mkdir -t tmpfs -o size={bytes} disk {folder}"));
    }

    pub fn resize_disk(&self, folder: &Path, bytes: usize) {
        let folder = shlex::try_quote(folder.to_str().unwrap()).unwrap();
        system(&format!("mount --options-mode ignore -o remount,size={bytes} {folder}"));
    }
}

fn system(line: &str) {
    // Ordinary users don't have these tools on their path.
    let output =
        Command::new("sh").args(["-c", &format!("PATH=$PATH:/usr/sbin:/sbin {line}")]).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "`{line}` failed; scripts/test installs what it needs: {complaint}");
}
