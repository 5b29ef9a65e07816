//! Divides the quota among the clips.
//!
//! At given prices, a clip's surplus depends only on its own storage, so the increases with the most surplus per piece
//! get the quota. The result changes the prices, and rounds with a falling step size let the two converge. The
//! allocation is the last round's order of increases, after the minimums of [`Constraints`], cut at the quota.

use xorcast_proto::{SubsetFamily, VenueParameters};

use crate::minimums::{ClipLimits, Constraints};
use crate::model::{CellLoad, CellModel, ClipDemand};
use crate::storage::{
    ClipStorage, MIN_CODED_COPY_FACTOR, SpreadHolders, count_covering_copies, count_millipieces, count_quota_pieces,
    count_spread_copies, select_coded_family,
};
use crate::{ClipAllocation, ClipForecast};

/// The allocation expects this multiple of the forecast requests, because real bursts have a peak.
const DEMAND_FACTOR: f64 = 1.25;
/// A clip's surplus is divided by this power of its size. A small clip has less time to meet partners, and its
/// requesters have fewer pieces to exchange.
const SIZE_EXPONENT: f64 = 0.45;
/// Coded clips must remove this share of the refusals of the best allocation without them, to allow for model error.
const CODING_MARGIN: f64 = 0.015;
/// If whole clips make this share of the requests cache hits, the margin applies to all misses instead of the refusals.
/// A hit also survives a crowd that fills the bus.
const SUFFICIENT_HIT_SHARE: f64 = 0.75;
/// A venue is lightly loaded if the model refuses less than this share, which is the noise of a simulated share.
const NEGLIGIBLE_REFUSED_SHARE: f64 = 0.003;
/// Storing [`count_covering_copies`] of every clip may cost this much of the served share, times the accepted share of the
/// requests that it would help.
const MAX_COVERAGE_COST: f64 = 0.06;
/// [`SpreadHolders::Two`] may cost this much of the served share. It saves only origin traffic of the lowest priority.
const MAX_SECOND_HOLDER_COST: f64 = 0.01;
/// Lower limit on a weight as a share of the highest. A clip with a forecast of 0 can still be requested.
const MIN_RELATIVE_WEIGHT: f64 = 1e-9;
/// The ratio between consecutive fractions that a clip can get.
const LEVEL_RATIO: f64 = 1.1;
const ROUND_COUNT: u32 = 24;
/// The minimums of the clips that are published during a match take at most this share of the quota, so that many
/// unpopular ones do not displace the whole catalog.
const MAX_LIVE_MINIMUM_SHARE: f64 = 0.5;
/// Limit on the share of the quota that frozen layouts take beyond their clips' optimum. It comes from popular clips.
const MAX_LAYOUT_SURCHARGE_SHARE: f64 = 0.1;

struct Solution {
    coded_family: Option<SubsetFamily>,
    /// Parallel to the clips.
    storage: Vec<ClipStorage>,
    /// What every clip gets before `steps`.
    base_fraction: f64,
    /// By descending priority.
    steps: Vec<Step>,
    load: CellLoad,
    served_share: f64,
}

impl Solution {
    fn is_serving_all(&self) -> bool {
        self.served_share > 1.0 - NEGLIGIBLE_REFUSED_SHARE
    }
}

/// The model's estimates for the forecast burst.
#[derive(Clone, Copy)]
pub(crate) struct Outcome {
    pub refused_share: f64,
    /// The share of the bus and the origin that all requests would need.
    pub load_share: f64,
}

/// An increase of one clip's fraction.
struct Step {
    clip_index: usize,
    end_fraction: f64,
    priority: f64,
}

pub(crate) struct Optimizer<'a> {
    parameters: &'a VenueParameters,
    clips: &'a [ClipForecast],
    /// Parallel to `clips`.
    demands: Vec<ClipDemand>,
    model: CellModel<'a>,
    quota_piece_count: f64,
    catalog_piece_count: f64,
    coded_family: Option<SubsetFamily>,
    holders: SpreadHolders,
}

impl<'a> Optimizer<'a> {
    pub(crate) fn new(parameters: &'a VenueParameters, clips: &'a [ClipForecast]) -> Self {
        let demands = list_demands(parameters, clips);
        let quota_piece_count = count_quota_pieces(parameters, clips.len()) as f64;
        let catalog_piece_count = demands.iter().map(|demand| demand.piece_count).sum();
        Self {
            parameters,
            clips,
            model: CellModel::new(parameters, &demands),
            demands,
            quota_piece_count,
            catalog_piece_count,
            coded_family: select_coded_family(parameters, quota_piece_count / catalog_piece_count),
            holders: SpreadHolders::One,
        }
    }

    /// Returns the allocation that serves the most requests in the model, and whether it has no coded clips. It is then
    /// that of `multicast`. `prefers_whole_clips` dictates that choice.
    pub(crate) fn allocate_best(
        &self,
        constraints: &Constraints,
        prefers_whole_clips: Option<bool>,
    ) -> (Vec<ClipAllocation>, bool) {
        let coded_family = self.coded_family.filter(|_| prefers_whole_clips != Some(true));
        let best = coded_family.map(|_| self.find_best_solution());
        let solution = (best.filter(|best| prefers_whole_clips.is_none() || best.coded_family.is_some()))
            .unwrap_or_else(|| self.add_second_holders(self.find_covering_solution(coded_family)));
        (self.build_allocation(&solution, constraints), solution.coded_family.is_none())
    }

    /// Returns the best allocation in which every clip has at least `min_copy_count` copies, as far as they fit.
    /// Its pieces have second holders if the further copies for them fit too.
    pub(crate) fn allocate_above(
        mut self,
        constraints: &Constraints,
        mut min_copy_count: f64,
    ) -> (Vec<ClipAllocation>, Outcome) {
        let copy_factor = SpreadHolders::Two.count_copies(self.parameters) / count_spread_copies(self.parameters);
        if self.has_storage_for(copy_factor * min_copy_count) {
            (self.holders, min_copy_count) = (SpreadHolders::Two, copy_factor * min_copy_count);
        }
        let solution = self.find_solution(self.coded_family, min_copy_count);
        let costs = solution.storage.iter().map(|&clip| self.model.estimate_piece_cost(clip, solution.load));
        let load_share = self.model.estimate_load_share(&self.demands, costs);
        let refused_share = if self.clips.is_empty() { 0.0 } else { 1.0 - solution.served_share };
        (self.build_allocation(&solution, constraints), Outcome { refused_share, load_share })
    }

    fn find_best_solution(&self) -> Solution {
        let uncoded = self.find_covering_solution(None);
        let Some(family) = self.coded_family else { return self.add_second_holders(uncoded) };
        let hit_share = self.estimate_hit_share(&uncoded);
        let certain_share = if hit_share < SUFFICIENT_HIT_SHARE { uncoded.served_share } else { hit_share };
        let min_coded_share = uncoded.served_share + CODING_MARGIN * (1.0 - certain_share);
        let coded = self.find_covering_solution(Some(family));
        let best = if coded.served_share > min_coded_share { coded } else { uncoded };
        if best.is_serving_all()
            && hit_share < SUFFICIENT_HIT_SHARE
            && let Some(redundant) = self.find_redundant_solution(family, &best)
        {
            return redundant;
        }
        self.add_second_holders(best)
    }

    /// Returns the solution with [`SpreadHolders::Two`] if it fits and is about as good as `best`, and else `best`.
    fn add_second_holders(&self, best: Solution) -> Solution {
        if !self.has_storage_for(2.0 * count_covering_copies(self.parameters)) {
            return best;
        }
        let optimizer = Self { holders: SpreadHolders::Two, ..Self::new(self.parameters, self.clips) };
        let solution = optimizer.find_covering_solution(best.coded_family);
        let is_affordable = best.served_share - solution.served_share < MAX_SECOND_HOLDER_COST;
        if is_affordable && self.keeps_cache_hits(&solution, &best) { solution } else { best }
    }

    /// Only a cache hit needs no capacity in a crowd or after the loss of the radio, which the model leaves out.
    fn keeps_cache_hits(&self, solution: &Solution, best: &Solution) -> bool {
        self.estimate_hit_share(best) - self.estimate_hit_share(solution) < MAX_COVERAGE_COST
    }

    /// Returns a solution without spread clips, if one fits and is about as good as `best`, which serves every request.
    /// The origin sends a piece to an unfinished cache if no other holder shares, which is rare for a coded clip.
    fn find_redundant_solution(&self, family: SubsetFamily, best: &Solution) -> Option<Solution> {
        // One level above the threshold, so that rounding leaves no clip spread.
        let copy_count = LEVEL_RATIO * MIN_CODED_COPY_FACTOR * count_spread_copies(self.parameters);
        let redundant = self.has_storage_for(copy_count).then(|| self.find_solution(Some(family), copy_count))?;
        (redundant.is_serving_all() && self.keeps_cache_hits(&redundant, best)).then_some(redundant)
    }

    /// Returns whether a cell can store `copy_count` copies of every clip.
    fn has_storage_for(&self, copy_count: f64) -> bool {
        copy_count * self.catalog_piece_count <= self.quota_piece_count * f64::from(self.parameters.phones_per_cell)
    }

    fn estimate_hit_share(&self, solution: &Solution) -> f64 {
        let request_counts = self.demands.iter().map(|demand| demand.request_count);
        let hits = request_counts.clone().zip(&solution.storage).filter(|(_, storage)| storage.fraction >= 1.0);
        hits.map(|(count, _)| count).sum::<f64>() / request_counts.sum::<f64>()
    }

    fn find_covering_solution(&self, coded_family: Option<SubsetFamily>) -> Solution {
        let best = self.find_solution(coded_family, 0.0);
        let copy_count = count_covering_copies(self.parameters);
        if !self.parameters.has_radio() || !self.has_storage_for(copy_count) {
            return best;
        }
        let covering = self.find_solution(coded_family, copy_count);
        let max_cost = MAX_COVERAGE_COST * covering.load.estimate_plain_acceptance();
        if best.served_share - covering.served_share < max_cost { covering } else { best }
    }

    fn find_solution(&self, coded_family: Option<SubsetFamily>, min_copy_count: f64) -> Solution {
        let build_storage = |fraction| ClipStorage::new(self.parameters, coded_family, self.holders, fraction);
        let levels: Vec<_> = self.list_fractions(min_copy_count).into_iter().map(build_storage).collect();
        let load = self.model.build_initial_load();
        let base_fraction = levels[0].fraction;
        let mut solution =
            Solution { coded_family, storage: Vec::new(), base_fraction, steps: Vec::new(), load, served_share: 0.0 };
        for round in 0..ROUND_COUNT {
            let Solution { storage, steps, load, served_share, .. } = &mut solution;
            *steps = self.list_steps(&levels, *load);
            let increases = steps.iter().map(|step| (step.clip_index, step.end_fraction));
            *storage = self.cut_at_quota(base_fraction, increases).into_iter().map(build_storage).collect();
            let costs: Vec<_> = storage.iter().map(|&clip| self.model.estimate_piece_cost(clip, *load)).collect();
            let step_size = 1.0 - f64::from(round) / f64::from(ROUND_COUNT);
            *served_share = self.model.update_load(&self.demands, &costs, load, step_size);
        }
        solution
    }

    /// Returns the fraction at which a spread clip survives the tolerated sharer loss.
    fn get_spread_fraction(&self) -> f64 {
        self.holders.count_copies(self.parameters) / f64::from(self.parameters.phones_per_cell.max(1))
    }

    /// Returns the fractions that a clip can get, in ascending order and ending with 1.
    fn list_fractions(&self, min_copy_count: f64) -> Vec<f64> {
        let copy_fraction = 1.0 / f64::from(self.parameters.phones_per_cell.max(1));
        let min_fraction =
            (min_copy_count * copy_fraction).min(self.quota_piece_count / self.catalog_piece_count).min(1.0);
        let first_power = (copy_fraction / self.get_spread_fraction()).log(LEVEL_RATIO) as i32;
        let fractions = (first_power..).map(|power| self.get_spread_fraction() * LEVEL_RATIO.powi(power));
        let partial_fractions = fractions.take_while(|&fraction| fraction < 1.0);
        let larger_fractions = partial_fractions.chain([1.0]).filter(|&fraction| fraction > min_fraction);
        std::iter::once(min_fraction).chain(larger_fractions).collect()
    }

    /// Returns the increases between `levels`, by descending priority.
    fn list_steps(&self, levels: &[ClipStorage], load: CellLoad) -> Vec<Step> {
        let costs: Vec<_> = levels.iter().map(|&level| self.model.estimate_piece_cost(level, load)).collect();
        let mut steps = Vec::new();
        for (clip_index, &demand) in self.demands.iter().enumerate() {
            let surpluses = costs.iter().map(|&cost| self.model.estimate_surplus(demand, cost, load));
            let hull = build_concave_hull(levels.iter().map(|level| level.fraction).zip(surpluses));
            let divisor = weigh_size(demand);
            steps.extend(hull.windows(2).map(|points| Step {
                clip_index,
                end_fraction: points[1].0,
                priority: get_slope(points[0], points[1]) / divisor,
            }));
        }
        steps.sort_by(|left, right| right.priority.total_cmp(&left.priority));
        steps
    }

    /// Starts every clip at `base_fraction`, and raises one clip to each element of `increases` until the quota is full.
    fn cut_at_quota(&self, base_fraction: f64, increases: impl Iterator<Item = (usize, f64)>) -> Vec<f64> {
        let mut fractions = vec![base_fraction; self.demands.len()];
        let mut free_count = self.quota_piece_count - base_fraction * self.catalog_piece_count;
        for (clip_index, end_fraction) in increases {
            if free_count < 1.0 {
                break;
            }
            let (start_fraction, piece_count) = (fractions[clip_index], self.demands[clip_index].piece_count);
            fractions[clip_index] = end_fraction.clamp(start_fraction, start_fraction + free_count / piece_count);
            free_count -= (fractions[clip_index] - start_fraction) * piece_count;
        }
        fractions
    }

    /// Returns the clips' indexes by descending surplus per piece of storing them whole instead of spread.
    fn rank_clips(&self, load: CellLoad) -> Vec<usize> {
        let spread = ClipStorage::new(self.parameters, None, self.holders, self.get_spread_fraction().min(0.5));
        let spread_cost = self.model.estimate_piece_cost(spread, load);
        let compute_priority = |&demand: &ClipDemand| {
            (demand.request_count - self.model.estimate_surplus(demand, spread_cost, load)) / weigh_size(demand)
        };
        let priorities: Vec<_> = self.demands.iter().map(compute_priority).collect();
        let mut indexes: Vec<_> = (0..self.clips.len()).collect();
        indexes.sort_by(|&left, &right| priorities[right].total_cmp(&priorities[left]));
        indexes
    }

    /// Lists the increases of `solution` after the minimums. Where those do not all fit, the lowest ranks lose theirs.
    fn list_increases(&self, solution: &Solution, ranking: &[usize], limits: &[ClipLimits]) -> Vec<(usize, f64)> {
        let mut live_count = 0.0;
        let live_minimums = ranking.iter().map(|&index| (index, limits[index].live_fraction));
        let live_minimums = live_minimums.take_while(|&(index, fraction)| {
            // The first minimum is exempt from the limit.
            let is_first = live_count == 0.0;
            live_count += fraction * self.demands[index].piece_count;
            is_first || live_count <= MAX_LIVE_MINIMUM_SHARE * self.quota_piece_count
        });
        let mut surcharge_budget = MAX_LAYOUT_SURCHARGE_SHARE * self.quota_piece_count;
        let rebuild_minimums = ranking.iter().map(|&index| (index, limits[index].rebuild_fraction));
        let rebuild_minimums = rebuild_minimums.filter(|&(index, fraction)| {
            let surcharge = (fraction - solution.storage[index].fraction).max(0.0) * self.demands[index].piece_count;
            let is_affordable = surcharge <= surcharge_budget;
            surcharge_budget -= if is_affordable { surcharge } else { 0.0 };
            is_affordable
        });
        live_minimums
            .chain(ranking.iter().map(|&index| (index, solution.base_fraction)))
            .chain(rebuild_minimums)
            .chain(solution.steps.iter().map(|step| (step.clip_index, step.end_fraction)))
            .map(|(index, fraction)| (index, fraction.min(limits[index].max_fraction)))
            .collect()
    }

    fn build_allocation(&self, solution: &Solution, constraints: &Constraints) -> Vec<ClipAllocation> {
        let compute_limits = |(clip, storage): (_, &ClipStorage)| {
            constraints.compute_limits(self.parameters, &storage.build_allocation(clip), storage.fraction)
        };
        let limits: Vec<_> = self.clips.iter().zip(&solution.storage).map(compute_limits).collect();
        let mut ranking = self.rank_clips(solution.load);
        let mut fractions: Vec<_> = solution.storage.iter().map(|storage| storage.fraction).collect();
        let is_violated = |(limits, fraction): (&ClipLimits, _)| {
            !(limits.live_fraction.max(limits.rebuild_fraction)..=limits.max_fraction).contains(fraction)
        };
        if limits.iter().zip(&fractions).any(is_violated) {
            fractions = self.cut_at_quota(0.0, self.list_increases(solution, &ranking, &limits).into_iter());
        }
        // A phone gives its remaining space to the first clips, which must not undo a maximum.
        ranking.sort_by_key(|&index| limits[index].max_fraction < 1.0);
        let build_clip = |index: usize| ClipAllocation {
            layout: limits[index].layout,
            encoding_hash: self.clips[index].encoding_hash,
            millipiece_count: count_millipieces(self.clips[index].source_piece_count, fractions[index]),
        };
        ranking.into_iter().map(build_clip).collect()
    }
}

pub(crate) fn read_weight(clip: &ClipForecast) -> f64 {
    if clip.forecast_weight.is_finite() { clip.forecast_weight.max(0.0) } else { 0.0 }
}

fn list_demands(parameters: &VenueParameters, clips: &[ClipForecast]) -> Vec<ClipDemand> {
    let max_weight = clips.iter().map(read_weight).fold(f64::MIN_POSITIVE, f64::max);
    let get_weight = |clip| (read_weight(clip) / max_weight).max(MIN_RELATIVE_WEIGHT);
    let forecast_count = (f64::from(parameters.phones_per_cell) * parameters.forecast_request_share).max(1.0);
    let count_per_weight = DEMAND_FACTOR * forecast_count / clips.iter().map(get_weight).sum::<f64>();
    let build_demand = |clip| ClipDemand {
        request_count: count_per_weight * get_weight(clip),
        piece_count: clip.source_piece_count.max(1).into(),
    };
    clips.iter().map(build_demand).collect()
}

/// Returns what storing the whole clip counts against its surplus.
fn weigh_size(demand: ClipDemand) -> f64 {
    demand.piece_count.powf(1.0 + SIZE_EXPONENT)
}

fn get_slope(start: (f64, f64), end: (f64, f64)) -> f64 {
    (end.1 - start.1) / (end.0 - start.0)
}

/// Returns the upper hull of `points`, whose first coordinates ascend. Its slopes fall strictly.
fn build_concave_hull(points: impl Iterator<Item = (f64, f64)>) -> Vec<(f64, f64)> {
    let mut hull = Vec::new();
    for point in points {
        while let [.., first, second] = hull[..]
            && get_slope(first, second) <= get_slope(second, point)
        {
            hull.pop();
        }
        hull.push(point);
    }
    hull
}
