//! What one request can still cost, whatever its phone reports.

/// The initial [`Allowances`], as multiples of the clip. The cell adds the configured loss to the airtime.
const AIRTIME_ALLOWANCE: f64 = 2.5;
const GRANT_ALLOWANCE: f64 = 1.5;

/// The transmissions and granted pieces that one request can still cost.
#[derive(Clone, Copy, Debug)]
pub struct Allowances {
    pub airtime: i64,
    /// For its own fetches.
    pub grant: i64,
    /// For other phones' fetches. It is separate, so that failed relays leave the request its own.
    pub relay: i64,
    /// The part of the charged airtime that other requests have paid for too, since the last refund.
    shared_airtime: f64,
}

impl Allowances {
    pub fn new(source_piece_count: u32) -> Self {
        let get_allowance = |multiple: f64| (multiple * f64::from(source_piece_count)) as i64 + 64;
        Self {
            airtime: get_allowance(AIRTIME_ALLOWANCE),
            grant: get_allowance(GRANT_ALLOWANCE),
            relay: get_allowance(GRANT_ALLOWANCE),
            shared_airtime: 0.0,
        }
    }

    /// Continues with what the request had left when its phone departed. The shared airtime of that time is not refunded.
    pub fn restore_from(&mut self, departed: Self) {
        *self = Self { shared_airtime: self.shared_airtime, ..departed };
    }

    pub fn get_fetch_allowance_mut(&mut self, is_own_fetch: bool) -> &mut i64 {
        if is_own_fetch { &mut self.grant } else { &mut self.relay }
    }

    /// Records that the last useful transmission was charged to `payer_count` requests that needed it and had allowance.
    pub fn record_shared_airtime(&mut self, payer_count: usize) {
        self.shared_airtime += 1.0 - (payer_count.max(1) as f64).recip();
    }

    /// Leaves the request charged with only its own share of each transmission. The shares of one transmission add up
    /// to at least 1, so a clip's airtime stays within the sum of its requests' allowances, whatever their phones report.
    pub fn refund_shared_airtime(&mut self) {
        self.airtime += std::mem::take(&mut self.shared_airtime) as i64;
    }
}
