//! The client's state machine behind one function of bytes in and bytes out, for hosts in other languages.
//!
//! A host keeps its sockets, TLS, one timer and its public API. It queues [`Command`]s, passes them to
//! [`Core::exchange`] in one batch, and acts on the [`Event`]s that come back:
//!
//! 1. When the application makes a call or takes a message, the host queues a command.
//! 2. When the application has had its turn, the host adds `Flush`, and exchanges.
//! 3. When a socket has news or the alarm rings, it adds that, and exchanges at once.
//!
//! Commands are carried out in order, so the core knows all that the application did before it hears of anything
//! later. That is why the host may hand out its copies of a hold's messages without asking.
//!
//! An exchange without `Flush` sends nothing, so a host may make one whenever it wants an answer. While it records a
//! history, it exchanges after every command.
//!
//! A host and its core are always built together, so the interface has no version.

#![deny(missing_docs)]

mod client;
mod clock;
mod layout;
mod question;
mod recorder;
mod records;
mod translate;
mod warnings;

use client::Client;
pub use layout::{Layout, Malformed, Type};
use question::Question;
pub use records::{Command, Event};
use warnings::Warnings;

/// Room for events beyond this is given back once a burst has passed.
const SPARE_BYTES: usize = 2 << 20;

/// One client, or one question for a node.
#[derive(Default)]
pub struct Core {
    role: Option<Role>,
    events: Vec<u8>,
    warnings: Warnings,
}

enum Role {
    Client(Box<Client>),
    Question(Box<Question>),
}

impl Core {
    /// Carries out a batch of commands at the moment `now`, and returns the batch of events.
    pub fn exchange(&mut self, now: f64, mut commands: &[u8]) -> Result<&[u8], Malformed> {
        let events = &mut self.events;
        events.clear();
        events.shrink_to(SPARE_BYTES);
        let _listening = self.warnings.listen();
        if let Some(Role::Client(client)) = &mut self.role {
            client.begin_batch(now);
        }
        while !commands.is_empty() {
            match (&mut self.role, Command::read(&mut commands)?) {
                (Some(Role::Client(client)), command) => client.carry_out(command, events)?,
                (Some(Role::Question(question)), command) => question.carry_out(command, events),
                (None, ask @ Command::Ask { .. }) => {
                    self.role = Some(Role::Question(Box::new(Question::new(now, ask, events)?)));
                }
                (None, start) => self.role = Client::new(now, start, events)?.map(Role::Client),
            }
        }
        if let Some(Role::Client(client)) = &mut self.role {
            client.end_batch(events);
        }
        for text in self.warnings.take() {
            Event::Warning { text: &text }.write(events);
        }
        Ok(events)
    }
}
