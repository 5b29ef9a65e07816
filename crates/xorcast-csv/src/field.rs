//! Conversion of one field's text to a value.

/// A type that [`Row::parse_field`](crate::Row::parse_field) can return.
pub trait Field: Sized {
    /// Completes the message "expected ...".
    const EXPECTED: &'static str;
    /// Whether the text can have a decimal mark.
    const IS_DECIMAL: bool = false;

    /// `allows_decimal_comma` is true in files whose separator is a semicolon. Elsewhere `1,500` is ambiguous.
    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self>;
}

impl Field for String {
    const EXPECTED: &'static str = "non-empty text";

    fn parse_text(text: &str, _: bool) -> Option<Self> {
        (!text.is_empty()).then(|| crate::formula::unescape_text(text).to_owned())
    }
}

impl Field for bool {
    const EXPECTED: &'static str = "true or false";

    fn parse_text(text: &str, _: bool) -> Option<Self> {
        match text.to_ascii_lowercase().as_str() {
            "true" | "yes" | "1" => Some(true),
            "false" | "no" | "0" => Some(false),
            _ => None,
        }
    }
}

/// Accepts a percentage: `7.39%` is 0.0739.
impl Field for f64 {
    const EXPECTED: &'static str = "a finite number without digit grouping";
    const IS_DECIMAL: bool = true;

    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self> {
        if let Some(percentage) = text.strip_suffix('%') {
            return Self::parse_text(&format!("{}e-2", percentage.trim_end()), allows_decimal_comma);
        }
        let value: Self = if allows_decimal_comma { text.replace(',', ".").parse() } else { text.parse() }.ok()?;
        value.is_finite().then_some(value)
    }
}

/// Accepts the suffix `.0`, which data frame libraries add in columns that have empty fields.
/// Accepts digit grouping from a million up, where it cannot be a decimal mark.
/// Rejects exponents: a spreadsheet that writes `1.23E+11` has dropped digits.
impl Field for u64 {
    const EXPECTED: &'static str = "a non-negative integer in plain digits";

    fn parse_text(text: &str, _: bool) -> Option<Self> {
        if let Ok(value) = text.parse() {
            return Some(value);
        }
        for separator in [',', '.', ' ', '\u{a0}', '\u{202f}'] {
            let groups = text.split(separator).skip(1);
            if groups.clone().count() >= 2 && groups.map(str::len).all(|length| length == 3) {
                return text.replace(separator, "").parse().ok();
            }
        }
        text.strip_suffix(".0")?.parse().ok()
    }
}

impl Field for u32 {
    const EXPECTED: &'static str = "an integer from 0 to 4294967295";

    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self> {
        u64::parse_text(text, allows_decimal_comma)?.try_into().ok()
    }
}

impl<T: Field> Field for Option<T> {
    const EXPECTED: &'static str = T::EXPECTED;
    const IS_DECIMAL: bool = T::IS_DECIMAL;

    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self> {
        if text.is_empty() { Some(None) } else { T::parse_text(text, allows_decimal_comma).map(Some) }
    }
}
