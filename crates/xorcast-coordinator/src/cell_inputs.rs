//! The inputs of one cell, in the order in which a planner that is short of CPU needs them.
//!
//! An admission costs as much as a hundred reports, so new requests wait for all other inputs. A `Close` can thus
//! overtake its `Request`; the phone then closes the accepted request again.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use xorcast_control::CellInput;
use xorcast_net::get_timestamp;
use xorcast_proto::{PhoneMessage, Timestamp};

use crate::mailbox::MailboxReceiver;

struct QueuedInput {
    input: CellInput,
    queued_at: Timestamp,
    _permit: Option<OwnedSemaphorePermit>,
}

pub struct CellInputs {
    mailbox: MailboxReceiver<CellInput>,
    ordinary_inputs: VecDeque<QueuedInput>,
    requests: VecDeque<QueuedInput>,
}

impl CellInputs {
    pub fn new(mailbox: MailboxReceiver<CellInput>) -> Self {
        Self { mailbox, ordinary_inputs: VecDeque::new(), requests: VecDeque::new() }
    }

    /// Cancel safe.
    pub async fn wait_for_input(&mut self) {
        if self.is_empty()
            && let Some(entry) = self.mailbox.recv().await
        {
            self.enqueue_input(entry);
        }
        self.read_mailbox();
    }

    pub fn is_empty(&self) -> bool {
        self.ordinary_inputs.is_empty() && self.requests.is_empty() && self.mailbox.is_empty()
    }

    pub fn has_ordinary_input(&self) -> bool {
        !self.ordinary_inputs.is_empty()
    }

    pub fn get_longest_wait(&self) -> Duration {
        let oldest = self.ordinary_inputs.front().into_iter().chain(self.requests.front());
        oldest.map(|queued| get_timestamp() - queued.queued_at).max().unwrap_or_default()
    }

    /// Returns the oldest input that is not a new request.
    pub fn pop_input(&mut self) -> Option<CellInput> {
        self.ordinary_inputs.pop_front().map(|queued| queued.input)
    }

    /// The request's age includes its wait, so that its deadline stays the same.
    pub fn pop_request(&mut self) -> Option<CellInput> {
        let QueuedInput { mut input, queued_at, .. } = self.requests.pop_front()?;
        if let CellInput::Message { message: PhoneMessage::Request { age, .. }, .. } = &mut input {
            *age = age.saturating_add(get_timestamp() - queued_at);
        }
        Some(input)
    }

    /// Removes all inputs that may overtake earlier ones. `EndLease` is among those.
    pub fn take_unordered_inputs(&mut self) -> Vec<CellInput> {
        self.read_mailbox();
        let is_unordered = |queued: &QueuedInput| matches!(&queued.input, CellInput::Message { message, .. } if message.tolerates_loss());
        let (unordered, ordered): (VecDeque<_>, _) = self.ordinary_inputs.drain(..).partition(is_unordered);
        self.ordinary_inputs = ordered;
        unordered.into_iter().map(|queued| queued.input).collect()
    }

    fn read_mailbox(&mut self) {
        while let Ok(entry) = self.mailbox.try_recv() {
            self.enqueue_input(entry);
        }
    }

    fn enqueue_input(&mut self, (input, permit): (CellInput, Option<OwnedSemaphorePermit>)) {
        let is_request = matches!(input, CellInput::Message { message: PhoneMessage::Request { .. }, .. });
        let queue = if is_request { &mut self.requests } else { &mut self.ordinary_inputs };
        queue.push_back(QueuedInput { input, queued_at: get_timestamp(), _permit: permit });
    }
}
