//! A file's type follows its leading bytes.

use xorcast_proto::MediaType;

use super::*;

fn identify_bytes(bytes: &[u8], named_type: MediaType) -> MediaType {
    xorcast_media::identify_media(&mut Cursor::new(bytes), Some(named_type)).unwrap()
}

#[test]
fn random_bytes_and_text_are_opaque_whatever_their_name() {
    let mut bytes = [0; 1500];
    for seed in 0..20_000 {
        fastrand::Rng::with_seed(seed).fill(&mut bytes);
        assert_eq!(identify_bytes(&bytes, MediaType::Mp4), MediaType::Opaque);
    }
    for text in ["1", "The free kick", "<!doctype html>", "ID3", "G"] {
        assert_eq!(identify_bytes(text.as_bytes(), MediaType::Mp4), MediaType::Opaque, "{text}");
    }
}

#[test]
fn signature_overrides_the_name() {
    let cases: [(&[u8], _); 8] = [
        (b"\xff\xd8\xff\xe0\0\x10JFIF", MediaType::Jpeg),
        (b"\x89PNG\r\n\x1a\n", MediaType::Png),
        (b"RIFF\0\0\0\0WEBPVP8 ", MediaType::WebP),
        (b"\0\0\0\x10ftypavif\0\0\0\0", MediaType::Avif),
        (b"\x1a\x45\xdf\xa3\x9f\x42\x82\x84webm", MediaType::WebM),
        ("\u{feff}#EXTM3U\r\n".as_bytes(), MediaType::HlsPlaylist),
        (b"WEBVTT\n", MediaType::WebVtt),
        (&[0x47; 752], MediaType::MpegTs),
    ];
    cases.into_iter().for_each(|(bytes, expected)| assert_eq!(identify_bytes(bytes, MediaType::Mp4), expected));
    assert_eq!(identify_bytes(b"\xff\xf1\x50\x80", MediaType::Aac), MediaType::Aac);
}

#[test]
fn content_class_of_a_later_release_is_unspecified() {
    use serde::de::{Deserialize, IntoDeserializer, value};

    let class = xorcast_media::ContentClass::deserialize(IntoDeserializer::<value::Error>::into_deserializer("later"));
    assert_eq!(class, Ok(xorcast_media::ContentClass::Unspecified));
}
