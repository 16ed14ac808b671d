//! Tests against real node processes, which know the broker only as its clients and operators do.
//!
//! They are one binary, because each further one would link the whole broker again.

mod harness;

mod alone;
mod appends;
mod archives;
mod audit_log;
mod backups;
mod bad_input;
mod batches;
mod blocks;
mod bounds;
mod bursts;
mod calls;
mod census;
#[cfg(target_os = "linux")]
mod clocks;
mod closure;
mod cold_history;
mod commands;
#[cfg(target_os = "linux")]
mod comparing;
mod connections;
mod console;
mod copies;
mod damage;
mod damaged_archives;
mod dev;
mod disasters;
mod disks;
#[cfg(target_os = "linux")]
mod documents;
mod draining;
mod drawn_histories;
mod effects;
mod erased_backups;
mod erasure;
mod expiry;
mod failover;
mod feed;
mod floods;
mod flow;
mod follows;
#[cfg(target_os = "linux")]
mod full_disk;
#[cfg(target_os = "linux")]
mod full_index;
mod generations;
mod gray;
mod growing;
mod healing;
mod holds;
mod http_calls;
mod http_holds;
mod leases;
mod light_generator;
mod lineages;
mod lines;
mod live_reads;
mod metrics;
#[cfg(target_os = "linux")]
mod names;
mod online_backups;
#[cfg(target_os = "linux")]
mod partitions;
mod pauses;
mod pipelines;
#[cfg(target_os = "linux")]
mod pods;
mod pools;
#[cfg(target_os = "linux")]
mod power;
#[cfg(target_os = "linux")]
mod quotas;
mod refounding;
#[cfg(target_os = "linux")]
mod relays;
#[cfg(target_os = "linux")]
mod replaced;
mod reserve;
mod restores;
mod rights;
mod rows;
mod salvaged_splits;
mod scenarios;
mod serve;
mod sessions;
mod splits;
mod status;
mod stopping;
#[cfg(target_os = "linux")]
mod stored;
#[cfg(target_os = "linux")]
mod stored_archives;
mod stored_positions;
mod stream_access;
mod streams;
mod successions;
mod tls;
mod tokens;
mod topics;
mod upgrades;
mod uploads;
mod versions;
mod visible_topics;
mod workers;
