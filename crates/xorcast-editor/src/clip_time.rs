//! A clip's times as editors type them.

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
    times.find(|time| time.year() >= MIN_YEAR && text.contains(':'))
}

/// Like [`ClipTime`]'s parser, but with `time_zone` also takes a date and time without an offset.
/// A date alone, and a local time that a change of the clocks skips or repeats, are ambiguous.
pub fn parse_clip_time(text: &str, time_zone: Option<&TimeZone>) -> Result<ClipTime, String> {
    text.parse().or_else(|error: xorcast_api::InvalidTime| {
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
