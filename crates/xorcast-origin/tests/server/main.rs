//! Origins and their clients over loopback sockets, with mock coordinator replicas.

mod access;
mod cluster;
mod delivery;
mod health;
mod publishing;
mod segments;
mod storage;
