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
fn run_program(program: &str, directory: &Path, options: &str) -> String {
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
    let parse_line = |line: &str| {
        let fields: Vec<f64> = line.split(',').take(3).map(|field| field.parse().unwrap()).collect();
        (Duration::from_secs_f64(fields[0].max(0.0)), fields[2] as u64..(fields[2] + fields[1]) as u64)
    };
    text.lines().filter(|line| !line.is_empty()).map(parse_line).collect()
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

        let url = start_server(bytes, list_ranges_before(&manifest, SEGMENT_END_TIMES[0]));
        let play_time_s = SEGMENT_END_TIMES[0].as_secs_f64() / 2.0;
        let options = format!("-rw_timeout 5000000 -threads 1 -i {url}{name} -t {play_time_s} -f framecrc -");
        let frames = run_program("ffmpeg", directory, &options);
        assert!(
            frames.lines().filter(|line| line.starts_with("0,")).count() as f64 >= 25.0 * play_time_s - 3.0,
            "{name}"
        );
    }
}

#[test]
fn parts_of_an_hls_stream_have_a_type_but_no_playback() {
    let directory = tempfile::tempdir().unwrap();
    for options in ["-hls_segment_type fmp4 a.m3u8", "b.m3u8", "-vn c.m4a"] {
        run_program(
            "ffmpeg",
            directory.path(),
            &format!("-f lavfi -i testsrc2=d=1:s=64x36 -f lavfi -i sine=d=1 {options}"),
        );
    }
    let probe_file = |name| probe_bytes(&std::fs::read(directory.path().join(name)).unwrap()).unwrap();
    for (name, media_type) in [
        ("a.m3u8", MediaType::HlsPlaylist),
        ("init.mp4", MediaType::Mp4),
        ("a0.m4s", MediaType::Mp4Segment),
        ("b0.ts", MediaType::MpegTs),
    ] {
        assert_eq!(probe_file(name), Media::from(media_type), "{name}");
    }
    assert_eq!(probe_file("c.m4a").media_type, MediaType::Mp4Audio);
}
