//! The posters and the subtitles of an API write, beside those that are stored.

use xorcast_api::{Poster, Publication, Subtitles};
use xorcast_control::{Command, CommandLevel, VenueState};
use xorcast_proto::MediaType;

use crate::venue::create_publication;

#[test]
fn generated_poster_replaces_only_a_generated_one() {
    let create_poster =
        |image: &[u8]| Poster { media_type: MediaType::Jpeg, data: [image, b"\xff\xd9"].concat().into() };
    let frame = create_poster(b"frame of the recut").add_generated_mark();
    let chosen = create_poster(b"chosen");
    for (stored, expected) in [(chosen.clone(), &chosen), (create_poster(b"frame").add_generated_mark(), &frame)] {
        let mut state = VenueState::default();
        state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
        for (seed, poster) in [(1, stored), (2, frame.clone())] {
            let mut publication = create_publication("a", seed, None);
            publication.details.poster = Some(poster);
            let command = Box::new(Command::Publish(vec![publication]));
            state.apply(&Command::ApiWrite {
                base_revision: state.get_write_revision(),
                conditions: Box::default(),
                command,
            });
        }
        let clip = state.list_clips().remove(0);
        assert_eq!((clip.version, clip.poster_bytes), (2, Some(expected.data.len())));
    }
}

#[test]
fn proposer_counts_the_stored_subtitles() {
    let mut publication = create_publication("", 1, None);
    publication.details.subtitles = Some(vec![Subtitles { language: "en".into(), text: "WEBVTT".repeat(10_000) }]);
    let [stored, other] = ["a", "b"].map(|prefix| {
        Command::Publish(Vec::from_iter(
            (0..200).map(|index| Publication { clip_id: format!("{prefix}{index}"), ..publication.clone() }),
        ))
    });
    let mut state = VenueState::default();
    state.apply(&stored);
    assert_eq!(state.check_write_limits(None, &stored), Ok(()));
    assert!(state.check_write_limits(None, &other).unwrap_err().to_string().contains("would have 24000000 bytes"));
}
