//! The rules for a replacement, on facts alone.

use std::time::Duration;

use xorcast_api::{Clip, Overrides};
use xorcast_media::{ContentClass, FileFacts};
use xorcast_proto::MediaType;
use xorcast_validation::{ClipChange, FileSummary, ValidationError};

/// Replaces a version of 1,000 bytes.
fn create_change(media_type: MediaType, stored_s: Option<f64>, new_s: Option<f64>, size_bytes: u64) -> ClipChange {
    let duration = new_s.map(Duration::from_secs_f64);
    let facts = FileFacts { media_type, duration, ..FileFacts::default() };
    ClipChange {
        current: Some(Clip { media_type, size_bytes: 1000, duration_s: stored_s, ..Clip::default() }),
        original: Some(FileSummary { clip_hash: [1; 32], size_bytes, duration, facts, ..FileSummary::default() }),
        ..ClipChange::default()
    }
}

fn is_refused_as_shorter(change: &ClipChange) -> bool {
    matches!(change.validate(None), Err(ValidationError::Shorter { .. }))
}

#[test]
fn shorter_file_needs_a_proven_end_or_the_override() {
    let mut change = create_change(MediaType::WebM, Some(10.0), Some(9.7), 2000);
    assert!(is_refused_as_shorter(&change) && !change.needs_stored_facts());
    let overrides = Overrides { allows_shorter: true, ..Overrides::default() };
    assert!(ClipChange { overrides, ..change.clone() }.validate(None).unwrap().is_empty());
    let overrides = Overrides { allows_type_change: true, ..Overrides::default() };
    assert!(is_refused_as_shorter(&ClipChange { overrides, ..change.clone() }));
    change.original.as_mut().unwrap().facts.has_proven_end = true;
    assert!(change.validate(None).unwrap().is_empty());
}

#[test]
fn smaller_video_of_the_same_duration_gets_only_a_warning() {
    let warnings = create_change(MediaType::MpegTs, Some(10.0), Some(9.9), 10).validate(None).unwrap();
    assert!(matches!(&warnings[..], [text] if text.contains("may be truncated")), "{warnings:?}");
}

#[test]
fn sizes_are_compared_unless_both_durations_are_known() {
    for (media_type, stored_s, new_s) in [(MediaType::MpegTs, None, Some(5.0)), (MediaType::Opaque, Some(5.0), None)] {
        let is_refused = |size_bytes| {
            let mut change = create_change(media_type, stored_s, new_s, size_bytes);
            // A duration that the editor states proves nothing.
            change.original.as_mut().unwrap().duration = Some(Duration::from_secs(5));
            is_refused_as_shorter(&change)
        };
        assert_eq!([999, 1000].map(is_refused), [true, false], "{media_type}");
    }
}

#[test]
fn smaller_low_rendition_without_a_proven_end_replaces_that_of_another_version_only() {
    let mut change = create_change(MediaType::Opaque, None, None, 1000);
    change.current.as_mut().unwrap().low_rendition = Some(Box::new(Clip { size_bytes: 500, ..Clip::default() }));
    change.low_rendition = Some(FileSummary { clip_hash: [2; 32], size_bytes: 400, ..FileSummary::default() });
    assert!(change.validate(None).is_ok());
    assert!(is_refused_as_shorter(&ClipChange { original: None, ..change }));
}

#[test]
fn stored_facts_decide_whether_audio_replaces_a_video() {
    let mut change = create_change(MediaType::Matroska, Some(4.0), Some(4.0), 1000);
    let facts = &mut change.original.as_mut().unwrap().facts;
    facts.content = ContentClass::AudioOnly;
    let audio = *facts;
    assert!(change.needs_stored_facts() && change.validate(Some(audio)).is_ok());
    let video = FileFacts { content: ContentClass::Unspecified, ..audio };
    assert!(matches!(change.validate(Some(video)), Err(ValidationError::TypeChange { .. })));
}
