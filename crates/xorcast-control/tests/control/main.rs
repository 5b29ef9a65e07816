//! Tests of the coordinator's state machines on a virtual clock.

mod api_writes;
mod attendance;
mod batch_forecasts;
mod catalog;
mod clock_steps;
mod cluster;
mod consent;
mod delayed_reports;
mod demand;
mod evictions;
mod legacy;
mod origins;
mod ownership;
mod placement;
mod prefetch;
mod readiness;
mod remembered_tokens;
mod renditions;
mod reopening;
mod requests;
mod restoration;
mod silent_phones;
mod stored_format;
mod suspensions;
mod venue;
mod withdrawn_credentials;
