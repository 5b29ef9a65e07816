//! Origins and their clients over loopback sockets, with mock coordinator replicas.

mod access;
mod cluster;
mod delivery;
mod publishing;
mod segments;
mod storage;
