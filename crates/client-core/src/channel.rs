//! How a call names its channel.

use bytes::Bytes;
use runnel_proto::{Error, name, wire};

/// A channel's name, with its topic and a group. It is cheap to clone.
///
/// The topic is `default` unless one is named. So is the group, but for an operator's suspend and
/// resume, which then apply to every group. Names are checked when a call is made, and an empty one
/// is refused.
///
/// ```
/// # use runnel_client_core::Channel;
/// assert_eq!(Channel::new("chat-1").in_topic("support"), ("support", "chat-1").into());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Channel {
    pub(crate) topic: Bytes,
    pub(crate) name: Bytes,
    pub(crate) group: Bytes,
    pub(crate) on_behalf_of: Bytes,
}

impl Channel {
    /// A channel in the default topic. A `&'static str`, `String` or `Bytes` is not copied.
    pub fn new(name: impl Into<Bytes>) -> Channel {
        Channel { topic: Bytes::new(), name: name.into(), group: Bytes::new(), on_behalf_of: Bytes::new() }
    }

    /// The channel of the same name in another topic.
    pub fn in_topic(self, topic: impl Into<Bytes>) -> Channel {
        let topic = keep_invalid(topic.into());
        // The wire's spelling of the default takes no room, in a frame or in a hold.
        Channel { topic: if topic == name::DEFAULT { Bytes::new() } else { topic }, ..self }
    }

    /// The same channel, as one group reads it.
    pub fn for_group(self, group: impl Into<Bytes>) -> Channel {
        Channel { group: keep_invalid(group.into()), ..self }
    }

    /// The same channel, as a node's HTTP server names it for a token's subject.
    #[doc(hidden)]
    pub fn on_behalf_of(self, payer: &wire::Payer) -> Channel {
        Channel { on_behalf_of: prost::Message::encode_to_vec(payer).into(), ..self }
    }

    /// Its name in its topic. One that is not UTF-8, which no call accepts, is given as empty.
    pub fn name(&self) -> &str {
        str::from_utf8(&self.name).unwrap_or_default()
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        name::check_label("topic", name::or_default(&self.topic))?;
        name::check_label("group", name::or_default(&self.group))?;
        name::check_channel(&self.name)
    }

    pub(crate) fn into_call(self, kind: wire::call::Kind) -> wire::Call {
        let Channel { topic, name, group, on_behalf_of } = self;
        wire::Call { topic, channel: name, group, on_behalf_of, kind: Some(kind), ..wire::Call::default() }
    }
}

/// Replaces an empty topic or group with a name that the checks refuse. On the wire an empty name means `default`, or
/// every group, so an application's unset variable would otherwise send the call somewhere else.
pub fn keep_invalid(label: Bytes) -> Bytes {
    if label.is_empty() { Bytes::from_static(b" ") } else { label }
}

impl From<&str> for Channel {
    fn from(name: &str) -> Channel {
        Channel::new(name.to_owned())
    }
}

impl From<String> for Channel {
    fn from(name: String) -> Channel {
        Channel::new(name)
    }
}

impl From<&String> for Channel {
    fn from(name: &String) -> Channel {
        Channel::new(name.clone())
    }
}

impl From<&Channel> for Channel {
    fn from(channel: &Channel) -> Channel {
        channel.clone()
    }
}

/// A topic and a name.
impl From<(&str, &str)> for Channel {
    fn from((topic, name): (&str, &str)) -> Channel {
        Channel::from(name).in_topic(topic.to_owned())
    }
}

/// A [`Channel`] in one allocation, for holds, of which there are millions: the lengths of the topic
/// and the group, then the topic, the group and the name.
#[derive(Debug)]
pub(crate) struct PackedChannel(Box<[u8]>);

impl PackedChannel {
    pub fn of(call: &wire::Call) -> PackedChannel {
        let lengths = [&call.topic, &call.group]
            .map(|name| u8::try_from(name.len()).expect("names are checked when the call is made"));
        PackedChannel([&lengths[..], &call.topic, &call.group, &call.channel].concat().into())
    }

    pub fn unpack(&self) -> Channel {
        let mut name = Bytes::copy_from_slice(&self.0[2..]);
        let topic = name.split_to(self.0[0].into());
        let group = name.split_to(self.0[1].into());
        Channel { topic, name, group, on_behalf_of: Bytes::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_keeps_every_name() {
        let longest = || "x".repeat(255);
        for channel in [
            Channel::new("é"),
            Channel::new("chat").for_group("audit"),
            Channel::new(longest()).in_topic(longest()).for_group(longest()),
        ] {
            let call = channel.clone().into_call(wire::call::Kind::Inspect(wire::Empty {}));
            assert_eq!(PackedChannel::of(&call).unpack(), channel);
        }
    }
}
