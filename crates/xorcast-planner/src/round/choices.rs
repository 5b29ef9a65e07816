//! The entries of a round's heap, and those that wait for a further sender.

use xorcast_proto::MAX_SEGMENTS;

use crate::bits;
use crate::phones::PhoneSlot;
use crate::segments::Part;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderSet {
    Any,
    /// The phones that already have an order in the round, and so need no message and no turnaround.
    Current,
    /// Like `Current`, for a choice that is in [`BlockedChoices`] and so has an entry with `Any` already.
    Added,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receivers {
    /// Plain multicast of pieces that this segment lacks.
    Plain(Part),
    /// An index into the group pool.
    Xor(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub receivers: Receivers,
    pub senders: SenderSet,
}

impl Choice {
    pub fn with_senders(self, senders: SenderSet) -> Self {
        Self { senders, ..self }
    }
}

/// A choice and its value in one word, so that the heap compares integers. Among equal values, XORs rank above plain
/// multicast, then higher indexes, then the choices that need no further sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RankedChoice(u64);

impl RankedChoice {
    const XOR_FLAG: u32 = 1 << 31;

    /// `value` must not be negative, so that its bit pattern sorts like it.
    pub fn new(value: f32, choice: Choice) -> Self {
        let code = match choice.receivers {
            Receivers::Plain(part) => (part.to_index() as u32) << 2,
            Receivers::Xor(index) => Self::XOR_FLAG | (index as u32) << 2,
        };
        Self(u64::from(value.to_bits()) << 32 | u64::from(code | choice.senders as u32))
    }

    pub fn get_value(self) -> f32 {
        f32::from_bits((self.0 >> 32) as u32)
    }

    pub fn get_choice(self) -> Choice {
        let code = self.0 as u32;
        let index = (code & !Self::XOR_FLAG) as usize >> 2;
        let receivers = match code & Self::XOR_FLAG {
            0 => Receivers::Plain(Part { request: index / MAX_SEGMENTS, segment: index % MAX_SEGMENTS }),
            _ => Receivers::Xor(index),
        };
        Choice { receivers, senders: [SenderSet::Any, SenderSet::Current, SenderSet::Added][code as usize & 3] }
    }
}

/// The choices that no sender of the round could serve, each with the sharers that may be able to.
#[derive(Default)]
pub struct BlockedChoices {
    receivers: Vec<Receivers>,
    /// One set of phones for each of `receivers`. All sets have the same length.
    senders: Vec<u64>,
}

impl BlockedChoices {
    pub fn clear(&mut self) {
        self.receivers.clear();
        self.senders.clear();
    }

    pub fn insert(&mut self, receivers: Receivers, senders: &[u64]) {
        self.receivers.push(receivers);
        self.senders.extend(senders);
    }

    /// Iterates over the choices that `sender` may be able to serve.
    pub fn iterate_choices(&self, sender: PhoneSlot) -> impl Iterator<Item = Choice> {
        let sets = self.senders.chunks_exact(self.senders.len().checked_div(self.receivers.len()).unwrap_or(1));
        let rows = self.receivers.iter().zip(sets).filter(move |(_, senders)| bits::contains(senders, sender));
        rows.map(|(&receivers, _)| Choice { receivers, senders: SenderSet::Added })
    }
}
