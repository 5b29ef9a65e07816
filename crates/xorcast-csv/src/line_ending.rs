//! The CSV parser counts only LF as the end of a line.

use std::io::{Read, Result};

/// Converts CRLF and CR to LF.
pub(crate) struct LineFeedReader<R> {
    input: R,
    previous_byte: u8,
}

impl<R> LineFeedReader<R> {
    pub(crate) fn new(input: R) -> Self {
        Self { input, previous_byte: 0 }
    }
}

impl<R: Read> Read for LineFeedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        loop {
            let input_length = self.input.read(buffer)?;
            if self.previous_byte != b'\r' && !buffer[..input_length].contains(&b'\r') {
                return Ok(input_length);
            }
            let mut output_length = 0;
            for index in 0..input_length {
                let byte = buffer[index];
                if (std::mem::replace(&mut self.previous_byte, byte), byte) != (b'\r', b'\n') {
                    buffer[output_length] = if byte == b'\r' { b'\n' } else { byte };
                    output_length += 1;
                }
            }
            if output_length > 0 || input_length == 0 {
                return Ok(output_length);
            }
        }
    }
}
