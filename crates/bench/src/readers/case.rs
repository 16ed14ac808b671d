//! Who reads what, and what is written to it.

/// The shape of the load.
#[derive(Clone, Copy, Debug, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Case {
    /// Each reader has a channel: one in 150 a token stream, one in 10 a message a second, the rest two a minute
    Own,
    /// All read one channel, which gets 10 messages a second
    Shared,
    /// One in 30 stops reading a channel that gets 320 KiB a second. The rest have two messages a minute
    Stalled,
}

/// Channels that are alike.
#[derive(Clone, Copy, Debug)]
pub struct Class {
    pub name: &'static str,
    pub channels: usize,
    /// For each channel: readers that read, those that stop, and messages a second.
    pub readers: usize,
    pub stalled: usize,
    pub rate: f64,
    pub message_bytes: usize,
}

impl Case {
    pub fn classes(self, readers: usize) -> Vec<Class> {
        let quiet = Class {
            name: "quiet",
            channels: 0,
            readers: 1,
            stalled: 0,
            rate: 1.0 / 30.0,
            message_bytes: 500,
        };
        let mut classes = match self {
            Case::Own => vec![
                Class {
                    name: "tokens",
                    channels: readers.div_ceil(150),
                    rate: 150.0,
                    message_bytes: 60,
                    ..quiet
                },
                Class { name: "chats", channels: readers / 10, rate: 1.0, ..quiet },
            ],
            Case::Shared => {
                vec![Class { name: "shared", channels: 1, readers, rate: 10.0, message_bytes: 200, ..quiet }]
            }
            Case::Stalled => {
                let channels = readers.div_ceil(750);
                let stalled = (readers / 30).div_ceil(channels);
                vec![Class {
                    name: "flooded",
                    channels,
                    stalled,
                    rate: 20.0,
                    message_bytes: 16 << 10,
                    ..quiet
                }]
            }
        };
        let taken: usize = classes.iter().map(|class| class.channels * (class.readers + class.stalled)).sum();
        classes.extend((readers > taken).then(|| Class { channels: readers - taken, ..quiet }));
        classes
    }
}
