//! The CSV parser recognizes a quote only as a field's first byte, drops the quotes of a field that merely starts with a
//! quotation, and lets a quoted field that is never closed swallow the following rows.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Error, ErrorKind, Read, Result};

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unquoted,
    Quoted,
    /// After a quote that closes the field, unless another follows.
    Closed,
    /// After a closed quote and another byte.
    Suffix,
}

/// Rewrites the fields that start with a quote in the form of RFC 4180. Spaces around the quotes are dropped, and a
/// field such as `"Best" goal` keeps its quotes. It fails at a quoted field that reaches the end of the input, or that
/// text follows in a later line.
pub(crate) struct QuoteChecker<R> {
    input: BufReader<R>,
    separator: u8,
    state: State,
    /// The bytes of the current field so far.
    field: Vec<u8>,
    /// The current field has had a quote, so no later one opens it.
    has_quote: bool,
    output: VecDeque<u8>,
    /// The first line of the current field.
    line: u64,
    has_failed: bool,
}

impl<R: Read> QuoteChecker<R> {
    pub(crate) fn new(input: R, separator: u8) -> Self {
        let (input, field, output) = (BufReader::new(input), Vec::new(), VecDeque::new());
        Self { input, separator, state: State::Unquoted, field, has_quote: false, output, line: 1, has_failed: false }
    }

    fn add_byte(&mut self, byte: u8) {
        self.state = match (self.state, byte) {
            (State::Unquoted, b'"') if !self.has_quote && trim_field(&self.field).is_empty() => State::Quoted,
            (State::Quoted, b'"') => State::Closed,
            (State::Quoted, _) | (State::Closed, b'"') => State::Quoted,
            _ if byte == self.separator || byte == b'\n' => return self.end_field(Some(byte)),
            (State::Closed | State::Suffix, _) => State::Suffix,
            (State::Unquoted, _) => State::Unquoted,
        };
        self.has_quote |= byte == b'"';
        self.field.push(byte);
    }

    fn end_field(&mut self, terminator: Option<u8>) {
        if self.state == State::Unquoted {
            self.output.extend(&self.field);
        } else {
            let text = trim_field(&self.field);
            let line_break_count = text.iter().filter(|&&byte| byte == b'\n').count() as u64;
            let is_one_quotation = text.split(|&byte| byte == b'"').step_by(2).all(<[u8]>::is_empty);
            if self.state == State::Quoted || (!is_one_quotation && line_break_count > 0) {
                self.has_failed = true;
                return;
            } else if is_one_quotation {
                self.output.extend(text);
            } else {
                let escaped = text.iter().flat_map(|&byte| std::iter::repeat_n(byte, 1 + usize::from(byte == b'"')));
                self.output.extend([b'"'].into_iter().chain(escaped).chain([b'"']));
            }
            self.line += line_break_count;
        }
        self.output.extend(terminator);
        self.line += u64::from(terminator == Some(b'\n'));
        self.field.clear();
        (self.state, self.has_quote) = (State::Unquoted, false);
    }
}

impl<R: Read> Read for QuoteChecker<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        while self.output.is_empty() {
            if self.has_failed {
                let message = format!("line {} opens a quote that is not closed at the end of a field", self.line);
                return Err(Error::new(ErrorKind::InvalidData, message));
            }
            let bytes = self.input.fill_buf()?.to_vec();
            self.input.consume(bytes.len());
            if bytes.is_empty() && self.field.is_empty() {
                return Ok(0);
            } else if bytes.is_empty() {
                self.end_field(None);
            }
            for byte in bytes {
                self.add_byte(byte);
                if self.has_failed {
                    break;
                }
            }
        }
        self.output.read(buffer)
    }
}

/// Removes spaces of any kind, and a byte order mark.
fn trim_field(field: &[u8]) -> &[u8] {
    let is_blank = |character: char| character.is_whitespace() || character == '\u{feff}';
    str::from_utf8(field).map_or(field.trim_ascii(), |text| text.trim_matches(is_blank).as_bytes())
}
