//! Files that ffmpeg has written, checked against ffprobe's packets and against ffmpeg as a player.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use xorcast_proto::MediaType;

use super::*;

/// 20 s with B-frames and audio. The bit rate triples after 4 s.
const SOURCE_OPTIONS: &str = "-f lavfi -i testsrc2=d=20:s=160x90:r=25,noise=alls=20:allf=t,noise=alls=90:allf=t:enable=gt(t\\,4) \
    -f lavfi -i sine=d=20 -c:v libx264 -preset superfast -crf 10 -g 100 -sc_threshold 0 -pix_fmt yuv420p -c:a aac source.mp4";

const LAYOUTS: [(&str, &str); 11] = [
    ("last.mp4", "-c copy"),
    ("first.mp4", "-c copy -movflags faststart"),
    ("negative-offsets.mp4", "-c copy -movflags negative_cts_offsets"),
    ("uninterleaved.mp4", "-c copy -chunk_duration 30000000"),
    ("long-chunks.mp4", "-c copy -chunk_duration 900000 -movflags faststart"),
    ("fragmented.mp4", "-c copy -movflags frag_keyframe+empty_moov"),
    ("partly-fragmented.mp4", "-c copy -movflags frag_keyframe"),
    ("indexed.mp4", "-c copy -movflags frag_keyframe+empty_moov+default_base_moof+global_sidx -frag_duration 500000"),
    ("dash.mp4", "-c copy -movflags dash+frag_keyframe"),
    ("timecode.mov", "-c copy -timecode 01:00:00:00"),
    ("pcm.mov", "-c:v copy -c:a pcm_s16le"),
];

/// Returns the standard output. The program must print no error.
pub(super) fn run_program(program: &str, directory: &Path, options: &str) -> String {
    let mut command = Command::new(program);
    let output =
        command.args(["-v", "error"]).args(options.split_whitespace()).current_dir(directory).output().unwrap();
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{options}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

fn list_packets(directory: &Path, name: &str) -> Vec<(Duration, Range<u64>)> {
    let text = run_program("ffprobe", directory, &format!("-show_entries packet=pts_time,size,pos -of csv=p=0 {name}"));
    // A packet that shares its header with the previous one has no position.
    let parse_line = |line: &str| line.split(',').take(3).map(|field| field.parse().ok()).collect::<Option<Vec<f64>>>();
    let packets: Vec<_> = text.lines().filter_map(parse_line).collect();
    // A transport stream starts at any time.
    let is_transport_stream = name.ends_with("ts");
    let start_s = if is_transport_stream { packets[0][0] } else { 0.0 };
    assert!(packets.len() >= 450, "{name}");
    let convert_packet = |fields: &Vec<f64>| {
        (Duration::from_secs_f64((fields[0] - start_s).max(0.0)), fields[2] as u64..(fields[2] + fields[1]) as u64)
    };
    packets.iter().map(convert_packet).collect()
}

/// Answers one range request, and stalls at the first byte that is not in `ranges`.
fn serve_connection(mut stream: TcpStream, bytes: &[u8], ranges: &[Range<u64>]) -> std::io::Result<()> {
    let lines = BufReader::new(stream.try_clone()?).lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let start = head.iter().find_map(|line| line.strip_prefix("Range: bytes=")?.strip_suffix('-')?.parse().ok());
    let (start, size_bytes): (u64, _) = (start.unwrap_or(0), bytes.len() as u64);
    write!(stream, "HTTP/1.1 206 OK\r\nContent-Range: bytes {start}-{}/{size_bytes}\r\n\r\n", size_bytes - 1)?;
    let end = ranges.iter().find(|range| range.contains(&start)).map_or(start, |range| range.end);
    stream.write_all(&bytes[start as usize..end as usize])?;
    std::io::copy(&mut stream, &mut std::io::sink()).map(drop)
}

fn start_server(bytes: Vec<u8>, ranges: Vec<Range<u64>>) -> String {
    let (listener, content) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new((bytes, ranges)));
    let url = format!("http://{}/", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (stream, content) in listener.incoming().flatten().zip(std::iter::repeat(content)) {
            std::thread::spawn(move || serve_connection(stream, &content.0, &content.1));
        }
    });
    url
}

#[test]
fn ffmpeg_starts_every_layout_from_the_first_segment() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_program("ffmpeg", directory, SOURCE_OPTIONS);
    let mut commands = LAYOUTS.map(|(name, options)| (name, format!("-i source.mp4 {options} {name}"))).to_vec();
    commands.push(("edited.mp4", "-ss 0.9 -i source.mp4 -c copy edited.mp4".to_owned()));
    for (name, options) in commands {
        run_program("ffmpeg", directory, &options);
        let bytes = std::fs::read(directory.join(name)).unwrap();
        let expected_type = if name.ends_with("mov") { MediaType::QuickTime } else { MediaType::Mp4 };
        assert_eq!(probe_bytes(&bytes).unwrap().media_type, expected_type);
        assert!(probe_bytes(&bytes[..bytes.len() * 9 / 10]).is_err(), "{name}");

        let manifest = build_manifest(&bytes);
        let duration = run_program("ffprobe", directory, &format!("-show_entries format=duration -of csv=p=0 {name}"));
        let error_s =
            manifest.playback.as_ref().unwrap().duration.as_secs_f64() - duration.trim().parse::<f64>().unwrap();
        assert!(error_s.abs() < 0.1, "{name}: {error_s}");
        assert_samples_are_in_time(&manifest, &list_packets(directory, name));
        let first_share = manifest.get_segment_range(0).end as f64 / bytes.len() as f64;
        assert!(first_share < 0.25, "{name}: {first_share}");

        assert_ffmpeg_starts(directory, name, bytes, &manifest);
    }
}

fn assert_ffmpeg_starts(directory: &Path, name: &str, bytes: Vec<u8>, manifest: &Manifest) {
    let url = start_server(bytes, list_ranges_before(manifest, SEGMENT_END_TIMES[0]));
    let play_time_s = SEGMENT_END_TIMES[0].as_secs_f64() / 2.0;
    let options = format!("-rw_timeout 5000000 -threads 1 -i {url}{name} -t {play_time_s} -f framecrc -");
    let frames = run_program("ffmpeg", directory, &options);
    let frame_count = frames.lines().filter(|line| line.starts_with("0,")).count();
    assert!(frame_count as f64 >= 25.0 * play_time_s - 3.0, "{name}");
}

/// Returns the number of bytes that ffmpeg reads before it plays the file `name`.
fn count_analyzed_bytes(directory: &Path, name: &str) -> u64 {
    let output = Command::new("ffmpeg").args(["-v", "debug", "-i", name]).current_dir(directory).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    let (_, summary) = log.split_once("After avformat_find_stream_info()").unwrap();
    summary.split_whitespace().find_map(|field| field.strip_prefix("read:")).unwrap().parse().unwrap()
}

#[test]
fn ffmpeg_starts_matroska_and_transport_streams_from_the_first_segment() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_program("ffmpeg", directory, SOURCE_OPTIONS);
    for (name, options, expected_type) in [
        ("cues-last.mkv", "-c copy", MediaType::Matroska),
        ("cues-first.mkv", "-c copy -reserve_index_space 4096", MediaType::Matroska),
        ("recording.mkv", "-c copy -live 1", MediaType::Matroska),
        ("web.webm", "-c:v libvpx -deadline realtime -cpu-used 16 -b:v 1M -c:a libopus", MediaType::WebM),
        ("plain.ts", "-c copy", MediaType::MpegTs),
        ("wrapping.ts", "-c copy -output_ts_offset 95435", MediaType::MpegTs),
        ("camera.m2ts", "-c:v copy -c:a ac3", MediaType::MpegTs),
    ] {
        run_program("ffmpeg", directory, &format!("-i source.mp4 {options} {name}"));
        let bytes = std::fs::read(directory.join(name)).unwrap();
        let media = probe_bytes(&bytes).unwrap();
        assert_eq!((media.media_type, media.has_slow_start), (expected_type, false), "{name}");
        assert!((media.playback.unwrap().duration.as_secs_f64() - 20.0).abs() < 0.15, "{name}");
        // A Matroska recording is valid wherever it ends. The odd length is within a transport stream's packet.
        assert_eq!(probe_bytes(&bytes[..(bytes.len() * 9 / 10) | 1]).is_ok(), name == "recording.mkv", "{name}");
        let manifest = build_manifest(&bytes);
        assert_samples_are_in_time(&manifest, &list_packets(directory, name));
        let expected_bytes = match expected_type {
            // ffmpeg analyzes 5 s of a transport stream, which is more than a fifth of this one.
            MediaType::MpegTs => {
                let analyzed_bytes = count_analyzed_bytes(directory, name);
                analyzed_bytes..analyzed_bytes * 5 / 4
            }
            _ => 0..manifest.size_bytes / 5,
        };
        let first_bytes = manifest.get_segment_range(0).end;
        assert!(expected_bytes.contains(&first_bytes), "{name}: {first_bytes} is not in {expected_bytes:?}");

        // It is a whole number of packets of 188 and of 192 bytes.
        let prefix = &bytes[..27_072];
        assert!(expected_type != MediaType::MpegTs || probe_bytes(prefix).is_ok(), "{name}");
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let mut damaged = prefix.to_vec();
            (0..20).for_each(|_| damaged[random.usize(..2000)] = random.u8(..));
            if probe_bytes(&damaged).is_ok() {
                build_manifest(&damaged);
            }
        }
        assert_ffmpeg_starts(directory, name, bytes, &manifest);
    }
    run_program("ffmpeg", directory, "-f lavfi -i testsrc2=d=20:s=320x180 -f lavfi -i sine=d=20 -b:v 2M even.ts");
    let bytes = std::fs::read(directory.join("even.ts")).unwrap();
    assert_ffmpeg_starts(directory, "even.ts", bytes.clone(), &build_manifest(&bytes));
    let joined = std::fs::read(directory.join("plain.ts")).unwrap().repeat(2);
    assert_eq!(probe_bytes(&joined).unwrap().playback.unwrap().duration, Duration::from_secs(40));
}

/// Returns the time, size and checksum of each decoded video frame, and of each audio packet from the target of `seek` on.
fn list_frames(directory: &Path, name: &str, seek: &str) -> [Vec<String>; 2] {
    let options = format!("-threads 1 {seek} -i {name} -vsync passthrough -c:a copy -f framecrc -");
    let text = run_program("ffmpeg", directory, &options);
    ["0,", "1,"].map(|stream| {
        let lines = text.lines().filter(|line| line.starts_with(stream) && !line.contains(" -"));
        // A packet's duration is left out. In an index, it is the distance to the next packet.
        lines.map(|line| [2, 4, 5].map(|index| line.split(',').nth(index).unwrap()).concat()).collect()
    })
}

#[test]
fn added_index_starts_a_fragmented_file_early_and_changes_no_frame() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_program("ffmpeg", directory, SOURCE_OPTIONS);
    for options in [
        "-movflags empty_moov+default_base_moof -frag_duration 500000",
        "-movflags empty_moov -frag_duration 700000",
        "-frag_duration 500000",
        "-movflags empty_moov+separate_moof+skip_trailer -frag_duration 500000",
        "-movflags dash -frag_duration 500000",
        "-movflags empty_moov+frag_every_frame",
        "-f ismv",
        "-f ismv -frag_duration 500000",
        "-movflags cmaf+delay_moov -frag_duration 500000",
        "-movflags empty_moov+frag_discont -frag_duration 500000 -output_ts_offset 1000",
    ] {
        run_program("ffmpeg", directory, &format!("-y -i source.mp4 -c copy {options} plain.mp4"));
        let mut bytes = std::fs::read(directory.join("plain.mp4")).unwrap();
        for edit in probe_bytes(&bytes).unwrap().index_edits.expect(options).into_iter().rev() {
            bytes.splice(edit.range.start as usize..edit.range.end as usize, edit.bytes);
        }
        std::fs::write(directory.join("indexed.mp4"), &bytes).unwrap();
        let media = probe_bytes(&bytes).unwrap();
        assert_eq!((media.index_edits, media.has_slow_start), (None, false), "{options}");
        let [plain, indexed] = ["plain", "indexed"].map(|name| {
            let options = format!("-show_entries packet=stream_index,pts_time,size,pos,flags -of csv=p=0 {name}.mp4");
            let text = run_program("ffprobe", directory, &options);
            let mut packets: Vec<Vec<_>> =
                text.lines().filter(|line| !line.is_empty()).map(|line| line.split(',').collect()).collect();
            packets.sort_by_key(|fields| fields[3].parse::<u64>().unwrap());
            let start_s: f64 = packets[0][1].parse().unwrap();
            let convert_packet = |fields: &Vec<&str>| {
                (
                    fields[1].parse::<f64>().unwrap() - start_s,
                    [fields[0], fields[2], fields[3], &fields[4][..1]].join(","),
                )
            };
            packets.iter().map(convert_packet).collect::<Vec<_>>()
        });
        assert!(plain.len() > 1300 && plain.len() == indexed.len(), "{options}");
        // In fragments, ffmpeg delays a track with negative composition offsets by the lowest one, here 2 frames.
        let has_negative_offsets = options.contains("ismv") || options.contains("cmaf");
        let max_error_s = if has_negative_offsets { 0.082 } else { 0.002 };
        for (plain, indexed) in plain.iter().zip(&indexed) {
            assert!(
                (plain.0 - indexed.0).abs() < max_error_s && plain.1 == indexed.1,
                "{options}: {plain:?}, {indexed:?}"
            );
        }
        for seek in ["", "-ss 3.9 -t 1", "-ss 13.3 -t 1"] {
            let [mut expected, actual] = ["plain.mp4", "indexed.mp4"].map(|name| list_frames(directory, name, seek));
            if has_negative_offsets {
                expected[0] = std::mem::take(&mut list_frames(directory, "source.mp4", seek)[0]);
            }
            assert!(expected[0].len() >= 25 && expected[1].len() >= 40, "{options} {seek}");
            assert!(expected[0] == actual[0], "video: {options} {seek}");
            assert!(expected[1] == actual[1], "audio: {options} {seek}");
        }
        let manifest = build_manifest(&bytes);
        assert!((manifest.playback.as_ref().unwrap().duration.as_secs_f64() - 20.0).abs() < 0.15, "{options}");
        // The fragments of that ismv file last 4 s.
        let max_bytes = manifest.size_bytes / if options == "-f ismv" { 5 } else { 10 };
        assert!(manifest.get_segment_range(0).end < max_bytes, "{options}");
        assert_ffmpeg_starts(directory, "indexed.mp4", bytes, &manifest);
    }
}

#[test]
fn remuxed_file_gets_no_advice_to_remux() {
    let directory = tempfile::tempdir().unwrap();
    let chapter = |start: u32| format!("[CHAPTER]\nTIMEBASE=1/1\nSTART={start}\nEND={}\ntitle=part\n", start + 30);
    std::fs::write(directory.path().join("chapters"), format!(";FFMETADATA1\n{}{}", chapter(0), chapter(30))).unwrap();
    let video = "-f lavfi -i testsrc2=d=60:s=320x180,noise=alls=60:allf=t:enable=lt(t\\,3)";
    for options in ["", "-i chapters -map_chapters 1", "-itsoffset 30 -f lavfi -i sine=d=30"] {
        run_program("ffmpeg", directory.path(), &format!("-y {video} {options} -preset ultrafast clip.mp4"));
        let bytes = std::fs::read(directory.path().join("clip.mp4")).unwrap();
        assert!(!probe_bytes(&bytes).unwrap().has_slow_start, "{options}");
    }
}

#[test]
fn compact_sample_sizes_read_like_plain_ones() {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), "-f lavfi -i sine=d=30 -b:a 16k clip.m4a");
    let plain = std::fs::read(directory.path().join("clip.m4a")).unwrap();
    let start = plain.windows(4).rposition(|kind| kind == b"stsz").unwrap();
    let count = u32::from_be_bytes(plain[start + 12..start + 16].try_into().unwrap()) as usize;
    for size_bytes in [1, 2] {
        let sizes = plain[start + 16..].chunks(4).take(count).flat_map(|size| &size[4 - size_bytes..]);
        let mut compact = plain.clone();
        compact[start..start + 12].copy_from_slice(&[*b"stz2", [0; 4], [0, 0, 0, 8 * size_bytes as u8]].concat());
        compact.splice(start + 16..start + 16 + count * size_bytes, sizes.copied());
        assert_eq!(probe_bytes(&compact).unwrap(), probe_bytes(&plain).unwrap());
    }
}

#[test]
fn parts_of_an_hls_stream_have_a_type_but_no_playback() {
    let directory = tempfile::tempdir().unwrap();
    for options in ["-hls_segment_type fmp4 a.m3u8", "-vn c.m4a"] {
        run_program(
            "ffmpeg",
            directory.path(),
            &format!("-f lavfi -i testsrc2=d=1:s=64x36 -f lavfi -i sine=d=1 {options}"),
        );
    }
    let probe_file = |name| probe_bytes(&std::fs::read(directory.path().join(name)).unwrap()).unwrap();
    for (name, media_type) in
        [("a.m3u8", MediaType::HlsPlaylist), ("init.mp4", MediaType::Mp4), ("a0.m4s", MediaType::Mp4Segment)]
    {
        assert_eq!(probe_file(name), Media { has_no_samples: name == "init.mp4", ..media_type.into() }, "{name}");
    }
    assert_eq!(probe_file("c.m4a").media_type, MediaType::Mp4Audio);
}

#[test]
fn parts_that_players_ignore_refuse_no_file() {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), "-f lavfi -i testsrc2=d=2:s=64x36 -timecode 01:00:00:00 clip.mov");
    let bytes = std::fs::read(directory.path().join("clip.mov")).unwrap();
    let find_last = |kind: &[u8]| bytes.windows(4).rposition(|window| window == kind).unwrap();
    // The last track is the time code. It loses a table, and then its edit list gets too many entries.
    for (offset, replacement) in [(find_last(b"stco"), *b"free"), (find_last(b"elst") + 8, [0, 0, 0, 9])] {
        let changed = [&bytes[..offset], &replacement, &bytes[offset + 4..]].concat();
        assert_eq!(probe_bytes(&changed).unwrap().playback.unwrap().duration, Duration::from_secs(2));
    }
}
