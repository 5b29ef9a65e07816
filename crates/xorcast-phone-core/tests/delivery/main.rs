//! Drives one `Phone` in virtual time against scripted replicas, peers and origins.

mod busy_cell;
mod control;
mod evictions;
mod fetches;
mod fixture;
mod lost_clips;
mod plays;
mod prefetch;
mod receive;
mod repair;
mod reports;
mod requests;
mod seeks;
mod segments;
mod sharing;
mod slow_links;
mod stress;
mod surplus_repair;
mod termination;
