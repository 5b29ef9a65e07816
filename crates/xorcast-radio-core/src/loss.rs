//! Gilbert-Elliott frame loss for one receiver.
//!
//! A two-state Markov chain steps once for every frame on the bus, and frames are lost in the bad state. After `n`
//! steps from state `s` (1 if bad), the probability of the bad state is `mean + (s - mean) * correlation^n`, so the
//! frames that a receiver filters out cost nothing.

#[derive(Clone, Copy, Debug)]
pub(crate) struct LossModel {
    mean_loss: f64,
    /// Logarithm of the chain's second eigenvalue.
    log_correlation: f64,
}

impl LossModel {
    /// Losses are independent if `burst_frames` is at most the mean burst length of independent losses.
    pub(crate) fn new(mean_loss: f64, burst_frames: f64) -> Self {
        let correlation = (1.0 - 1.0 / (burst_frames * (1.0 - mean_loss))).max(0.0);
        Self { mean_loss, log_correlation: correlation.ln() }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LossState {
    /// The sequence number of the frame sampled last, and whether it was lost.
    last_sample: Option<(u64, bool)>,
}

impl LossState {
    pub(crate) fn has_sampled(&self, sequence: u64) -> bool {
        self.last_sample.is_some_and(|(last_sequence, _)| last_sequence == sequence)
    }

    /// Returns whether the frame with `sequence`, which is above the last one sampled, is lost.
    pub(crate) fn sample_loss(&mut self, model: LossModel, sequence: u64, rng: &mut fastrand::Rng) -> bool {
        let deviation = self.last_sample.map_or(0.0, |(last_sequence, was_lost)| {
            (f64::from(was_lost) - model.mean_loss) * (model.log_correlation * (sequence - last_sequence) as f64).exp()
        });
        let is_lost = rng.f64() < model.mean_loss + deviation;
        self.last_sample = Some((sequence, is_lost));
        is_lost
    }
}
