//! Any text of a header, a path or a body gives an error or a value. No credential is valid without its signature.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/xorcast-phone/src/urls.rs"]
mod urls;

use std::sync::LazyLock;

use xorcast_api::{ClipUpdate, Publication};
use xorcast_coding::{SigningKey, VerifyingKey};
use xorcast_net::{ProxySettings, Token};
use xorcast_origin_client::fill_objects::{Authorizations, FillAuthorization};
use xorcast_origin_client::protocol::{format_piece_list, parse_fill_grant, parse_piece_list};
use xorcast_proto::Timestamp;

static KEY: LazyLock<VerifyingKey> = LazyLock::new(|| SigningKey::from_secret_bytes([1; 32]).verifying_key());

libfuzzer_sys::fuzz_target!(|text: &str| {
    assert!(Token::from(text).verify(&KEY, Timestamp(0)).is_err());
    assert!(FillAuthorization::verify(text, [0; 32], &KEY).is_none());
    assert!(parse_fill_grant(text.as_bytes()).is_none_or(|grant| KEY.verify(&grant).is_err()));
    assert!(parse_piece_list(text).is_none_or(|pieces| format_piece_list(&pieces) == text));
    _ = (Token::from(text).read_unverified_claims(), ProxySettings::from_url(text));
    _ = (urls::VersionKey::parse_path(text), urls::parse_stream_id(text), urls::parse_request_serial(text));
    _ = urls::parse_report(text);
    _ = serde_json::from_str::<Authorizations>(text);
    _ = (serde_json::from_str::<Publication>(text), serde_json::from_str::<ClipUpdate>(text));
});
