//! The CSV parser lets a quoted field that is never closed swallow the following rows.

use std::io::{Error, ErrorKind, Read, Result};

#[derive(Clone, Copy, PartialEq)]
enum State {
    FieldStart,
    Unquoted,
    Quoted,
    /// After a quote that closes the field, unless another follows.
    Closed,
}

/// Fails at a quoted field that reaches the end of the input, or that text follows in a later line.
pub(crate) struct QuoteChecker<R> {
    input: R,
    separator: u8,
    state: State,
    line: u64,
    /// The line of the last opening quote.
    opening_line: u64,
}

impl<R> QuoteChecker<R> {
    pub(crate) fn new(input: R, separator: u8) -> Self {
        Self { input, separator, state: State::FieldStart, line: 1, opening_line: 0 }
    }

    fn make_error(&self) -> Error {
        let message = format!("line {} opens a quote that is not closed at the end of a field", self.opening_line);
        Error::new(ErrorKind::InvalidData, message)
    }
}

impl<R: Read> Read for QuoteChecker<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let length = self.input.read(buffer)?;
        if length == 0 && self.state == State::Quoted {
            return Err(self.make_error());
        }
        for &byte in &buffer[..length] {
            self.state = match (self.state, byte) {
                (State::FieldStart, b'"') => {
                    self.opening_line = self.line;
                    State::Quoted
                }
                (State::Quoted, b'"') => State::Closed,
                (State::Quoted, _) | (State::Closed, b'"') => State::Quoted,
                _ if byte == self.separator || byte == b'\n' => State::FieldStart,
                (State::Closed, _) if self.line > self.opening_line => return Err(self.make_error()),
                _ => State::Unquoted,
            };
            self.line += u64::from(byte == b'\n');
        }
        Ok(length)
    }
}
