//! The whole store, driven as a broker drives it, through crashes, damage and a full disk.

mod background;
mod blocks;
mod blocks_under_faults;
mod erasure;
mod folder;
mod formats;
mod jobs;
mod log;
mod nameless;
mod reclaim;
mod repair;
mod rescue;
mod rig;
mod sorting;
mod summaries;
mod transfer;
mod urgency;
