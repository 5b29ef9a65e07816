//! A classic BPF program with which Linux discards other phones' frames before they wake the process.
//!
//! It passes every datagram that the receiver needs, and few others. The receiver checks each one again.

use socket2::SockFilter;
use xorcast_proto::wire::encode_message;
use xorcast_proto::{ContentId, MAX_TERMS};

use super::MAX_DATAGRAM_BYTES;

const UDP_HEADER_BYTES: u32 = 8;

// The opcodes of linux/bpf_common.h. A is the accumulator, and X the offset in the packet.
const LOAD_CONSTANT: u16 = 0x00;
const LOAD_X_CONSTANT: u16 = 0x01;
const STORE_MEMORY: u16 = 0x02;
const ADD_CONSTANT: u16 = 0x04;
const JUMP: u16 = 0x05;
const RETURN: u16 = 0x06;
const COPY_A_TO_X: u16 = 0x07;
const ADD_X: u16 = 0x0c;
const JUMP_IF_EQUAL: u16 = 0x15;
const JUMP_IF_GREATER: u16 = 0x25;
const JUMP_IF_ANY_BIT: u16 = 0x45;
const LOAD_TWO_BYTES_AT_X: u16 = 0x48;
const LOAD_BYTE_AT_X: u16 = 0x50;
const AND_CONSTANT: u16 = 0x54;
const LOAD_MEMORY: u16 = 0x60;
const LOAD_LENGTH: u16 = 0x80;
const COPY_X_TO_A: u16 = 0x87;

const ACCEPT: u32 = u32::MAX;
const REJECT: u32 = 0;

#[derive(Default)]
struct Program(Vec<SockFilter>);

impl Program {
    fn push_statement(&mut self, opcode: u16, operand: u32) {
        self.push_branch(opcode, operand, 0, 0);
    }

    fn push_branch(&mut self, opcode: u16, operand: u32, skipped_if_true: usize, skipped_if_false: usize) {
        let [if_true, if_false] = [skipped_if_true, skipped_if_false]
            .map(|count| u8::try_from(count).expect("the subscription limits keep a jump below 256 instructions"));
        self.0.push(SockFilter::new(opcode, if_true, if_false, operand));
    }

    fn skip_bytes(&mut self, byte_count: u32) {
        self.push_statement(COPY_X_TO_A, 0);
        self.push_statement(ADD_CONSTANT, byte_count);
        self.push_statement(COPY_A_TO_X, 0);
    }

    /// Skips a LEB128 integer of `bit_count` bits.
    fn skip_integer(&mut self, bit_count: u32) {
        let max_bytes = bit_count.div_ceil(7);
        for byte_count in 1..max_bytes {
            self.push_statement(LOAD_BYTE_AT_X, byte_count - 1);
            self.push_branch(JUMP_IF_ANY_BIT, 0x80, 2, 0);
            self.push_statement(LOAD_CONSTANT, byte_count);
            self.push_statement(JUMP, 4 * (max_bytes - 1 - byte_count) + 1);
        }
        self.push_statement(LOAD_CONSTANT, max_bytes);
        self.push_statement(ADD_X, 0);
        self.push_statement(COPY_A_TO_X, 0);
    }

    /// Accepts the packet if the content ID at X begins with the same two bytes as one of `contents`.
    fn match_content(&mut self, contents: &[ContentId]) {
        self.push_statement(LOAD_TWO_BYTES_AT_X, 0);
        self.push_branch(JUMP_IF_ANY_BIT, 0x8000, 1, 0);
        self.push_statement(AND_CONSTANT, 0xff00);
        for (index, content) in contents.iter().enumerate() {
            let bytes = encode_message(content);
            let prefix = u16::from_be_bytes([bytes[0], bytes.get(1).copied().unwrap_or(0)]);
            self.push_branch(JUMP_IF_EQUAL, prefix.into(), contents.len() - index, 0);
        }
        self.push_statement(JUMP, 1);
        self.push_statement(RETURN, ACCEPT);
    }
}

/// Returns a program that accepts the datagrams with a term of one of `contents`.
pub(super) fn build_filter(contents: &[ContentId]) -> Vec<SockFilter> {
    let mut program = Program::default();
    if !contents.is_empty() {
        // Receive offload joins the datagrams of one sender, and the program would see only the first.
        program.push_statement(LOAD_LENGTH, 0);
        program.push_branch(JUMP_IF_GREATER, UDP_HEADER_BYTES + MAX_DATAGRAM_BYTES as u32, 0, 1);
        program.push_statement(RETURN, ACCEPT);
        // The version, the cell, the sender, and the addressee if its tag is not 0.
        program.push_statement(LOAD_X_CONSTANT, UDP_HEADER_BYTES + 1);
        program.skip_integer(u32::BITS);
        program.skip_integer(u64::BITS);
        let mut addressee = Program::default();
        addressee.skip_bytes(1);
        addressee.skip_integer(u64::BITS);
        addressee.push_statement(JUMP, 3);
        program.push_statement(LOAD_BYTE_AT_X, 0);
        program.push_branch(JUMP_IF_EQUAL, 0, addressee.0.len(), 0);
        program.0.extend(addressee.0);
        program.skip_bytes(1);
        // The frame's term count, round tag and stripe.
        program.push_statement(LOAD_BYTE_AT_X, 0);
        program.push_statement(AND_CONSTANT, 0xf);
        program.push_statement(STORE_MEMORY, 0);
        program.skip_bytes(3);
        program.skip_integer(u16::BITS);
        for term_index in 0..MAX_TERMS as u32 {
            program.push_statement(LOAD_MEMORY, 0);
            program.push_branch(JUMP_IF_GREATER, term_index, 1, 0);
            program.push_statement(RETURN, REJECT);
            program.match_content(contents);
            program.skip_integer(u32::BITS);
            program.skip_integer(u16::BITS);
        }
    }
    program.push_statement(RETURN, REJECT);
    program.0
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use socket2::SockRef;
    use xorcast_proto::{CellId, FrameHeader, MAX_COLLECTIONS, PhoneId, RoundTag, Term};

    use super::super::DatagramHeader;
    use super::*;
    use crate::MAX_SUBSCRIPTIONS;

    /// Returns an integer of a random length.
    fn draw_integer(rng: &mut fastrand::Rng, bit_count: u32) -> u64 {
        rng.u64(..) >> rng.u32(64 - bit_count..64)
    }

    #[test]
    fn filter_passes_exactly_the_datagrams_whose_terms_match_a_subscription() {
        let (socket, mut rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), fastrand::Rng::with_seed(1));
        socket.connect(socket.local_addr().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let (unmatched, mut buffer) = ([0xff; MAX_DATAGRAM_BYTES + 1], [0; 2 * MAX_DATAGRAM_BYTES]);
        let get_prefix = |content: &ContentId| Vec::from_iter(encode_message(content).into_iter().take(2));
        for content_count in [1, 3, MAX_SUBSCRIPTIONS + MAX_COLLECTIONS].repeat(10) {
            let contents = Vec::from_iter((0..content_count).map(|_| ContentId(draw_integer(&mut rng, 32) as u32)));
            SockRef::from(&socket).attach_filter(&build_filter(&contents)).unwrap();
            for _ in 0..200 {
                let term_count = rng.usize(1..=MAX_TERMS);
                let mut draw = |bit_count| draw_integer(&mut rng, bit_count);
                let (cell, sender, addressee) = (CellId(draw(32) as u32), PhoneId(draw(64)), PhoneId(draw(64)));
                let addressee = (draw(2) > 0).then_some(addressee);
                let (round, stripe) = (RoundTag(draw(16) as u16), draw(16) as u16);
                let draw_term = |_| {
                    let subscribed = contents.get(draw(16) as usize).copied();
                    Term { content: subscribed.unwrap_or(ContentId(draw(32) as u32)), piece: draw(16) as u16 }
                };
                let header = FrameHeader { round, stripe, terms: (0..term_count).map(draw_term).collect() };
                let mut datagram = encode_message(&DatagramHeader { version: 1, cell, sender, addressee });
                header.write_to(&mut datagram);
                datagram.extend([7; 20]);
                // The second datagram is as long as joined ones, and so always passes.
                socket.send(&datagram).and_then(|_| socket.send(&unmatched)).unwrap();
                let has_passed = socket.recv(&mut buffer).unwrap() == datagram.len();
                assert!(!has_passed || socket.recv(&mut buffer).unwrap() == unmatched.len());
                let is_subscribed = |term: &Term| contents.iter().any(|id| get_prefix(id) == get_prefix(&term.content));
                assert_eq!(has_passed, header.terms.iter().any(is_subscribed), "{header:?}; {contents:?}");
            }
        }
    }
}
