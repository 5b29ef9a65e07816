//! A forecast that is a part of a publication's batch takes effect only with the publication.

use xorcast_api::{BatchPart, Forecast, Publication};
use xorcast_control::{Command, Response, VenueState, WriteConditions};

use crate::venue::create_publication;

#[test]
fn staged_weights_and_publication_commit_together_or_not_at_all() {
    for (weighted_id, expected_version, concurrent_id, expected_weights) in [
        ("a", 0, None, &[8.0, 8.0][..]),
        ("a", 1, None, &[3.0]),
        ("unknown", 0, None, &[3.0]),
        ("a", 0, Some("a"), &[3.0]),
        ("a", 0, Some("b"), &[3.0]),
    ] {
        let create_forecast = |clip_id: &str, forecast_weight| {
            Command::SetForecast(vec![Forecast { clip_id: clip_id.to_owned(), forecast_weight }])
        };
        let mut state = VenueState::default();
        state.apply(&Command::Publish(vec![create_publication("a", 1, Some(3.0))]));
        let base_revision = state.get_write_revision();
        let mut apply_write = |part_index: Option<u32>, command| {
            let batch_part = part_index.map(|index| BatchPart { batch_id: 1, part_index: index, is_last: index == 1 });
            let conditions = Box::new(WriteConditions { batch_part, ..Default::default() });
            state.apply(&Command::ApiWrite { base_revision, conditions, command: Box::new(command) })
        };
        apply_write(Some(0), create_forecast(weighted_id, 8.0));
        if let Some(clip_id) = concurrent_id {
            apply_write(None, create_forecast(clip_id, 3.0));
        }
        let publication =
            Publication { expected_version: Some(expected_version).into(), ..create_publication("b", 2, None) };
        let response = apply_write(Some(1), Command::Publish(vec![publication]));
        assert_eq!(matches!(response, Response::Rejected(_)), expected_weights.len() == 1, "{response:?}");
        assert_eq!(Vec::from_iter(state.list_clips().iter().map(|clip| clip.forecast_weight)), expected_weights);
    }
}
