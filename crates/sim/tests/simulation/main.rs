//! Seeds drawn at random, and scripts of the cases that have broken this broker or others.

mod availability;
mod cast;
mod damage;
mod disk_space;
mod drift;
mod erasure;
mod excuses;
mod failure_timers;
mod found_here;
mod found_in_moves;
mod gray;
mod history;
mod index_room;
mod invitations;
mod judge;
mod known_elsewhere;
mod leader_lease;
mod leaps;
mod lease_conditions;
mod log_only;
mod members;
mod message_repair;
mod old_news;
mod pipelines;
mod pools;
mod quiet;
mod recent;
mod relays;
mod replicas;
mod restored;
mod seeds;
mod skips;
mod slow_disks;
mod slow_links;
mod streams;
mod surges;
mod syncs;
mod thrifty;
mod topics;
mod unread;
mod witnesses;
mod worker_deaths;
mod workers;
mod zones;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
