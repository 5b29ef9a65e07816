//! Prepares an image for a feed. Every replica and every phone stores it, so a large one is scaled down.

use std::fs::File;
use std::io::{BufReader, Cursor};
use std::path::Path;

use image::codecs::jpeg::JpegEncoder;
use image::error::DecodingError;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, ImageResult, Pixel, Rgba, RgbaImage};
use xorcast_api::Poster;
use xorcast_proto::{MAX_POSTER_BYTES, MediaType};

/// The longer side of a scaled poster, in pixels: about the width of a phone's feed.
const SCALED_SIDE_PIXELS: u32 = 640;
/// An image with a longer side is scaled whatever its file size, because a phone needs 4 bytes per pixel to show it.
const MAX_SIDE_PIXELS: u32 = 1920;
/// A scaled poster shrinks further until it has at most this size, at which 1,000 fit in the catalog.
const MAX_SCALED_BYTES: usize = 40_000;
const JPEG_QUALITY: u8 = 70;

/// Returns the file unchanged if it is within [`MAX_POSTER_BYTES`] and [`MAX_SIDE_PIXELS`], and otherwise scaled.
pub(crate) fn load_poster(path: &Path) -> ImageResult<Poster> {
    let reader = ImageReader::new(BufReader::new(File::open(path)?)).with_guessed_format()?;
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
    let (mut image, data) = (DynamicImage::from_decoder(decoder)?, std::fs::read(path)?);
    if media_type == MediaType::Jpeg && !has_end_marker(&data) {
        return Err(ImageError::Decoding(DecodingError::new(ImageFormat::Jpeg.into(), "the file is truncated")));
    }
    let side_pixels = image.width().max(image.height());
    if data.len() <= MAX_POSTER_BYTES && side_pixels <= MAX_SIDE_PIXELS {
        return Ok(Poster { media_type, data: data.into() });
    }
    image.apply_orientation(orientation);
    scale_poster(&image, side_pixels.min(SCALED_SIDE_PIXELS))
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

/// Keeps transparency if a PNG file of `side_pixels` is small enough, and otherwise returns a JPEG file.
fn scale_poster(image: &DynamicImage, mut side_pixels: u32) -> ImageResult<Poster> {
    let mut pixels = image.thumbnail(side_pixels, side_pixels).into_rgba8();
    if pixels.pixels().any(|pixel| pixel[3] < u8::MAX) {
        let mut data = Vec::new();
        pixels.write_to(&mut Cursor::new(&mut data), ImageFormat::Png)?;
        if data.len() <= MAX_SCALED_BYTES {
            return Ok(Poster { media_type: MediaType::Png, data: data.into() });
        }
        pixels = add_background(&pixels);
    }
    let image = DynamicImage::from(pixels);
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

/// Puts dark content on white, and light content on black.
fn add_background(image: &RgbaImage) -> RgbaImage {
    let brightness: i64 = image.pixels().map(|pixel| (i64::from(pixel.to_luma()[0]) - 128) * i64::from(pixel[3])).sum();
    let level = if brightness < 0 { u8::MAX } else { 0 };
    let mut result = RgbaImage::from_pixel(image.width(), image.height(), Rgba([level, level, level, u8::MAX]));
    image::imageops::overlay(&mut result, image, 0, 0);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_image(image: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
        let mut data = Vec::new();
        image.into().write_to(&mut Cursor::new(&mut data), format).unwrap();
        data
    }

    fn convert_poster(data: &[u8]) -> ImageResult<RgbaImage> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, data)?;
        Ok(image::load_from_memory(&load_poster(file.path())?.data)?.into_rgba8())
    }

    /// The left half is transparent, and the right half has `level` with a noisy alpha channel.
    fn create_logo(level: u8) -> RgbaImage {
        let mut random = fastrand::Rng::with_seed(1);
        RgbaImage::from_fn(600, 600, |x, _| Rgba([level, level, level, if x < 300 { 0 } else { random.u8(200..) }]))
    }

    #[test]
    fn transparent_content_stays_visible() {
        for level in [0, u8::MAX] {
            let poster = convert_poster(&encode_image(create_logo(level), ImageFormat::Png)).unwrap();
            let [left, right] = [10, poster.width() - 10].map(|x| poster.get_pixel(x, 10)[0]);
            assert!(left.abs_diff(right) > 150, "{level}: {left}, {right}");
        }
        let flat = RgbaImage::from_fn(2000, 100, |x, _| Rgba([0, 0, 0, if x < 1000 { 0 } else { u8::MAX }]));
        assert_eq!(convert_poster(&encode_image(flat, ImageFormat::Png)).unwrap().get_pixel(0, 0)[3], 0);
    }

    #[test]
    fn small_file_with_many_pixels_is_scaled() {
        let data = encode_image(image::GrayImage::new(4000, 1000), ImageFormat::Png);
        assert!(data.len() < MAX_POSTER_BYTES);
        assert_eq!(convert_poster(&data).unwrap().dimensions(), (640, 160));
    }

    #[test]
    fn truncated_image_is_refused_in_every_format() {
        let mut random = fastrand::Rng::with_seed(1);
        let image = image::RgbImage::from_fn(64, 64, |_, _| image::Rgb([random.u8(..); 3]));
        for format in [ImageFormat::Jpeg, ImageFormat::Png, ImageFormat::WebP, ImageFormat::Gif] {
            let data = encode_image(image.clone(), format);
            assert!(convert_poster(&[&data[..], b"trailer"].concat()).is_ok(), "{format:?}");
            assert!(convert_poster(&data[..data.len() * 2 / 3]).is_err(), "{format:?}");
        }
    }
}
