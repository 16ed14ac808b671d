//! What a scenario asks for, apart from any client: which channel gets a message when, and from which agent.
//! Both generators, `load` and `light`, draw their traffic here.

mod habits;
pub mod names;
mod pick;
mod share;
mod source;

pub use habits::Habits;
pub use share::Share;
pub use source::Source;

runnel_proto::id! {
    /// One of a thread's channels. Those that exist before the load are numbered class by class.
    ChannelId(u32)
}
