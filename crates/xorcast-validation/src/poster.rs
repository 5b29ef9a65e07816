//! Checks that a poster is a whole image that a phone can show.

use std::io::Cursor;

use image::error::{DecodingError, ImageFormatHint};
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, ImageResult};
use xorcast_api::Poster;
use xorcast_proto::MediaType;

use crate::panic_boundary::contain_panic;

/// Limit on a poster's longer side, because a phone needs 4 bytes per pixel to show it.
pub const MAX_POSTER_SIDE_PIXELS: u32 = 1920;

#[derive(Debug, thiserror::Error)]
pub enum PosterError {
    #[error("the poster is no whole JPEG, PNG, WebP or GIF image of at most {MAX_POSTER_SIDE_PIXELS} pixels: {0}")]
    Image(#[from] ImageError),
    #[error("the poster is {actual}, but its media_type is {stated}")]
    OtherType { actual: MediaType, stated: MediaType },
}

pub struct DecodedPoster {
    pub media_type: MediaType,
    /// In the orientation in which it is shown.
    pub image: DynamicImage,
    pub icc_profile: Option<Vec<u8>>,
}

/// Checks a poster that is stored as it is.
pub fn check_poster(poster: &Poster) -> Result<(), PosterError> {
    match decode_poster(&poster.data, Some(MAX_POSTER_SIDE_PIXELS))?.media_type {
        actual if actual == poster.media_type => Ok(()),
        actual => Err(PosterError::OtherType { actual, stated: poster.media_type }),
    }
}

/// Fails for a truncated image, and before it decodes one that exceeds `max_side_pixels`.
pub fn decode_poster(data: &[u8], max_side_pixels: Option<u32>) -> ImageResult<DecodedPoster> {
    contain_panic(|| decode_image(data, max_side_pixels)).unwrap_or_else(|| {
        Err(ImageError::Decoding(DecodingError::new(ImageFormatHint::Unknown, "the file has made the decoder panic")))
    })
}

fn decode_image(data: &[u8], max_side_pixels: Option<u32>) -> ImageResult<DecodedPoster> {
    let (mut reader, mut limits) =
        (ImageReader::new(Cursor::new(data)).with_guessed_format()?, image::Limits::default());
    let media_type = match reader.format() {
        Some(ImageFormat::Png) => MediaType::Png,
        Some(ImageFormat::WebP) => MediaType::WebP,
        Some(ImageFormat::Gif) => MediaType::Gif,
        // No other format decodes.
        _ => MediaType::Jpeg,
    };
    (limits.max_image_width, limits.max_image_height) = (max_side_pixels, max_side_pixels);
    reader.limits(limits.clone());
    let mut decoder = reader.into_decoder()?;
    limits.reserve(decoder.total_bytes())?;
    // A browser ignores a profile that it cannot read.
    let (orientation, icc_profile) = (decoder.orientation()?, decoder.icc_profile().unwrap_or_default());
    let mut image = DynamicImage::from_decoder(decoder)?;
    if media_type == MediaType::Jpeg && !has_end_marker(data) {
        return Err(ImageError::Decoding(DecodingError::new(ImageFormat::Jpeg.into(), "the file is truncated")));
    }
    image.apply_orientation(orientation);
    Ok(DecodedPoster { media_type, image, icc_profile })
}

/// The JPEG decoder fills a truncated image with gray. The headers are skipped, because a thumbnail has a marker too.
fn has_end_marker(jpeg: &[u8]) -> bool {
    const START_OF_SCAN: u8 = 0xda;
    let mut rest = &jpeg[2..];
    while let &[0xff, marker, high, low, ..] = rest
        && marker != START_OF_SCAN
    {
        let header_bytes = if marker == 0xff { 1 } else { 2 + usize::from(u16::from_be_bytes([high, low])) };
        rest = rest.get(header_bytes..).unwrap_or_default();
    }
    rest.windows(2).any(|marker| marker == [0xff, 0xd9])
}
