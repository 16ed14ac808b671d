//! Runs the `runnel` binary as a person or a script would.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::waiting::{PATIENCE, until_some};

pub const RUNNEL: &str = env!("CARGO_BIN_EXE_runnel");

/// `runnel` with these words, split as a shell would, and none of the caller's own settings.
pub fn runnel(words: &str) -> Command {
    let mut command = Command::new(RUNNEL);
    command.args(shlex::split(words).unwrap());
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("RUNNEL_")) {
        command.env_remove(name);
    }
    command
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ended {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ended {
    /// What it printed, if it succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.status, Some(0), "{}\n{}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn json_lines(self) -> Vec<Value> {
        self.ok().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        let [only] = self.json_lines().try_into().unwrap();
        only
    }

    /// It must have ended with this status, and with these words, in any case, on standard error.
    #[track_caller]
    pub fn failed(self, status: i32, words: &str) -> Ended {
        assert_eq!(self.status, Some(status), "{self:?}");
        assert!(self.stderr.to_lowercase().contains(&words.to_lowercase()), "no {words:?} in {self:?}");
        self
    }
}

/// A command that runs, and is killed if the test ends first.
pub struct Running {
    child: Child,
    stdout: Receiver<String>,
    stderr: Receiver<String>,
}

impl Running {
    pub fn start(command: &mut Command) -> Running {
        Running::start_with_input(command, vec![])
    }

    pub fn start_with_input(command: &mut Command, input: Vec<u8>) -> Running {
        let mut running = Running::start_interactive(command);
        let mut stdin = running.child.stdin.take().unwrap();
        thread::spawn(move || stdin.write_all(&input));
        running
    }

    pub fn start_interactive(command: &mut Command) -> Running {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (stdout, stderr) = (lines(child.stdout.take().unwrap()), lines(child.stderr.take().unwrap()));
        Running { child, stdout, stderr }
    }

    pub fn type_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    /// Standard output from where it was left, up to and including the first line with these words.
    #[track_caller]
    pub fn read_until(&mut self, words: &str) -> String {
        let mut printed = String::new();
        while !printed.contains(words) {
            let Ok(line) = self.stdout.recv_timeout(PATIENCE) else {
                panic!("no {words:?} in:\n{printed}\n{}", self.stderr.try_iter().collect::<String>());
            };
            printed += &line;
        }
        printed
    }

    /// The same for standard error.
    #[track_caller]
    pub fn read_errors_until(&mut self, words: &str) -> String {
        self.read_errors_until_any(&[words])
    }

    #[track_caller]
    pub fn read_errors_until_any(&mut self, words: &[&str]) -> String {
        let mut printed = String::new();
        while !printed.lines().next_back().is_some_and(|line| words.iter().any(|it| line.contains(it))) {
            printed +=
                &self.stderr.recv_timeout(PATIENCE).unwrap_or_else(|_| panic!("no {words:?} in:\n{printed}"));
        }
        printed
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    pub async fn end(mut self) -> Ended {
        let status = until_some("the command ends", async || self.child.try_wait().unwrap()).await;
        self.collect(status)
    }

    /// For a command that bounds its own time, and may take longer than other waits.
    pub fn end_by_itself(mut self) -> Ended {
        let status = self.child.wait().unwrap();
        self.collect(status)
    }

    fn collect(&self, status: ExitStatus) -> Ended {
        Ended {
            status: status.code(),
            stdout: self.stdout.iter().collect(),
            stderr: self.stderr.iter().collect(),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if thread::panicking() {
            eprintln!("---- a command's standard error ----\n{}", self.stderr.try_iter().collect::<String>());
        }
    }
}

pub async fn run(command: &mut Command) -> Ended {
    Running::start(command).end().await
}

fn lines(stream: impl Read + Send + 'static) -> Receiver<String> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut lines = BufReader::new(stream).split(b'\n').map_while(Result::ok);
        lines.try_for_each(|line| sender.send(format!("{}\n", String::from_utf8_lossy(&line))))
    });
    receiver
}
