//! Prepares an image for a feed. Every replica and every phone stores it, so a large one is scaled down.

use std::io::Cursor;
use std::path::Path;

use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, ImageFormat, ImageResult, Pixel, Rgba, RgbaImage};
use moxcms::{ColorProfile, DataColorSpace, Layout};
use xorcast_api::Poster;
use xorcast_proto::{MAX_POSTER_BYTES, MediaType};
use xorcast_validation::{DecodedPoster, MAX_POSTER_SIDE_PIXELS, decode_poster};

/// The longer side of a scaled poster, in pixels: about the width of a phone's feed.
const SCALED_SIDE_PIXELS: u32 = 640;
/// A scaled poster shrinks further until it has at most this size, at which 1,000 fit in the catalog.
pub(crate) const MAX_SCALED_BYTES: usize = 40_000;
const JPEG_QUALITY: u8 = 70;

/// Loads an image that an editor has chosen, even if it is a copy of a generated poster.
pub(crate) fn load_poster(path: &Path) -> ImageResult<Poster> {
    Ok(load_image(path, MAX_POSTER_BYTES)?.remove_generated_mark())
}

/// Loads a JPEG file that ffmpeg has written.
pub(crate) fn load_generated_poster(path: &Path) -> ImageResult<Poster> {
    Ok(load_image(path, MAX_POSTER_BYTES - Poster::GENERATED_MARK.len())?.add_generated_mark())
}

/// Returns the file unchanged if it is within `max_bytes` and [`MAX_POSTER_SIDE_PIXELS`], and otherwise scaled.
fn load_image(path: &Path, max_bytes: usize) -> ImageResult<Poster> {
    // Any other file, such as a video, is refused before it is read whole.
    image::ImageReader::new(std::io::BufReader::new(std::fs::File::open(path)?))
        .with_guessed_format()?
        .into_dimensions()?;
    let data = std::fs::read(path)?;
    let DecodedPoster { media_type, image, icc_profile } = decode_poster(&data, None)?;
    let side_pixels = image.width().max(image.height());
    if data.len() <= max_bytes && side_pixels <= MAX_POSTER_SIDE_PIXELS {
        return Ok(Poster { media_type, data: data.into() });
    }
    let side_pixels = side_pixels.min(SCALED_SIDE_PIXELS);
    let scaled = image.thumbnail(side_pixels, side_pixels);
    let converted = icc_profile.and_then(|profile| convert_to_srgb(&scaled, &profile));
    encode_poster(converted.unwrap_or_else(|| scaled.into_rgba8()), side_pixels)
}

/// A poster without a profile is sRGB, and a profile alone can exceed [`MAX_SCALED_BYTES`].
/// Returns `None` for an invalid profile, and for CMYK, which the decoder has converted already.
fn convert_to_srgb(image: &DynamicImage, icc_profile: &[u8]) -> Option<RgbaImage> {
    let profile = ColorProfile::new_from_slice(icc_profile).ok()?;
    let (layout, samples) = match profile.color_space {
        DataColorSpace::Rgb => (Layout::Rgba, image.to_rgba8().into_raw()),
        DataColorSpace::Gray if !image.color().has_color() => (Layout::GrayAlpha, image.to_luma_alpha8().into_raw()),
        _ => return None,
    };
    let transform = profile.create_transform_8bit(layout, &ColorProfile::new_srgb(), Layout::Rgba, Default::default());
    let mut converted = RgbaImage::new(image.width(), image.height());
    transform.ok()?.transform(&samples, &mut converted).ok().map(|()| converted)
}

/// Keeps transparency if a PNG file is small enough, and otherwise returns a JPEG file of at most `side_pixels`.
fn encode_poster(mut pixels: RgbaImage, mut side_pixels: u32) -> ImageResult<Poster> {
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
    fn scaled_poster_has_the_colors_of_its_profile() {
        use image::ImageEncoder;

        let (mut data, image) = (Vec::new(), image::RgbImage::from_pixel(2000, 100, image::Rgb([80, 160, 60])));
        let mut encoder = image::codecs::png::PngEncoder::new(&mut data);
        encoder.set_icc_profile(ColorProfile::new_display_p3().encode().unwrap()).unwrap();
        image.write_with_encoder(encoder).unwrap();
        let actual = convert_poster(&data).unwrap().get_pixel(10, 10).0;
        // The matrix from Display P3 to sRGB gives these values.
        assert!(actual.iter().zip([37, 162, 39]).all(|(level, expected)| level.abs_diff(expected) <= 4), "{actual:?}");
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
