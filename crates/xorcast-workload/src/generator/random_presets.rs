//! The presets of small overloaded venues, whose parameters and faults are drawn from the seed.

use fastrand::Rng;

use super::{ArrivalShape, Fault, FaultKind, GeneratorOptions};

/// An earlier pause would find almost no accepted request.
const MIN_PAUSE_START_S: f64 = 5.0;
/// The seeds 10, 22, 34 and so on have a mass move. The seeds of the regression tests are not among them.
const MASS_MOVE_SEED_INTERVAL: u64 = 12;
const FIRST_MASS_MOVE_SEED: u64 = 10;
/// The clip sizes of the families of venues, as `(min_clip_mb, max_clip_mb)`.
const CLIP_SIZE_RANGES: [(f64, f64); 5] = [(15.0, 15.0), (150.0, 150.0), (40.0, 300.0), (15.0, 600.0), (600.0, 600.0)];

fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.usize(..values.len())]
}

impl GeneratorOptions {
    /// Returns the `random` preset, or `random-excessive` unless `is_inside_envelope`.
    pub fn draw_fault_schedule(seed: u64, is_inside_envelope: bool) -> Self {
        let options = Self::draw_small_venue(seed, is_inside_envelope);
        if seed % MASS_MOVE_SEED_INTERVAL == FIRST_MASS_MOVE_SEED { options.draw_mass_move() } else { options }
    }

    pub(super) fn draw_pause_schedule(seed: u64) -> Self {
        let mut options = Self::draw_small_venue(seed, true);
        for fault in options.faults.iter_mut().filter(|fault| FaultKind::PEER_FAULTS.contains(&fault.kind)) {
            fault.kind = FaultKind::PhonePause;
            fault.start_s = fault.start_s.map(|start_s| start_s + MIN_PAUSE_START_S);
        }
        options
    }

    pub(super) fn draw_unplaced_venue(seed: u64) -> Self {
        let options = Self::draw_fault_schedule(seed, true);
        Self { republish_count: 8, unplaced_share: 0.3, max_clip_mb: 60.0, malicious_share: 0.02, ..options }
    }

    pub(super) fn draw_combination(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let mut cell_sizes: Vec<_> = (0..rng.u32(1..=4)).map(|_| choose_value(rng, &[0, 3, 20, 60, 200])).collect();
        if cell_sizes.iter().all(|&size| size < 20) {
            cell_sizes[0] = 60;
        }
        let options = Self {
            seed,
            deadline_s: choose_value(rng, &[8.0, 20.0, 20.0, 40.0]),
            coordinator_count: choose_value(rng, &[3, 5]),
            bus_mbit_s: choose_value(rng, &[50.0, 200.0, 1600.0]),
            bus_loss: choose_value(rng, &[0.0, 0.05, 0.15, 0.3]),
            bus_loss_burst_frames: choose_value(rng, &[1.0, 8.0, 64.0]),
            bus_turnaround_us: choose_value(rng, &[0.0, 60.0, 300.0]),
            origin_mbit_s: Some(choose_value(rng, &[50.0, 250.0, 1000.0]) * cell_sizes.len() as f64),
            control_rtt_ms: choose_value(rng, &[2.0, 40.0, 120.0, 300.0]),
            clip_count: choose_value(rng, &[15, 60, 200]),
            new_clip_count: rng.u32(..=1),
            republish_count: rng.u32(..=1),
            demand: choose_value(rng, &[1.0, 2.7, 8.0]),
            burst_s: choose_value(rng, &[3.0, 40.0]),
            moving_share: choose_value(rng, &[0.0, 0.08]),
            ..Self::REFERENCE
        };
        options.draw_phones_and_faults(cell_sizes, &CLIP_SIZE_RANGES, rng)
    }

    pub(super) fn draw_mixed_venue(seed: u64, has_flash_crowd: bool) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let mut cell_sizes = vec![choose_value(rng, &[40, 100, 200])];
        cell_sizes.extend((0..rng.u32(..=2)).map(|_| choose_value(rng, &[0, 10, 40, 100, 200])));
        let mut options = Self {
            seed,
            bus_mbit_s: choose_value(rng, &[100.0, 400.0, 800.0]),
            bus_loss: choose_value(rng, &[0.02, 0.05, 0.15]),
            bus_loss_burst_frames: choose_value(rng, &[1.0, 8.0, 32.0]),
            origin_mbit_s: Some(choose_value(rng, &[30.0, 100.0, 250.0]) * cell_sizes.len() as f64),
            control_rtt_ms: choose_value(rng, &[40.0, 100.0]),
            clip_count: choose_value(rng, &[8, 30, 100]),
            new_clip_count: choose_value(rng, &[1, 3]),
            republish_count: 3,
            demand: choose_value(rng, &[1.0, 3.0, 6.0]),
            burst_s: choose_value(rng, &[25.0, 40.0]),
            repeat_share: choose_value(rng, &[0.0, 0.15]),
            cancel_share: choose_value(rng, &[0.0, 0.15]),
            moving_share: choose_value(rng, &[0.0, 0.1]),
            ..Self::REFERENCE
        };
        if has_flash_crowd {
            options.flash_crowd_share = choose_value(rng, &[0.1, 0.3, 0.6, 0.9]);
            options.flash_crowd_s = choose_value(rng, &[0.2, 3.0, 15.0]);
        }
        options.draw_phones_and_faults(cell_sizes, &CLIP_SIZE_RANGES[..4], rng)
    }

    /// Calls [`Self::draw_stalls`], and [`Self::draw_links`] for half of the seeds.
    pub(super) fn draw_conditions(self) -> Self {
        let has_links = Rng::with_seed(self.seed).fork().fork().bool();
        if has_links { self.draw_stalls().draw_links() } else { self.draw_stalls() }
    }

    /// Adds stalls of requesters and radios, from a separate random stream, and calls [`Self::draw_plays`].
    fn draw_stalls(self) -> Self {
        let rng = &mut Rng::with_seed(!self.seed).fork();
        Self {
            stalled_requester_share: choose_value(rng, &[0.1, 0.3, 1.0]),
            stalled_radio_share: choose_value(rng, &[0.0, 0.5, 1.0]),
            ..self.draw_plays()
        }
    }

    /// Adds plays and swiping fans to three quarters of the seeds, from a separate random stream.
    fn draw_plays(self) -> Self {
        let rng = &mut Rng::with_seed(!self.seed).fork().fork().fork();
        let (play_share, feed_tap_count) = choose_value(rng, &[(0.0, 0), (0.5, 0), (1.0, 0), (0.7, 3)]);
        Self { play_share, feed_tap_count, ..self }
    }

    /// Makes every tap of a random preset a single request, and changes nothing else.
    pub fn remove_plays(self) -> Self {
        Self { play_share: 0.0, feed_tap_count: 0, ..self }
    }

    /// Undoes [`Self::draw_links`], and changes nothing else.
    pub fn remove_links(self) -> Self {
        let Self { suspended_share, suspension_s, link_mbit_s, link_rtt_ms, slow_link_share, origin_count, .. } =
            Self::REFERENCE;
        Self { suspended_share, suspension_s, link_mbit_s, link_rtt_ms, slow_link_share, origin_count, ..self }
    }

    /// Adds suspended apps and unequal links, from a separate random stream. A venue whose clips are a seventh of
    /// the reference's has the `crowd` preset's ratio of link to clip at 5 Mbit/s.
    pub(super) fn draw_links(self) -> Self {
        let rng = &mut Rng::with_seed(!self.seed).fork().fork();
        Self {
            suspended_share: choose_value(rng, &[0.0, 0.3, 0.6, 0.85]),
            suspension_s: 60.0,
            link_mbit_s: choose_value(rng, &[0.0, 5.0, 5.0, 40.0]),
            link_rtt_ms: choose_value(rng, &[0.0, 60.0, 60.0, 150.0]),
            slow_link_share: choose_value(rng, &[0.0, 0.05]),
            origin_count: Some(2),
            ..self
        }
    }

    /// Adds channels, from a separate random stream. They hold parts of a cell, or the phones of several cells.
    pub(super) fn draw_channels(self) -> Self {
        let rng = &mut Rng::with_seed(!self.seed).fork().fork().fork().fork();
        let channel_mbit_s = choose_value(rng, &[15.0, 30.0, 100.0]);
        Self {
            bus_mbit_s: choose_value(rng, &[0.0, 0.0, self.bus_mbit_s]),
            origin_mbit_s: choose_value(rng, &[None, Some(100.0), Some(1000.0)]),
            low_rendition_ratio: choose_value(rng, &[0.0, 0.125]),
            origin_count: Some(2),
            channel_size: choose_value(rng, &[40, 110, 400]),
            channel_mbit_s,
            cellular_share: choose_value(rng, &[0.0, 0.1]),
            unknown_channel_share: choose_value(rng, &[0.0, 0.0, 0.0, 0.05]),
            roaming_share: choose_value(rng, &[0.0, 0.1, 0.3]),
            contended_share: choose_value(rng, &[0.0, 0.0, 0.0, 0.3]),
            contended_mbit_s: channel_mbit_s / 2.0,
            ..self
        }
    }

    /// Replaces the fault of sharers, cells or moves by a pause of radios, during which phones move in ordinary numbers.
    pub(super) fn draw_radio_pauses(mut self) -> Self {
        let rng = &mut self.create_variant_rng();
        for fault in self.faults.iter_mut().filter(|fault| !FaultKind::SERVER_FAULTS.contains(&fault.kind)) {
            fault.kind = FaultKind::CellPause;
        }
        Self { moving_share: choose_value(rng, &[0.0, 0.1, 0.2]), ..self }
    }

    /// Gives every link a limit, and slows some of them.
    pub(super) fn draw_link_slowdowns(self) -> Self {
        let rng = &mut self.create_variant_rng();
        Self {
            link_mbit_s: choose_value(rng, &[5.0, 40.0]),
            slowed_link_share: choose_value(rng, &[0.05, 0.3]),
            slowed_link_factor: choose_value(rng, &[0.7, 0.25, 0.05]),
            ..self
        }
    }

    /// Returns a random stream that is separate from those of the venue, its stalls, links, plays and channels.
    fn create_variant_rng(&self) -> Rng {
        Rng::with_seed(!self.seed).fork().fork().fork().fork().fork()
    }

    /// Completes a venue of the families with explicit cell sizes.
    fn draw_phones_and_faults(self, cell_sizes: Vec<u32>, clip_size_ranges: &[(f64, f64)], rng: &mut Rng) -> Self {
        let (min_clip_mb, max_clip_mb) = choose_value(rng, clip_size_ranges);
        let has_unequal_caches = rng.u8(..3) == 0;
        let mut faults = Vec::new();
        for kinds in [FaultKind::SERVER_FAULTS, FaultKind::PEER_FAULTS] {
            let start_s = Some(rng.f64() * (self.burst_s + self.deadline_s / 2.0));
            let fault = Fault { kind: choose_value(rng, kinds), start_s, duration_s: rng.u32(5..=40).into() };
            faults.extend((rng.u8(..3) > 0).then_some(fault));
        }
        let options = Self {
            cell_count: cell_sizes.len() as u32,
            cell_sizes,
            concourse_interval: 1,
            min_clip_mb,
            max_clip_mb,
            small_cache_share: if has_unequal_caches { 0.5 } else { 0.0 },
            partial_fill_share: if has_unequal_caches { 0.5 } else { 0.0 },
            lossy_share: choose_value(rng, &[0.0, 0.03]),
            malicious_share: choose_value(rng, &[0.0, 0.02]),
            corrupt_share: choose_value(rng, &[0.0, 0.05]),
            faults,
            ..self
        };
        if rng.u8(..4) == 0 { options.draw_mass_move() } else { options }
    }

    /// In a venue of several cells, replaces the first fault of sharers or cells, and all other moves, with the envelope's mass move.
    fn draw_mass_move(mut self) -> Self {
        let mut rng = Rng::with_seed(self.seed).fork();
        let peer_fault = self.faults.iter_mut().find(|fault| FaultKind::PEER_FAULTS.contains(&fault.kind));
        if let Some(fault) = peer_fault.filter(|_| self.cell_count > 1) {
            *fault = Fault { start_s: fault.start_s, ..FaultKind::MassMove.into() };
            (self.mass_move_cell_count, self.moving_share) = (rng.u32(1..self.cell_count), 0.0);
        }
        self
    }

    /// Returns a small overloaded venue with a traffic mix and a fault schedule drawn from `seed`.
    fn draw_small_venue(seed: u64, is_inside_envelope: bool) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let mut draw_share = |limit: f64| if rng.u8(..3) == 0 { rng.f64() * limit } else { 0.0 };
        let mut options = Self {
            seed,
            cell_size: 150,
            cell_size_sigma: draw_share(0.5),
            clip_count: 60,
            min_clip_mb: 20.0 - draw_share(17.0),
            max_clip_mb: 20.0 + draw_share(60.0),
            storage_mb: 120.0,
            burst_s: 30.0,
            bus_mbit_s: 100.0,
            demand: 1.0 + draw_share(2.0),
            forecast_error: draw_share(1.5),
            unplaced_share: draw_share(0.4),
            republish_count: draw_share(4.0) as u32,
            repeat_share: draw_share(0.3),
            cancel_share: draw_share(0.2),
            absent_share: draw_share(0.1),
            partial_fill_share: draw_share(0.3),
            small_cache_share: draw_share(0.3),
            moving_share: draw_share(0.2),
            lossy_share: draw_share(0.03),
            malicious_share: draw_share(0.02),
            corrupt_share: draw_share(0.05),
            cell_count: rng.u32(1..=4),
            arrival_shape: [ArrivalShape::Uniform, ArrivalShape::FrontLoaded, ArrivalShape::Peaked][rng.usize(..3)],
            ..Self::REFERENCE
        };
        let mut add_fault = |rng: &mut Rng, kinds: &[FaultKind], start_s: f64, max_duration_s: u32| {
            let (kind, duration_s) = (kinds[rng.usize(..kinds.len())], rng.u32(1..=max_duration_s).into());
            options.faults.push(Fault { kind, start_s: Some(start_s), duration_s });
            start_s + duration_s
        };
        // The envelope has one server fault at a time, at most three in a request's lifetime, and one peer fault.
        let mut start_s = rng.f64() * 20.0;
        for _ in 0..rng.u8(..4) {
            start_s = (add_fault(&mut rng, FaultKind::SERVER_FAULTS, start_s, 10) + 4.0).max(start_s + 9.0);
        }
        let start_s = rng.f64() * 30.0;
        add_fault(&mut rng, FaultKind::PEER_FAULTS, start_s, 25);
        if !is_inside_envelope {
            for kinds in [FaultKind::EXCESSIVE_FAULTS, FaultKind::SERVER_FAULTS, FaultKind::PEER_FAULTS] {
                let start_s = rng.f64() * 30.0;
                add_fault(&mut rng, kinds, start_s, 25);
            }
        }
        options
    }
}
