//! Conversion of one field's text to a value.

const GROUP_SEPARATORS: [char; 5] = [',', '.', ' ', '\u{a0}', '\u{202f}'];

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

/// Accepts a percentage: `7.39%` is 0.0739. Accepts digit grouping that cannot be a decimal mark.
impl Field for f64 {
    const EXPECTED: &'static str = "a finite number without digit grouping";
    const IS_DECIMAL: bool = true;

    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self> {
        if let Some(percentage) = text.strip_suffix('%') {
            // Dividing by 100 would round twice.
            let percentage =
                Self::parse_text(percentage.trim_end(), allows_decimal_comma).filter(|_| !percentage.ends_with('%'))?;
            return format!("{percentage}e-2").parse().ok();
        }
        let value = if allows_decimal_comma { text.replace(',', ".").parse() } else { text.parse() };
        let value: Self = value.ok().or_else(|| remove_grouping(text)?.parse().ok())?;
        value.is_finite().then_some(value)
    }
}

/// Converts `1,240.5`, `1.240,5` or `1 240,5` to `1240.5`. Returns `None` for `1,240`, which is ambiguous.
fn remove_grouping(text: &str) -> Option<String> {
    let separator = text.chars().find(|character| GROUP_SEPARATORS.contains(character))?;
    let decimal_mark = |character: char| character != separator && matches!(character, '.' | ',');
    let (integer, fraction) = text.split_once(decimal_mark).map_or((text, None), |(head, tail)| (head, Some(tail)));
    let groups: Vec<_> = integer.split(separator).collect();
    let is_ambiguous = groups.len() == 2 && fraction.is_none() && !separator.is_whitespace();
    let is_grouped = groups[1..].iter().all(|group| group.len() == 3) && !is_ambiguous;
    is_grouped.then(|| groups.concat() + &fraction.map(|digits| format!(".{digits}")).unwrap_or_default())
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
        for separator in GROUP_SEPARATORS {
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
