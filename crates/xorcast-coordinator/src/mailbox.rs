//! The input queue of a state machine's task.
//!
//! Phones wait for capacity, which stops reading their sockets. State machines never wait for each other, which could
//! deadlock; their inputs are responses to earlier ones, so they are bounded too.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Limit on the queued inputs from phones.
const MAX_PHONE_INPUTS: usize = 1024;

pub type MailboxReceiver<T> = mpsc::UnboundedReceiver<(T, Option<OwnedSemaphorePermit>)>;

pub struct Mailbox<T> {
    sender: mpsc::UnboundedSender<(T, Option<OwnedSemaphorePermit>)>,
    capacity: Arc<Semaphore>,
}

impl<T> Mailbox<T> {
    pub fn new() -> (Self, MailboxReceiver<T>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self { sender, capacity: Arc::new(Semaphore::new(MAX_PHONE_INPUTS)) }, receiver)
    }

    pub fn send_internal(&self, input: T) {
        self.send_with_permit(input, None);
    }

    pub async fn send_from_phone(&self, input: T) {
        self.send_with_permit(input, self.capacity.clone().acquire_owned().await.ok());
    }

    /// The receiver releases `permit` when it has handled `input`.
    pub fn send_with_permit(&self, input: T, permit: Option<OwnedSemaphorePermit>) {
        drop(self.sender.send((input, permit)));
    }
}
