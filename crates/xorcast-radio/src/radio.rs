//! A phone's handle on the task that runs its radio back end.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;
use xorcast_proto::ContentId;

use crate::{EventBatch, RadioCommand, RadioEvent, TransmitOutcome};

/// Frames are dropped while more than this many bytes wait for the back end.
const MAX_COMMAND_QUEUE_BYTES: usize = 32 << 20;
/// The back end stops receiving while this many batches wait for the phone.
const MAX_QUEUED_EVENT_BATCHES: usize = 16;

#[derive(Default)]
pub(crate) struct QueuedCommands {
    commands: VecDeque<RadioCommand>,
    frame_bytes: usize,
    pub subscriptions: Vec<ContentId>,
}

/// Holds at most one `Subscribe`, one `Purge`, and one `SubscribePieces` for each clip version.
#[derive(Default)]
pub(crate) struct CommandQueue {
    state: Mutex<QueuedCommands>,
    wakeup: Notify,
    /// The back end is passing frames to the system, or the system holds one. No `Purge` reaches those.
    is_sending: watch::Sender<bool>,
}

impl CommandQueue {
    pub fn lock_state(&self) -> MutexGuard<'_, QueuedCommands> {
        self.state.lock().expect("no holder of the queue panics")
    }

    /// Returns the command if the queue is full.
    pub fn push_command(&self, command: RadioCommand) -> Option<RadioCommand> {
        let mut state = self.lock_state();
        match &command {
            RadioCommand::Subscribe(contents) => {
                state.subscriptions.clone_from(contents);
                state.commands.retain(|queued| !matches!(queued, RadioCommand::Subscribe(_)));
            }
            &RadioCommand::SubscribePieces { content, .. } => {
                let is_replaced = |queued: &RadioCommand| matches!(*queued, RadioCommand::SubscribePieces { content: other, .. } if other == content);
                state.commands.retain(|queued| !is_replaced(queued));
            }
            RadioCommand::Transmit { .. } if state.frame_bytes > MAX_COMMAND_QUEUE_BYTES => return Some(command),
            RadioCommand::Transmit { frames, .. } => state.frame_bytes += frames.byte_count(),
            RadioCommand::Purge => {
                state.commands.retain(|queued| !matches!(queued, RadioCommand::Transmit { .. } | RadioCommand::Purge));
                state.frame_bytes = 0;
            }
        }
        state.commands.push_back(command);
        self.wakeup.notify_one();
        None
    }

    /// Returns whether the back end may pass a frame to the system, which it may not while a `Purge` is queued.
    pub fn begin_sending(&self) -> bool {
        let state = self.lock_state();
        let is_permitted = !state.commands.iter().any(|command| matches!(command, RadioCommand::Purge));
        if is_permitted {
            self.set_sending(true);
        }
        is_permitted
    }

    pub fn set_sending(&self, is_sending: bool) {
        self.is_sending.send_if_modified(|current| std::mem::replace(current, is_sending) != is_sending);
    }

    /// Cancel safe.
    pub async fn pop_command(&self) -> RadioCommand {
        loop {
            {
                let mut state = self.lock_state();
                if let Some(command) = state.commands.pop_front() {
                    if let RadioCommand::Transmit { frames, .. } = &command {
                        state.frame_bytes -= frames.byte_count();
                    }
                    return command;
                }
            }
            self.wakeup.notified().await;
        }
    }
}

/// Passes commands to a [`Radio`] from any thread. Cheap to clone.
#[derive(Clone)]
pub struct RadioSender {
    commands: Arc<CommandQueue>,
    event_sender: mpsc::Sender<EventBatch>,
}

impl RadioSender {
    /// Never waits. After a `Purge`, the back end starts no frame of an earlier `Transmit`.
    pub fn send_command(&self, command: RadioCommand) {
        if let Some(RadioCommand::Transmit { confirmation: Some(id), .. }) = self.commands.push_command(command) {
            let event = RadioEvent::Confirmation { id, outcome: TransmitOutcome::Dropped };
            // If both queues are full, the planner's timeout replaces the confirmation.
            let _ = self.event_sender.try_send(EventBatch::from_event(event));
        }
    }

    /// Waits until the operating system holds no frame of the phone, or the radio is closed.
    pub async fn wait_until_drained(&self) {
        let mut is_sending = self.commands.is_sending.subscribe();
        tokio::select! {
            _ = is_sending.wait_for(|&is_sending| !is_sending) => {}
            () = self.event_sender.closed() => {}
        }
    }
}

/// Created by [`Radio::connect_to_bus`] or [`Radio::open_multicast`]. Dropping it closes the link.
pub struct Radio {
    sender: RadioSender,
    events: mpsc::Receiver<EventBatch>,
    task: AbortHandle,
}

impl Radio {
    pub(crate) fn spawn<F>(run_back_end: impl FnOnce(Arc<CommandQueue>, mpsc::Sender<EventBatch>) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let commands = Arc::new(CommandQueue::default());
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENT_BATCHES);
        let task = tokio::spawn(run_back_end(commands.clone(), event_sender.clone())).abort_handle();
        Self { sender: RadioSender { commands, event_sender }, events, task }
    }

    pub fn get_sender(&self) -> &RadioSender {
        &self.sender
    }

    /// See [`RadioSender::send_command`].
    pub fn send_command(&self, command: RadioCommand) {
        self.sender.send_command(command);
    }

    /// Waits for the next events. The first one is [`RadioEvent::Cell`]. Cancel safe.
    pub async fn receive_events(&mut self) -> EventBatch {
        self.events.recv().await.expect("the handle holds a sender")
    }
}

impl Drop for Radio {
    fn drop(&mut self) {
        self.task.abort();
    }
}
