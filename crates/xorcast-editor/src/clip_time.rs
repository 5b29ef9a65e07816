//! A clip's times as editors type them.

use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::Disambiguation;
pub use jiff::tz::TimeZone;
use xorcast_api::ClipTime;

/// What spreadsheets write, apart from ISO 8601. In `01/02/2030`, either number can be the month.
const DATE_FORMATS: [&str; 3] = ["%d.%m.%Y", "%Y/%m/%d", "%d %b %Y"];
/// `%Y` also reads a year of two digits, and the day in `01/02/03`.
const MIN_YEAR: i16 = 2000;

fn parse_local_time(text: &str) -> Option<jiff::civil::DateTime> {
    let formats = DATE_FORMATS.iter().flat_map(|date| ["%H:%M", "%H:%M:%S"].map(|time| format!("{date} {time}")));
    let mut times =
        text.parse().into_iter().chain(formats.flat_map(|format| jiff::civil::DateTime::strptime(format, text)));
    times.find(|time| time.year() >= MIN_YEAR && text.contains(':') && !text.contains('['))
}

/// Like [`ClipTime`]'s parser, but also takes a date and time without an offset: in the zone that follows it in
/// brackets, or else in `time_zone`.
/// A date alone, and a local time that a change of the clocks skips or repeats, are ambiguous.
pub fn parse_clip_time(text: &str, time_zone: Option<&TimeZone>) -> Result<ClipTime, String> {
    text.parse().or_else(|error: xorcast_api::InvalidTime| {
        // The parser of a local time would ignore the zone.
        if text.split_once('[').is_some_and(|(time, _)| time.contains(':')) {
            let time = DateTimeParser::new().disambiguation(Disambiguation::Reject).parse_zoned(text);
            let time = time.map_err(|cause| format!("{error}: {cause}"))?;
            return if time.year() >= MIN_YEAR { Ok(time.timestamp().into()) } else { Err(error.to_string()) };
        }
        let local_time = parse_local_time(text).ok_or_else(|| error.to_string())?;
        let time_zone = time_zone.ok_or_else(|| format!("{error}; or pass --time-zone"))?;
        let time = time_zone.to_ambiguous_timestamp(local_time).unambiguous();
        time.map(ClipTime::from).map_err(|_| format!("the clocks change at {text:?}; add its UTC offset"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zone_in_brackets_overrides_the_option() {
        let berlin = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        for (text, expected) in
            [("2030-05-31T18:00[-04:00]", "2030-05-31T22:00Z"), ("2030-05-31 18:00[UTC]", "2030-05-31T18:00Z")]
        {
            assert_eq!(parse_clip_time(text, Some(&berlin)), Ok(expected.parse().unwrap()));
        }
        for text in ["2030-05-31T18:00[Mars/Olympus]", "2030-05-31[UTC]", "0030-05-31T18:00[UTC]"] {
            assert!(parse_clip_time(text, Some(&berlin)).is_err(), "{text}");
        }
    }

    #[test]
    fn only_an_unambiguous_time_is_read() {
        let berlin = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let parse_time = |text, time_zone| parse_clip_time(text, time_zone).map(|time| time.to_string());
        for text in [
            "2030-05-31T18:00+02:00",
            "2030-05-31 16:00:00Z",
            "2030-05-31 18:00",
            "31.05.2030 18:00",
            "2030/05/31 18:00:00",
            "31 May 2030 18:00",
        ] {
            assert_eq!(parse_time(text, Some(&berlin)).unwrap(), "2030-05-31T16:00:00Z");
        }
        assert_eq!(parse_clip_time("None", None), Ok(ClipTime(None)));
        assert!(parse_time("2030-05-31 18:00", None).unwrap_err().contains("--time-zone"));
        for text in
            ["2030-05-31", "01/02/2030 18:00", "31.05.30 18:00", "47634.75", "2030-10-27 02:30", "2030-03-31 02:30"]
        {
            assert!(parse_time(text, Some(&berlin)).is_err(), "{text}");
        }
    }
}
