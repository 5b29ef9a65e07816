//! The attendance of enrolled phones.

use super::*;

const DEPARTURE_DURATION: Duration = Duration::from_hours(3);
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    pub match_number: u64,
    pub has_crowd_departed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attendance {
    pub departed_match_number: u64,
    pub connections: FxHashMap<PhoneId, (Period, TokenIds)>,
}

impl State {
    pub fn get_attendance_period(&self) -> Period {
        let match_number = self.totals.history.get_last_match().map_or(0, |record| record.number);
        Period { match_number, has_crowd_departed: match_number == self.attendance.departed_match_number }
    }

    pub fn is_attendance_period_over(&self, now: Timestamp) -> bool {
        let last_viewer_at = self.totals.history.get_last_match().and_then(|record| record.last_viewer_at);
        !self.get_attendance_period().has_crowd_departed
            && last_viewer_at.is_none_or(|time| now - time >= DEPARTURE_DURATION)
    }

    pub fn record_attendance(&mut self, now: Timestamp, phones: &[(PhoneId, TokenIds)]) {
        if self.is_attendance_period_over(now) {
            self.attendance.departed_match_number = self.get_attendance_period().match_number;
        }
        let period = self.get_attendance_period();
        self.attendance.connections.extend(phones.iter().map(|&(phone, token_ids)| (phone, (period, token_ids))));
    }
}
