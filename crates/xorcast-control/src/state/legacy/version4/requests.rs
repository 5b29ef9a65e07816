//! Expired and reopened requests, and clock corrections.

use super::*;

const MAX_CLOCK_LEAD: Duration = Duration::from_millis(500);
impl State {
    pub fn correct_times(&mut self, now: Timestamp, deadline: Timestamp) {
        self.origin_ledger.correct_times(now, now + MAX_CLOCK_LEAD);
        let requests = self.open_requests.values_mut().filter(|request| request.deadline > deadline + MAX_CLOCK_LEAD);
        requests.for_each(|request| request.deadline = deadline);
    }
}

const MAX_EXPIRED_REQUEST_COUNT: usize = 1 << 16;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpiredRequest {
    pub content: ContentId,
    pub encoding_hash: Hash,
    pub deadline: Timestamp,
}

impl State {
    pub fn close_requests(&mut self, ids: &[RequestId]) {
        for id in ids {
            self.open_requests.remove(id);
            self.expired_requests.remove(id);
        }
    }

    pub fn expire_requests(&mut self, deadline_before: Timestamp) {
        let requests =
            Vec::from_iter(self.open_requests.extract_if(.., |_, request| request.deadline < deadline_before));
        for (id, request) in requests {
            let Some((content, encoding_hash)) = self.identify_file(request.content) else { continue };
            self.expired_requests.insert(id, ExpiredRequest { content, encoding_hash, deadline: request.deadline });
            // One phone cannot displace the others' requests.
            let [first_id, last_id] = [0, u64::MAX].map(|serial| RequestId { serial: RequestSerial(serial), ..id });
            drop_oldest_requests(&mut self.expired_requests, first_id..=last_id, MAX_OPEN_REQUESTS_PER_PHONE);
        }
        drop_oldest_requests(&mut self.expired_requests, .., MAX_EXPIRED_REQUEST_COUNT);
    }

    fn identify_file(&self, content: ContentId) -> Option<(ContentId, Hash)> {
        Some((content, hash_encoding(&self.get_version(content)?.manifest.payload)))
    }
}

fn drop_oldest_requests(
    requests: &mut BTreeMap<RequestId, ExpiredRequest>,
    range: impl std::ops::RangeBounds<RequestId>,
    max_count: usize,
) {
    let mut keys = Vec::from_iter(requests.range(range).map(|(&id, request)| (request.deadline, id)));
    if let Some(excess_count) = keys.len().checked_sub(max_count) {
        keys.select_nth_unstable(excess_count).0.iter().for_each(|(_, id)| _ = requests.remove(id));
    }
}

const MAX_REOPENING_DURATION: Duration = Duration::from_secs(600);
impl State {
    pub fn reopen_requests(&mut self, now: Timestamp, requests: &[(RequestId, ContentId)]) {
        if self.phase == Phase::Closed && now - *self.first_reopening_at.get_or_insert(now) > MAX_REOPENING_DURATION {
            return;
        }
        for &(id, content) in requests.iter().filter(|(_, content)| self.catalog.versions.contains_key(content)) {
            let request = self.open_requests.entry(id).or_insert(OpenRequest { content, deadline: now, booking: None });
            request.deadline = request.deadline.max(now);
        }
    }
}
