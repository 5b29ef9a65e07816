use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::{CellId, ContentId, FrameHeader, PhoneId, RoundTag, Term};
use xorcast_radio::{ConfirmationId, FrameBatchBuilder, Radio, RadioCommand, RadioEvent, TransmitOutcome};

pub const FRAME_BYTES: usize = 1000;
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const SENT: Event = Event::Confirmation(1, TransmitOutcome::Sent);
pub const DROPPED: Event = Event::Confirmation(1, TransmitOutcome::Dropped);

/// Returns frames of [`FRAME_BYTES`], numbered by their stripe, with confirmation ID 1.
pub fn build_transmit(contents: &[u32], frame_count: u16, addressee: Option<PhoneId>) -> RadioCommand {
    let mut builder = FrameBatchBuilder::default();
    for stripe in 0..frame_count {
        let terms = contents.iter().map(|&content| Term { content: ContentId(content), piece: 0 }).collect();
        let (header, mut header_bytes) = (FrameHeader { round: RoundTag(0), stripe, terms }, Vec::new());
        header.write_to(&mut header_bytes);
        builder.push_frame(addressee, &header, &vec![stripe as u8; FRAME_BYTES - header_bytes.len()]);
    }
    RadioCommand::Transmit { frames: builder.build(), confirmation: Some(1) }
}

pub fn build_subscribe(contents: &[u32]) -> RadioCommand {
    RadioCommand::Subscribe(contents.iter().copied().map(ContentId).collect())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Cell(Option<CellId>),
    /// The sender and the stripe.
    Frame(u64, u16),
    Confirmation(ConfirmationId, TransmitOutcome),
}

/// Also checks a frame's payload.
impl From<RadioEvent<'_>> for Event {
    fn from(event: RadioEvent<'_>) -> Self {
        match event {
            RadioEvent::Cell(cell) => Self::Cell(cell),
            RadioEvent::Confirmation { id, outcome } => Self::Confirmation(id, outcome),
            RadioEvent::Frame { sender, frame } => {
                let (header, payload) = FrameHeader::parse(frame).unwrap();
                assert!(frame.len() == FRAME_BYTES && payload.iter().all(|&byte| byte == header.stripe as u8));
                Self::Frame(sender.0, header.stripe)
            }
        }
    }
}

pub struct Endpoint {
    pub radio: Radio,
    events: VecDeque<Event>,
}

impl Endpoint {
    /// Waits until `radio` reports `cell`.
    pub async fn new(radio: Radio, cell: u32) -> Self {
        Self::with_cell(radio, Some(CellId(cell))).await
    }

    pub async fn with_cell(radio: Radio, cell: Option<CellId>) -> Self {
        let mut endpoint = Self { radio, events: VecDeque::new() };
        endpoint.expect_events([Event::Cell(cell)]).await;
        endpoint
    }

    /// Checks that these are the next events.
    pub async fn expect_events(&mut self, events: impl IntoIterator<Item = Event>) {
        for expected in events {
            while self.events.is_empty() {
                let batch = tokio::time::timeout(TEST_TIMEOUT, self.radio.receive_events()).await;
                self.events.extend(batch.unwrap_or_else(|_| panic!("no {expected:?}")).iter().map(Event::from));
            }
            assert_eq!(self.events.pop_front(), Some(expected));
        }
    }

    pub async fn transmit_frames(&mut self, contents: &[u32], frame_count: u16, addressee: Option<PhoneId>) {
        self.radio.send_command(build_transmit(contents, frame_count, addressee));
        self.expect_events([SENT]).await;
    }

    /// Returns when the back end has applied the subscriptions.
    pub async fn set_subscriptions(&mut self, contents: &[u32]) {
        self.radio.send_command(build_subscribe(contents));
        self.transmit_frames(&[], 0, None).await;
    }
}
