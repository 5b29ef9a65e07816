//! Builds replicated states for tests and benchmarks.

use xorcast_control::{Command, Publication, Response, VenueState};
use xorcast_proto::{CellId, Holding, Manifest, PhoneId, Signed, VenueParameters, count_code_pieces};

/// Returns a typical clip at scale 50. Each `seed` gives other content.
pub fn create_publication(clip_id: &str, seed: u32, forecast_weight: Option<f64>) -> Publication {
    let (geometry, size_bytes) = (VenueParameters::reference(50).geometry, 3_000_000);
    let source_piece_count = geometry.count_source_pieces(size_bytes).unwrap();
    let clip_hash = xorcast_coding::hash_bytes(&seed.to_le_bytes());
    let code_piece_count = count_code_pieces(source_piece_count);
    let payload = Manifest {
        clip_hash,
        size_bytes,
        geometry,
        source_piece_count,
        code_piece_count,
        stripe_hashes: vec![clip_hash],
        playback: None,
    };
    Publication {
        clip_id: clip_id.to_owned(),
        manifest: Signed::new(payload, [[0; 32]; 2]),
        forecast_weight,
        details: Default::default(),
        expected_version: Default::default(),
    }
}

/// Returns a state with the clips `clip-0`, `clip-1`, ..., in which every phone has stored its whole assignment.
pub fn create_filled_state(parameters: &VenueParameters, clip_count: u32) -> VenueState {
    let mut state = VenueState::default();
    let create_clip =
        |index| create_publication(&format!("clip-{index}"), index, Some(f64::from(index + 1).powf(-0.8)));
    state.apply(&Command::Publish((0..clip_count).map(create_clip).collect()));
    assert_eq!(state.apply(&state.compute_allocation(parameters)), Response::Done);
    for index in 0..parameters.cell_count * parameters.phones_per_cell {
        let (phone, ticket_cell) = (PhoneId(index.into()), CellId(index / parameters.phones_per_cell));
        state.apply(&Command::Enrol {
            phone,
            ticket_cell,
            quota_bytes: parameters.typical_quota_bytes,
            options: Default::default(),
        });
        assert_eq!(state.apply(&create_full_report(&state, phone)), Response::Done);
    }
    state
}

pub fn create_full_report(state: &VenueState, phone: PhoneId) -> Command {
    let assignment = state.get_assignment(phone).unwrap();
    let holdings = (assignment.entries.iter())
        .map(|entry| Holding { content: entry.layout.content, prefix_length: entry.piece_count, retracted: Vec::new() })
        .collect();
    Command::RecordPlacement { phone, sequence: assignment.report_sequence + 1, is_full: true, holdings }
}
