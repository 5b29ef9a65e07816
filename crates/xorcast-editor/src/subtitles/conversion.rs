//! Converts SubRip to WebVTT. A player silently drops whatever it cannot parse, so every timing line is parsed here.

use std::fmt;

const ARROW: &str = "-->";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct CueTime {
    milliseconds: u64,
}

impl CueTime {
    /// Takes `[H:]M:S[,FRACTION]`, with any number of digits, and a period for the comma.
    fn parse(text: &str) -> Option<Self> {
        let parse_digits = |digits: &str| digits.parse::<u32>().ok().filter(|_| is_number(digits)).map(u64::from);
        let (clock, fraction) = text.split_once([',', '.']).unwrap_or((text, "0"));
        let (hours, minutes, seconds) = match clock.split(':').map(parse_digits).collect::<Option<Vec<_>>>()?[..] {
            [hours, minutes, seconds] => (hours, minutes, seconds),
            // Without a fraction, it is a score.
            [minutes, seconds] if clock != text => (0, minutes, seconds),
            _ => return None,
        };
        if minutes >= 60 || seconds >= 60 || !is_number(fraction) {
            return None;
        }
        let fraction_ms = parse_digits(&format!("{fraction:0<3.3}"))?;
        Some(Self { milliseconds: ((hours * 60 + minutes) * 60 + seconds) * 1000 + fraction_ms })
    }
}

impl fmt::Display for CueTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.milliseconds / 1000;
        let (hours, minutes) = (seconds / 3600, seconds / 60 % 60);
        write!(formatter, "{hours:02}:{minutes:02}:{:02}.{:03}", seconds % 60, self.milliseconds % 1000)
    }
}

struct Timing<'a> {
    start: CueTime,
    end: CueTime,
    /// The rest of the line.
    settings: &'a str,
    /// WebVTT's parser reads the line as it is.
    is_webvtt: bool,
}

impl<'a> Timing<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let (start_text, rest) = line.split_once(ARROW)?;
        let (start_text, rest) = (start_text.trim_ascii(), rest.trim_ascii_start());
        let (end_text, settings) = rest.split_at(rest.find([' ', '\t']).unwrap_or(rest.len()));
        let (start, end) = (CueTime::parse(start_text)?, CueTime::parse(end_text)?);
        let is_webvtt = [(start, start_text), (end, end_text)]
            .iter()
            .all(|(time, text)| [(*text).to_owned(), format!("00:{text}")].contains(&time.to_string()));
        Some(Self { start, end, settings, is_webvtt })
    }

    /// `index` is that of `line`.
    fn require(index: usize, line: &'a str) -> Result<Self, String> {
        let make_error = |expected| format!("line {} is {line:.100?}; expected {expected}", index + 1);
        match Self::parse(line) {
            None => Err(make_error("the times of a cue, such as 00:00:01.000 --> 00:00:02.500")),
            Some(timing) if timing.end < timing.start => Err(make_error("a cue that ends after its start")),
            Some(timing) => Ok(timing),
        }
    }

    fn format_times(&self) -> String {
        format!("{} {ARROW} {}", self.start, self.end)
    }
}

/// Fails if `text` is neither format, or has a cue whose times cannot be read.
pub(super) fn convert_to_webvtt(text: &str) -> Result<String, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let is_leading_space = |character: char| character == '\u{feff}' || character.is_whitespace();
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}'));
    let lines = Vec::from_iter(lines.enumerate().skip_while(|(_, line)| line.chars().all(is_leading_space)));
    let header = lines.first().map_or("", |(_, line)| line.trim_start_matches(is_leading_space));
    if header.split([' ', '\t']).next() == Some("WEBVTT") {
        return repair_webvtt(header, &lines[1..]);
    }
    if !lines.iter().take(2).any(|(_, line)| line.contains(ARROW) && starts_with_digit(line)) {
        return Err("expected WebVTT or SubRip".to_owned());
    }
    convert_subrip(&lines)
}

/// Changes only what a player would drop: times in SubRip's syntax, and text after a `<` that starts no tag.
fn repair_webvtt(header: &str, lines: &[(usize, &str)]) -> Result<String, String> {
    let mut output = format!("{header}\n");
    for &(index, line) in lines {
        output += &match line.contains(ARROW).then(|| Timing::require(index, line)).transpose()? {
            Some(timing) if !timing.is_webvtt => timing.format_times() + timing.settings,
            Some(_) => line.to_owned(),
            None => line.replace("< ", "&lt; "),
        };
        output.push('\n');
    }
    Ok(output)
}

/// A cue's text lasts until the next cue, also across blank lines, which would end it in WebVTT.
fn convert_subrip(lines: &[(usize, &str)]) -> Result<String, String> {
    let get_line = |position: usize| lines.get(position).map_or("", |(_, line)| line.trim());
    let follows_blank_line = |position: usize| position == 0 || get_line(position - 1).is_empty();
    let is_cue_number = |position: usize| {
        let next_line = get_line(position + 1);
        is_number(get_line(position))
            && (Timing::parse(next_line).is_some() || follows_blank_line(position) && next_line.contains(':'))
    };
    let mut output = "WEBVTT\n".to_owned();
    for (position, &(index, _)) in lines.iter().enumerate() {
        let line = get_line(position);
        let has_number = position > 0 && is_cue_number(position - 1);
        let resembles_timing = follows_blank_line(position) && starts_with_digit(line) && line.contains("->");
        if has_number || resembles_timing || Timing::parse(line).is_some() {
            let number = if has_number { format!("{}\n", get_line(position - 1)) } else { String::new() };
            // SubRip's players take these tags from ASS.
            let is_at_top = ["{\\an7}", "{\\an8}", "{\\an9}"].iter().any(|tag| get_line(position + 1).contains(tag));
            let settings = if is_at_top { " line:0" } else { "" };
            output += &format!("\n{number}{}{settings}\n", Timing::require(index, line)?.format_times());
        } else if !is_cue_number(position) {
            let text = convert_markup(line);
            if position == 0 {
                Timing::require(index, line)?;
            } else if !text.trim().is_empty() {
                output += &format!("{text}\n");
            }
        }
    }
    Ok(output)
}

/// Keeps bold, italic and underline, removes SubRip's other tags, and escapes the text.
fn convert_markup(mut line: &str) -> String {
    let mut output = String::new();
    while let Some(character) = line.chars().next() {
        if let Some((tag, rest)) = split_tag(line) {
            output += &tag;
            line = rest;
            continue;
        }
        line = &line[character.len_utf8()..];
        let is_entity =
            || line.trim_start_matches(|next: char| next.is_ascii_alphanumeric() || next == '#').starts_with(';');
        match character {
            '<' => output += "&lt;",
            '>' => output += "&gt;",
            '&' if !is_entity() => output += "&amp;",
            _ => output.push(character),
        }
    }
    output
}

/// Returns WebVTT's form of the tag that `text` starts with, and the text after it.
fn split_tag(text: &str) -> Option<(String, &str)> {
    let is_braced = text.starts_with('{');
    let (content, rest) = text.strip_prefix(['<', '{'])?.split_once(if is_braced { '}' } else { '>' })?;
    let content = content.to_ascii_lowercase();
    let name = content.strip_prefix('/').unwrap_or(&content);
    match name {
        "b" | "i" | "u" => Some((format!("<{content}>"), rest)),
        _ if is_braced => name.starts_with('\\').then_some((String::new(), rest)),
        "br" | "br/" | "br /" => Some((" ".to_owned(), rest)),
        _ => matches!(name.split(' ').next(), Some("font" | "s")).then_some((String::new(), rest)),
    }
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn starts_with_digit(line: &str) -> bool {
    line.trim_start().starts_with(|first: char| first.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMES: &str = "00:00:01.000 --> 00:00:02.500";

    fn convert_first_cue(cue: &str) -> String {
        let output = convert_to_webvtt(&format!("1\n{cue}2\n00:00:03,000 --> 00:00:04,000\nKickoff\n")).unwrap();
        let first_cue = output.strip_suffix("\n\n2\n00:00:03.000 --> 00:00:04.000\nKickoff\n").expect(&output);
        assert_eq!(convert_to_webvtt(&output).unwrap(), output);
        first_cue.strip_prefix("WEBVTT\n\n1\n").unwrap().to_owned()
    }

    #[test]
    fn text_of_a_cue_stays_whole() {
        for (text, expected) in [
            ("In < 3 s, he scores\n\n", "In &lt; 3 s, he scores"),
            ("7 --> 12\n1:0 --> 2:0\n\n", "7 --&gt; 12\n1:0 --&gt; 2:0"),
            ("Goal\n \n", "Goal"),
            ("Goal\n", "Goal"),
            ("\nGoal\n\nby 7\n\n\n\u{feff}", "Goal\nby 7"),
            ("12\n\n", "12"),
            (
                "<font color=\"red\">\n<I>A</I> {b}&{/b} R&copy &amp; <Bob></font>\n\n",
                "<i>A</i> <b>&amp;</b> R&amp;copy &amp; &lt;Bob&gt;",
            ),
        ] {
            assert_eq!(convert_first_cue(&format!("{TIMES}\n{text}")), format!("{TIMES}\n{expected}"));
        }
        assert_eq!(convert_first_cue(&format!("{TIMES}\n{{\\an8}}Goal\n\n")), format!("{TIMES} line:0\nGoal"));
    }

    #[test]
    fn irregular_times_are_read() {
        for times in ["00:00:01,00 --> 00:00:02,50", "0:0:1-->0:0:2,5 X1:10 X2:20", "00:01,000 --> 00:02,5000"] {
            assert_eq!(convert_first_cue(&format!("{times}\rGoal\r\r")), format!("{TIMES}\nGoal"));
        }
        let output = convert_to_webvtt("WEBVTT\n\n00:00:01,000 --> 00:00:02,500 line:0\n1 < 2\n");
        assert_eq!(output.unwrap(), format!("WEBVTT\n\n{TIMES} line:0\n1 &lt; 2\n"));
        let webvtt = "WEBVTT - goal\n\nNOTE a, b\n\nid\n00:01.000 --> 00:02.000 align:left\n<v Ann>Goal\n";
        assert_eq!(convert_to_webvtt(webvtt).unwrap(), webvtt);
    }

    #[test]
    fn unreadable_times_name_their_line() {
        for times in ["00:00:03,000 -> 00:00:04,000", "00:00:03,000 --> 00:00:64,000", "00:00:04,000 --> 00:00:03,000"]
        {
            for number in ["2", ""] {
                let error = convert_to_webvtt(&format!("1\n{TIMES}\nGoal\n\n{number}\n{times}\nKickoff")).unwrap_err();
                assert!(error.starts_with("line 6 is"), "{error}");
            }
        }
        assert!(convert_to_webvtt(&format!("WEBVTT\n\n{TIMES}\n7 --> 12")).unwrap_err().starts_with("line 4 is"));
    }
}
