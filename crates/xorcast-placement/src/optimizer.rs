//! Searches for the allocation policy that serves the most requests in the model.

use xorcast_proto::{Scheme, VenueParameters};

use crate::policy::{MAX_CODE_EXPANSION, get_surviving_share, uses_xor};
use crate::{AllocationPolicy, BurstConditions, Calibration, CellModel, RankedCatalog};

/// A burst that the objective includes.
struct ObjectiveTerm {
    weight: f64,
    /// Sharers as a share of the forecast. Absent phones and partial fills reduce them as refusals do.
    sharer_factor: f64,
    demand_factor: f64,
    popularity_exponent: f64,
}

/// A burst near the forecast; one with more refusals and an inexact forecast; a surge, which also ranks the policies
/// that serve the whole forecast; and a quiet burst, which keeps the tail servable.
const OBJECTIVE_TERMS: [ObjectiveTerm; 4] = [
    ObjectiveTerm { weight: 0.5, sharer_factor: 0.85, demand_factor: 1.0, popularity_exponent: 1.0 },
    ObjectiveTerm { weight: 0.2, sharer_factor: 0.6, demand_factor: 1.0, popularity_exponent: 0.7 },
    ObjectiveTerm { weight: 0.1, sharer_factor: 1.0, demand_factor: 2.0, popularity_exponent: 1.0 },
    ObjectiveTerm { weight: 0.2, sharer_factor: 0.85, demand_factor: 0.25, popularity_exponent: 1.0 },
];

/// Coded clips must remove this share of the refusals of the best policy without them, to allow for model error.
const CODING_MARGIN: f64 = 0.07;
/// The forecast sharers of a cell hold at least this many times `k` pieces of every clip, unless that costs more than
/// `MAX_COVERAGE_COST` of the served share. A quiet cell then needs no origin.
const COVERAGE_FACTOR: f64 = 1.2;
const MAX_COVERAGE_COST: f64 = 0.006;
/// Measured in the simulator. For [`Scheme::Coded`], the model prefers a flatter allocation, which serves fewer
/// (journal/allocation.md). The other schemes search their exponent.
const CODED_PRIORITY_EXPONENT: f64 = 0.74;
const MIN_CODE_EXPANSION: f64 = 1.2;

/// The search multiplies each coordinate by these factors in turn.
const STEP_FACTORS: [f64; 3] = [1.6, 1.25, 1.08];
const MAX_SWEEPS_PER_STEP: usize = 8;

/// Returns the best policy that the search finds for `parameters.scheme`.
pub fn optimize_policy(parameters: &VenueParameters, catalog: &RankedCatalog) -> AllocationPolicy {
    let clip_count = catalog.clips.len();
    let covering_copy_count = COVERAGE_FACTOR / (1.0 - parameters.forecast_refusal_share).max(0.1);
    let whole_only = AllocationPolicy {
        whole_rank_limit: 0,
        coded_rank_limit: 0,
        tail_start_rank: 0,
        priority_exponent: if parameters.scheme == Scheme::Coded { CODED_PRIORITY_EXPONENT } else { 0.65 },
        code_expansion: MIN_CODE_EXPANSION,
        tail_copies_per_cell: covering_copy_count,
        copies_per_cell: 2.0 * covering_copy_count,
    };
    if parameters.scheme == Scheme::Origin || clip_count == 0 {
        return whole_only;
    }
    // The alternative to coded clips is exactly the policy of `multicast`.
    let scheme = if matches!(parameters.scheme, Scheme::Grouped | Scheme::Coded) {
        Scheme::Multicast
    } else {
        parameters.scheme
    };
    let uncoded_parameters = VenueParameters { scheme, ..parameters.clone() };
    let (uncoded_score, uncoded) = PolicySearch::new(&uncoded_parameters, catalog).find_best_policy(
        [clip_count, clip_count / 3, clip_count / 20]
            .map(|tail_start_rank| AllocationPolicy { tail_start_rank, ..whole_only }),
    );
    if !uses_xor(parameters.scheme) {
        return uncoded;
    }
    let (coded_score, coded) = PolicySearch::new(parameters, catalog).find_best_policy(
        [2, 10].map(|divisor| AllocationPolicy { coded_rank_limit: clip_count.div_ceil(divisor), ..uncoded }),
    );
    if coded_score > uncoded_score + CODING_MARGIN * (1.0 - uncoded_score) { coded } else { uncoded }
}

struct PolicySearch<'a> {
    model: CellModel<'a>,
    conditions: [BurstConditions; OBJECTIVE_TERMS.len()],
    clip_count: usize,
    /// More copies than a sharer loss needs would code the spread tier too, which is a poor local optimum.
    max_copy_count: f64,
    is_exponent_fixed: bool,
}

impl<'a> PolicySearch<'a> {
    fn new(parameters: &'a VenueParameters, catalog: &'a RankedCatalog) -> Self {
        let conditions = OBJECTIVE_TERMS.map(|term| BurstConditions {
            demand_factor: term.demand_factor,
            refusal_share: 1.0 - term.sharer_factor * (1.0 - parameters.forecast_refusal_share),
            popularity_exponent: term.popularity_exponent,
        });
        // Without an erasure code, a cell needs every piece instead of any `k`.
        let surviving_copy_count = if parameters.scheme == Scheme::Random { 4.0 } else { 1.2 };
        let max_copy_count = (surviving_copy_count / get_surviving_share(parameters)).max(MAX_CODE_EXPANSION);
        Self {
            model: CellModel::new(parameters, catalog, Calibration::FITTED),
            conditions,
            clip_count: catalog.clips.len(),
            max_copy_count,
            is_exponent_fixed: parameters.scheme == Scheme::Coded,
        }
    }

    fn score_policy(&self, policy: &AllocationPolicy) -> f64 {
        let served_shares = self.model.estimate_served_shares(policy, self.conditions);
        served_shares.iter().zip(OBJECTIVE_TERMS).map(|(share, term)| share * term.weight).sum()
    }

    fn find_best_policy<const N: usize>(&self, starts: [AllocationPolicy; N]) -> (f64, AllocationPolicy) {
        let results = starts.into_iter().map(|start| self.find_local_optimum(start));
        results.reduce(|best, result| if result.0 > best.0 { result } else { best }).expect("`starts` is not empty")
    }

    /// Coordinate ascent with shrinking multiplicative steps. It keeps the tail copies of `start` if they cost little.
    fn find_local_optimum(&self, start: AllocationPolicy) -> (f64, AllocationPolicy) {
        let (mut best, mut best_score) = (start, self.score_policy(&start));
        let coordinates = if best.coded_rank_limit == 0 { &Coordinate::ALL[..3] } else { &Coordinate::ALL[..] };
        for step_factor in STEP_FACTORS {
            for _ in 0..MAX_SWEEPS_PER_STEP {
                let initial_score = best_score;
                for coordinate in coordinates {
                    for factor in [step_factor, step_factor.recip()] {
                        let candidate = coordinate.scale_policy(best, factor, self.clip_count);
                        let is_skipped = candidate == best
                            || (self.is_exponent_fixed && candidate.priority_exponent != best.priority_exponent)
                            || candidate.copies_per_cell > self.max_copy_count.max(best.copies_per_cell);
                        let score = if is_skipped { best_score } else { self.score_policy(&candidate) };
                        if score > best_score + 1e-6 {
                            (best, best_score) = (candidate, score);
                            break;
                        }
                    }
                }
                if best_score == initial_score {
                    break;
                }
            }
        }
        let covering = AllocationPolicy {
            copies_per_cell: best.copies_per_cell.max(start.tail_copies_per_cell),
            tail_copies_per_cell: best.tail_copies_per_cell.max(start.tail_copies_per_cell),
            ..best
        };
        let [[best_share], [covering_share]] =
            [best, covering].map(|policy| self.model.estimate_served_shares(&policy, [self.conditions[0]]));
        (best_score, if covering_share > best_share - MAX_COVERAGE_COST { covering } else { best })
    }
}

/// A field of [`AllocationPolicy`].
#[derive(Clone, Copy)]
enum Coordinate {
    CopiesPerCell,
    TailCopiesPerCell,
    TailStartRank,
    CodedRankLimit,
    WholeRankLimit,
    PriorityExponent,
    CodeExpansion,
}

impl Coordinate {
    /// Only the first three affect a policy without coded clips.
    const ALL: [Self; 7] = [
        Self::CopiesPerCell,
        Self::TailCopiesPerCell,
        Self::TailStartRank,
        Self::CodedRankLimit,
        Self::WholeRankLimit,
        Self::PriorityExponent,
        Self::CodeExpansion,
    ];

    fn scale_policy(self, mut policy: AllocationPolicy, factor: f64, clip_count: usize) -> AllocationPolicy {
        let scale_rank = |rank: &mut usize| {
            let scaled = (*rank as f64 * factor) as usize;
            *rank = if factor > 1.0 { (scaled + 1).min(clip_count) } else { scaled };
        };
        match self {
            Self::CopiesPerCell => policy.copies_per_cell = (policy.copies_per_cell * factor).max(1.0),
            Self::TailCopiesPerCell => {
                policy.tail_copies_per_cell = (policy.tail_copies_per_cell * factor).min(policy.copies_per_cell)
            }
            Self::TailStartRank => scale_rank(&mut policy.tail_start_rank),
            Self::CodedRankLimit => scale_rank(&mut policy.coded_rank_limit),
            Self::WholeRankLimit => scale_rank(&mut policy.whole_rank_limit),
            Self::PriorityExponent => policy.priority_exponent = (policy.priority_exponent * factor).min(2.0),
            Self::CodeExpansion => {
                policy.code_expansion =
                    (policy.code_expansion * factor.sqrt()).clamp(MIN_CODE_EXPANSION, MAX_CODE_EXPANSION);
            }
        }
        policy.tail_start_rank = policy.tail_start_rank.max(policy.coded_rank_limit);
        policy
    }
}
