//! Origins and their clients over loopback sockets, with mock coordinator replicas.

mod access;
mod cdn;
mod cluster;
mod copies;
mod delivery;
mod discarded_log;
mod downloads;
mod free_responses;
mod frozen_bodies;
mod handover;
mod health;
mod known_bugs;
mod partitions;
mod publishing;
mod recovery;
mod revocation;
mod segments;
mod serving;
mod storage;
