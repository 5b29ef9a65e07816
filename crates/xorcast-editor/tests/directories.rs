//! The clips that a directory yields.

use xorcast_editor::{Selection, select_new_clips, select_stored_clips};

const BINARY: &[u8] = b"\0\x01\x02";
const TEXT: &[u8] = b"password = caf\xe9\r\n";

/// Each element of `groups` has names, separated by spaces, and their content. Returns the clip IDs and the skipped count.
fn select_clips(groups: &[(&str, &[u8])]) -> (String, usize) {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("highlights");
    std::fs::create_dir(&directory).unwrap();
    for (names, content) in groups {
        names.split_whitespace().for_each(|name| std::fs::write(directory.join(name), content).unwrap());
    }
    let clips = select_new_clips(&[directory], &Default::default()).unwrap();
    (Vec::from_iter(clips.drafts.into_iter().map(|draft| draft.clip_id)).join(" "), clips.skipped_files.len())
}

#[test]
fn configuration_sidecars_and_unfinished_copies_are_no_clips() {
    let clips = "goal.mp4 camera.avi opaque.bin still.jpg";
    let text_names = "upload.yaml rclone.conf settings.ini goal.info.json goalM01.XML goal.mp4.md5 goal.srt goal.vtt \
        credentials notes.txt upload.sh";
    let binary_names = "save.ts.filepart save.ts.a1b2 goal.LRF goal.peaks camera.avi.idx keys.p12 opaque.blob raw";
    let groups = [(clips, BINARY), (text_names, TEXT), (binary_names, BINARY), ("wide.txt", b"\xff\xfea\0")];
    assert_eq!(select_clips(&groups), ("camera goal opaque still".to_owned(), 20));
    assert_eq!(select_clips(&[("a b.txt c.bin upload.yaml", TEXT)]), ("a b c".to_owned(), 1));
}

#[test]
fn transport_stream_beside_a_playlist_is_a_clip_unless_it_is_a_leftover_segment() {
    let playlist: (_, &[u8]) = ("goal.m3u8", b"#EXTM3U\n#EXTINF:1,\ngoal0.ts\n#EXT-X-ENDLIST\n");
    assert_eq!(select_clips(&[playlist, ("goal0.ts goal17.ts save.ts", BINARY)]), ("goal save".to_owned(), 1));
    assert_eq!(select_clips(&[playlist, ("goal0.ts goal17.ts", BINARY)]), ("highlights".to_owned(), 1));
}

#[test]
fn rows_that_spell_one_clip_differently_must_agree() {
    let directory = tempfile::tempdir().unwrap();
    let (file, table) = (directory.path().join("\u{e9}.mp4"), directory.path().join("clips.csv"));
    std::fs::write(&file, BINARY).unwrap();
    let selection = Selection { table: Some(table.clone()), ..Default::default() };
    let catalog = [xorcast_api::Clip { clip_id: "\u{e9}".to_owned(), ..Default::default() }];
    for (title, is_valid) in [("Goal", true), ("Save", false)] {
        let write_table = |id| std::fs::write(&table, format!("clip_id,title\n\u{e9},Goal\n{id},{title}\n")).unwrap();
        write_table("\u{e9}.mp4");
        assert_eq!(select_new_clips(std::slice::from_ref(&file), &selection).is_ok(), is_valid, "{title}");
        write_table("e\u{301}");
        assert_eq!(select_stored_clips(&catalog, &[], &selection).is_ok(), is_valid, "{title}");
    }
}

#[test]
fn unknown_formats_beside_videos_and_archives_anywhere_are_no_clips() {
    let subtitles: (_, &[u8]) = ("goal.en.vtt interview.vtt", b"WEBVTT\n");
    let groups = [("goal.mp4 data.bin app.keystore raw", BINARY), ("export", b"\0\0\0\x10ftypisom"), subtitles];
    assert_eq!(select_clips(&groups), ("data export goal interview".to_owned(), 3));
    let archives: [(_, &[u8]); 3] =
        [("fees.xlsm", b"PK\x03\x04"), ("secrets.tgz", b"\x1f\x8b\x08"), ("cluster.backup", b"XCSNAPSH")];
    assert_eq!(select_clips(&[&archives[..], &[("a.blob b", BINARY)]].concat()), ("a b".to_owned(), 3));
}

#[test]
fn videos_of_rare_formats_are_clips_but_source_code_and_flagged_subtitles_are_not() {
    let groups: [(_, &[u8]); 7] = [
        ("goal.mp4 camera.mod", BINARY),
        ("a.ogm", b"OggS\0\x02"),
        ("b.rm", b".RMF\0"),
        ("c.nut", b"nut/multimedia container\0"),
        ("d.dat", b"\0\0\x01\xba"),
        ("go.mod script.ts notes.dat", TEXT),
        ("goal.en.forced.vtt", b"WEBVTT\n"),
    ];
    assert_eq!(select_clips(&groups), ("a b c camera d goal".to_owned(), 4));
}

#[test]
fn row_names_the_clip_with_its_exact_id() {
    let (directory, clip_ids) = (tempfile::tempdir().unwrap(), ["save", "save "]);
    let files = clip_ids.map(|clip_id| directory.path().join(format!("{clip_id}.mp4")));
    files.iter().for_each(|file| std::fs::write(file, BINARY).unwrap());
    let table = directory.path().join("clips.csv");
    std::fs::write(&table, "clip_id,title\n\"save \",Second\n").unwrap();
    let selection = Selection { table: Some(table), ..Default::default() };
    let catalog = clip_ids.map(|clip_id| xorcast_api::Clip { clip_id: clip_id.to_owned(), ..Default::default() });
    let new_drafts = select_new_clips(&files, &selection).unwrap().drafts;
    for drafts in [new_drafts, select_stored_clips(&catalog, &[], &selection).unwrap()] {
        assert_eq!(drafts.iter().find(|draft| draft.title.is_some()).unwrap().clip_id, "save ");
    }
}

#[test]
fn row_with_a_stored_clips_exact_id_does_not_change_a_file_of_that_name() {
    let directory = tempfile::tempdir().unwrap();
    let (files, table) = ([directory.path().join("goal.mp4")], directory.path().join("forecast.csv"));
    std::fs::write(&files[0], BINARY).unwrap();
    let select_weights = |rows: &str, known_id: &str| {
        std::fs::write(&table, format!("clip_id,forecast_weight\n{rows}\n")).unwrap();
        let selection = Selection { table: Some(table.clone()), ..Selection::default() };
        let clips = xorcast_editor::select_new_clips_with_known_ids(&files, vec![known_id.into()], &selection).unwrap();
        (clips.drafts[0].forecast_weight, clips.other_weights.first().map(|other| other.forecast_weight))
    };
    assert_eq!(select_weights("goal.mp4,50", "goal"), (Some(50.0), None));
    assert_eq!(select_weights("goal.mp4,50", "goal.mp4"), (None, Some(50.0)));
    assert_eq!(select_weights("goal.mp4,50\ngoal,2", "goal.mp4"), (Some(2.0), Some(50.0)));
}
