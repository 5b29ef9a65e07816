//! The tracks that a player selects from a video, and the colors in which it shows them.

use std::io;

use serde::Deserialize;

use super::ffmpeg::Input;

const PROBED_ENTRIES: &str = "stream=index,codec_type,height,channels,color_space,color_primaries,color_transfer\
    :stream_disposition=default,attached_pic,timed_thumbnails";
/// Players assume BT.709 for a video without color tags from this height, and BT.601 below it.
const MIN_HD_HEIGHT_PIXELS: u32 = 720;
/// The luminance of an HDR video that becomes a poster's white, from ITU-R BT.2408.
const REFERENCE_WHITE_NITS: u32 = 203;

#[derive(Deserialize)]
struct Probe {
    streams: Vec<Stream>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Stream {
    index: usize,
    codec_type: String,
    height: u32,
    channels: u32,
    color_space: String,
    color_primaries: String,
    color_transfer: String,
    disposition: Disposition,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Disposition {
    default: u8,
    attached_pic: u8,
    timed_thumbnails: u8,
}

pub(super) struct Tracks {
    video: Stream,
    audio: Option<Stream>,
}

impl Tracks {
    pub(super) async fn select(input: &Input<'_>) -> io::Result<Self> {
        let Probe { streams } = serde_json::from_slice(&input.run_ffprobe(PROBED_ENTRIES).await?)?;
        let (videos, others) = streams.into_iter().partition::<Vec<_>, _>(|stream| stream.codec_type == "video");
        let is_moving = |stream: &Stream| stream.disposition.attached_pic + stream.disposition.timed_thumbnails == 0;
        // `min_by_key` returns the first of equal tracks.
        let is_disabled = |stream: &Stream| stream.disposition.default == 0;
        let video = videos.into_iter().filter(is_moving).min_by_key(is_disabled);
        // An MPEG-TS file can declare an audio track that has no packets.
        let audio = others.into_iter().filter(|stream| stream.channels > 0).min_by_key(is_disabled);
        Ok(Self { video: video.ok_or_else(|| io::Error::other("ffprobe finds no video track"))?, audio })
    }

    pub(super) fn format_video_map(&self) -> String {
        format!("-map 0:{}", self.video.index)
    }

    pub(super) fn format_audio_map(&self) -> String {
        self.audio.as_ref().map_or("-an".to_owned(), |audio| format!("-map 0:{}", audio.index))
    }

    /// Returns filters that scale with `scale_options`, and convert to a JPEG's colors: sRGB with BT.601's matrix.
    pub(super) fn format_poster_filters(&self, scale_options: &str) -> String {
        let Colors { matrix, primaries, transfer } = self.get_colors();
        let is_hdr = matches!(transfer, "smpte2084" | "arib-std-b67");
        let has_wide_gamut = matches!(primaries, "bt2020" | "smpte431" | "smpte432");
        // Only these conversions need zscale, which some builds of ffmpeg lack.
        let srgb_filters = if is_hdr {
            format!(
                "zscale=pin={primaries}:tin={transfer}:p=bt709:t=linear:npl={REFERENCE_WHITE_NITS},format=gbrpf32le,\
                 tonemap=mobius:desat=0,zscale=t=iec61966-2-1,format=gbrp,"
            )
        } else if has_wide_gamut {
            format!("zscale=pin={primaries}:tin=iec61966-2-1:p=bt709:t=iec61966-2-1,format=gbrp,")
        } else {
            String::new()
        };
        format!(
            "scale={scale_options}:in_color_matrix={}:out_range=pc,format=gbrp16le,setparams=colorspace=gbr,\
             {srgb_filters}scale=out_color_matrix=bt601:out_range=pc,format=yuvj420p",
            get_scaler_matrix(matrix)
        )
    }

    /// Returns filters that scale with `scale_options`, and state the colors, because a smaller picture can make a player
    /// assume others.
    pub(super) fn format_low_rendition_filters(&self, scale_options: &str) -> String {
        let Colors { matrix, primaries, transfer } = self.get_colors();
        let scaler_matrix = get_scaler_matrix(matrix);
        format!(
            "scale={scale_options}:in_color_matrix={scaler_matrix}:out_color_matrix={scaler_matrix}:out_range=tv,\
             format=yuv420p,setparams=range=tv:colorspace={matrix}:color_primaries={primaries}:color_trc={transfer}"
        )
    }

    fn get_colors(&self) -> Colors<'_> {
        let Stream { color_space, color_primaries, color_transfer, height, .. } = &self.video;
        let matrix = match color_space.as_str() {
            matrix @ ("bt709" | "bt470bg" | "smpte170m" | "smpte240m" | "fcc" | "bt2020nc") => matrix,
            // An RGB video has no matrix, and the primaries of BT.709.
            "gbr" => "bt709",
            _ if *height >= MIN_HD_HEIGHT_PIXELS => "bt709",
            _ => "smpte170m",
        };
        let (default_primaries, default_transfer) = match matrix {
            "bt709" => ("bt709", "bt709"),
            "bt2020nc" => ("bt2020", "bt709"),
            _ => ("smpte170m", "smpte170m"),
        };
        let is_stated = |name: &&str| !matches!(*name, "" | "unknown" | "reserved");
        Colors {
            matrix,
            primaries: Some(color_primaries.as_str()).filter(is_stated).unwrap_or(default_primaries),
            transfer: Some(color_transfer.as_str()).filter(is_stated).unwrap_or(default_transfer),
        }
    }
}

/// Each field has ffmpeg's name of a standard.
struct Colors<'a> {
    matrix: &'a str,
    primaries: &'a str,
    transfer: &'a str,
}

/// The filter `scale` has its own names for two matrices.
fn get_scaler_matrix(matrix: &str) -> &str {
    match matrix {
        "bt2020nc" => "bt2020",
        "bt470bg" => "bt601",
        matrix => matrix,
    }
}
