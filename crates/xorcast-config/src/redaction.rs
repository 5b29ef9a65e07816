//! Error messages about text that can contain a key or a token.
//!
//! Any file can be given in place of any other, so this applies to the public configuration too.

/// Keys, tokens and PEM lines are longer than this.
const MIN_SECRET_BYTES: usize = 16;

/// Replaces each run of hexadecimal or base64 digits in `message` that can be part of a secret. Names in snake case stay.
pub fn redact_secrets(message: &str) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && !"+/-_".contains(character);
    let redact_word = |text: &str| {
        let word = text.trim_end_matches(is_separator);
        match word.len() < MIN_SECRET_BYTES || is_snake_case(word) {
            true => text.to_owned(),
            false => format!("[redacted]{}", &text[word.len()..]),
        }
    };
    message.split_inclusive(is_separator).map(redact_word).collect()
}

/// Names the position and the key of `error` in `text`. The library's own message would quote the line.
pub(crate) fn describe_toml_error(text: &str, error: &toml::de::Error) -> String {
    let cause = redact_secrets(error.message());
    let Some(prefix) = error.span().and_then(|span| text.get(..span.start)) else { return cause };
    let line_start = prefix.rfind('\n').map_or(0, |index| index + 1);
    let (line, column) = (prefix.matches('\n').count() + 1, prefix[line_start..].chars().count() + 1);
    let key = prefix[line_start..].split_once('=').map(|(key, _)| key.trim()).filter(|key| is_snake_case(key));
    format!("line {line}, column {column}{}: {cause}", key.map(|key| format!(", key `{key}`")).unwrap_or_default())
}

fn is_snake_case(word: &str) -> bool {
    word.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')
}
