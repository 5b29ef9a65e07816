//! The state of a phone's process, as the workload's events determine it.

use crate::{EventKind, Phone};

pub(crate) struct ProcessState {
    is_present: bool,
    is_crashed: bool,
    is_paused: bool,
    link_mbit_s: Option<f64>,
}

impl ProcessState {
    pub fn new(phone: &Phone) -> Self {
        Self { is_present: phone.cell.is_some(), is_crashed: false, is_paused: false, link_mbit_s: phone.link_mbit_s }
    }

    pub fn is_running(&self) -> bool {
        self.is_present && !self.is_crashed && !self.is_paused
    }

    /// Fails for an event of this phone that is impossible in the current state.
    pub fn validate_event(&self, kind: EventKind) -> Result<(), &'static str> {
        use EventKind::*;
        match kind {
            Request { .. }
            | Play { .. }
            | Cancel { .. }
            | Seek { .. }
            | Prefetch { .. }
            | OptOut { .. }
            | OptIn { .. }
                if self.is_paused =>
            {
                Err("a paused phone accepts no request, play, cancel, seek, prefetch, opt_out or opt_in")
            }
            PhonePause { .. } if self.is_crashed || !self.is_present => {
                Err("a crashed or absent phone has no process for phone_pause")
            }
            LinkRate { mbit_s, .. } if self.link_mbit_s.is_none_or(|limit| limit < mbit_s) => {
                Err("link_rate needs a link_mbit_s in phones.csv that is at least its value")
            }
            _ => Ok(()),
        }
    }

    pub fn apply_event(&mut self, kind: EventKind) {
        use EventKind::*;
        match kind {
            PhonePause { .. } => self.is_paused = true,
            PhoneResume { .. } => self.is_paused = false,
            PhoneCrash { .. } => (self.is_crashed, self.is_paused) = (true, false),
            PhoneRestart { .. } => self.is_crashed = false,
            Move { .. } => self.is_present = true,
            _ => {}
        }
    }
}
