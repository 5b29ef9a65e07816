//! Keeps text from becoming a formula when a spreadsheet opens a CSV file (journal/csv-formulas.md).

use std::borrow::Cow;

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Prefixes an apostrophe if a spreadsheet would evaluate `text`. A field of type `String` reads back as `text`.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if needs_apostrophe(text) { format!("'{text}").into() } else { text.into() }
}

/// The inverse of [`escape_text`].
pub fn unescape_text(text: &str) -> &str {
    text.strip_prefix('\'').filter(|rest| needs_apostrophe(rest)).unwrap_or(text)
}

/// Text that looks escaped needs an apostrophe too, so that escaping is reversible.
fn needs_apostrophe(text: &str) -> bool {
    text.trim_start_matches('\'').trim_start().starts_with(FORMULA_PREFIXES)
}

/// Returns whether a spreadsheet would compute something from `text`. It is for files that must hold text verbatim.
/// A signed number or name, such as `-7` or `-dQw4_9W`, has no operation or function call.
pub fn is_formula(text: &str) -> bool {
    let text = text.trim();
    let is_name = |rest: &str| {
        rest.contains(char::is_alphabetic) && rest.chars().all(|c| c.is_alphanumeric() || "_-./ ".contains(c))
    };
    text.starts_with(FORMULA_PREFIXES)
        && text.parse::<f64>().is_err()
        && !text.strip_prefix(['+', '-', '@']).is_some_and(is_name)
}
