//! Prepares an image for a feed. Every replica and every phone stores it, so a large one is scaled down.

use std::path::Path;

use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader, ImageResult};
use xorcast_api::Poster;
use xorcast_proto::{MAX_POSTER_BYTES, MediaType};

/// The longer side of a scaled poster, in pixels: about the width of a phone's feed.
const MAX_SIDE_PIXELS: u32 = 640;
/// A scaled poster shrinks further until it has at most this size, at which 1,000 fit in the catalog.
const MAX_SCALED_BYTES: usize = 40_000;
const JPEG_QUALITY: u8 = 70;

/// Returns the file unchanged if it is within [`MAX_POSTER_BYTES`], and otherwise a smaller JPEG.
pub(crate) fn load_poster(path: &Path) -> ImageResult<Poster> {
    let reader = ImageReader::new(std::io::BufReader::new(std::fs::File::open(path)?)).with_guessed_format()?;
    let media_type = match reader.format() {
        Some(ImageFormat::Png) => MediaType::Png,
        Some(ImageFormat::WebP) => MediaType::WebP,
        Some(ImageFormat::Gif) => MediaType::Gif,
        // No other format decodes.
        _ => MediaType::Jpeg,
    };
    let mut decoder = reader.into_decoder()?;
    image::Limits::default().reserve(decoder.total_bytes())?;
    let orientation = decoder.orientation()?;
    let mut image = DynamicImage::from_decoder(decoder)?;
    if path.metadata()?.len() <= MAX_POSTER_BYTES as u64 {
        return Ok(Poster { media_type, data: std::fs::read(path)?.into() });
    }
    image.apply_orientation(orientation);
    let mut side_pixels = MAX_SIDE_PIXELS.min(image.width().max(image.height()));
    loop {
        let mut data = Vec::new();
        let scaled = image.thumbnail(side_pixels, side_pixels).into_rgb8();
        JpegEncoder::new_with_quality(&mut data, JPEG_QUALITY).encode_image(&scaled)?;
        if data.len() <= MAX_SCALED_BYTES {
            return Ok(Poster { media_type: MediaType::Jpeg, data: data.into() });
        }
        side_pixels = side_pixels * 3 / 4;
    }
}
