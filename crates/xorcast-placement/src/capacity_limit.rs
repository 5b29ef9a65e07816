//! The share of requests that one capacity limit of admission accepts, in the fluid model.

/// The requests of one class, as one limit sees them. Amounts are in pieces per request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub request_count: f64,
    /// What admission charges when a request arrives.
    pub reserved_amount: f64,
    /// What the request uses of the limit's throughput.
    pub work: f64,
    /// The odds of refusal, relative to other loads.
    pub relative_odds: f64,
}

/// A queue with a bounded backlog. Amounts are in pieces.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CapacityLimit {
    pub max_backlog: f64,
    /// The work that the limit carries during a burst if it is never idle.
    pub max_work: f64,
    /// How fast idle time vanishes as more requests fit in the backlog.
    pub sharpness: f64,
}

impl CapacityLimit {
    /// Returns the accepted share of each load.
    pub(crate) fn estimate_acceptance(self, loads: impl Iterator<Item = Load>) -> Vec<f64> {
        // A request that needs nearly the whole backlog is accepted only when the queue is empty.
        let get_free_share = |load: &Load| (1.0 - (load.reserved_amount / self.max_backlog.max(1e-9)).powi(2)).max(0.0);
        let restrict_load = |load: Load| Load {
            request_count: if get_free_share(&load) > 0.0 { load.request_count } else { 0.0 },
            relative_odds: load.relative_odds / get_free_share(&load).max(0.2),
            ..load
        };
        let loads: Vec<_> = loads.map(restrict_load).collect();
        let odds_scale = solve_odds_scale(&loads, self.estimate_carried_work(&loads).max(1e-6));
        let get_acceptance =
            |load| if get_free_share(load) > 0.0 { 1.0 / (1.0 + odds_scale * load.relative_odds) } else { 0.0 };
        loads.iter().map(get_acceptance).collect()
    }

    /// Returns a smooth minimum of the offered work and `max_work`.
    fn estimate_carried_work(self, loads: &[Load]) -> f64 {
        let offered_work: f64 = loads.iter().map(|load| load.request_count * load.work).sum();
        let (smaller, larger) = (offered_work.min(self.max_work), offered_work.max(self.max_work));
        if smaller <= 0.0 {
            return 0.0;
        }
        let weighted_amount: f64 = loads.iter().map(|load| load.request_count * load.work * load.reserved_amount).sum();
        let order = 1.0 + self.sharpness * (self.max_backlog * offered_work / weighted_amount).sqrt();
        smaller * (1.0 + (smaller / larger).powf(order)).powf(-order.recip())
    }
}

/// Returns the factor on the relative odds at which the accepted work is `carried_work`.
/// It applies Newton's method to the reciprocal of the accepted work, which is concave in that factor.
fn solve_odds_scale(loads: &[Load], carried_work: f64) -> f64 {
    let mut scale = 0.0;
    for _ in 0..40 {
        let (mut accepted_work, mut slope) = (0.0, 0.0);
        for load in loads {
            let acceptance = 1.0 / (1.0 + scale * load.relative_odds);
            accepted_work += load.request_count * load.work * acceptance;
            slope += load.request_count * load.work * load.relative_odds * acceptance * acceptance;
        }
        if accepted_work <= carried_work * (1.0 + 1e-6) || slope <= 0.0 {
            break;
        }
        scale += (accepted_work / carried_work - 1.0) * accepted_work / slope;
    }
    scale
}
