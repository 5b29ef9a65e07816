//! The admission model: which work a cell may accept, so that every accepted request meets its deadline.
//!
//! 1. The fault envelope is the list [`Scenario::ALL`].
//! 2. [`compute_schedule`] maps a cell's demands and one scenario to the work of the bus and of the origin. The bus
//!    runs plain multicast in deadline order, and the origin takes what the bus cannot deliver in time. No future XOR
//!    is counted.
//! 3. A cell's origin work in each scenario is its [`CellLoad`]. The replicated [`OriginLedger`] holds all of them.
//! 4. [`Envelope::check_feasibility`] tests a load against the origin's cap, and returns the [`Booking`] to commit.
//!
//! Among the feasible requests, [`compute_price`] selects those worth their airtime, from the [`ArrivalHistory`].
//! In a cell that mostly has plays, [`compute_playback_price`] does.

mod arrivals;
mod channel_ledger;
mod demand;
mod envelope;
mod feasibility;
mod forecast;
mod ledger;
mod load;
mod other_loads;
mod peak_claims;
mod playback_price;
mod price;
mod rate_meter;
mod reservation;
mod schedule;
mod supply;
mod takeover;
pub mod time_budget;
mod watch_times;

pub use arrivals::{ArrivalCounts, ArrivalHistory, ArrivalReport, get_second};
pub use channel_ledger::{ChannelBooking, ChannelClaim, ChannelLedger, ChannelLoad, ChannelReport, CommittedChannels};
pub use demand::{Demand, group_by_request};
pub use envelope::{Envelope, HEADROOM, Scenario};
pub use feasibility::Limits;
pub use forecast::{ArrivalForecast, PRICE_MEMORY_S};
pub use ledger::{Booking, CellLoad, OriginLedger, ScenarioLoad};
pub use load::{Assessment, CellState};
pub use peak_claims::PeakClaim;
pub use playback_price::{DueWork, PlaybackLoad, compute_playback_price};
pub use price::{Capacity, compute_price};
pub use rate_meter::RateMeter;
pub use reservation::{Reservation, ReservationState, SilentWork};
pub use schedule::{
    Conditions, FlowMaxima, Work, compute_schedule, list_transmission_counts, measure_bus_occupancy, measure_bus_work,
};
pub use supply::{CacheDispersion, HolderHistogram, compute_piece_yield, estimate_surviving_share};
pub use takeover::InheritedLoad;
pub use watch_times::WatchTimes;
