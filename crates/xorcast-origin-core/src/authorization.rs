//! Signature checks, and the account of what each authorization has been used for.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_coding::VerifyingKey;
use xorcast_proto::timing::{OVERDUE_DELAY, OVERDUE_MARGIN};
use xorcast_proto::{
    ChannelId, FetchAuthorization, FetchId, FetchQuery, FetchRejection, FillGrant, GrantSerial, Hash, OriginRequest,
    PhoneId, Priority, RequestSerial, Signed, Timestamp, TransferReport,
};

/// A `Rescue` grant stays valid this long after its deadline.
const GRANT_GRACE_PERIOD: Duration = Duration::from_secs(600);
/// An acceptance stays valid this long after its deadline, so that a request outlasts an outage.
const ACCEPTANCE_GRACE_PERIOD: Duration = Duration::from_secs(3600);
/// An authorization covers this multiple of its amount, because a broken connection loses the data in flight.
const RETRY_FACTOR: u64 = 2;
/// Symbol hashes are 1/160 of a symbol or less, and each repair attempt needs them again.
const HASH_RETRY_FACTOR: u64 = 64;
/// A phone that has exhausted an acceptance gets one more copy of one clip in this interval, so that any number of
/// broken connections only delays its request.
const EXTENSION_INTERVAL: Duration = Duration::from_secs(10);
/// Such a copy is not booked. It is `Spare` work that is due this much later, which is after every open spare grant.
const EXTENSION_DELAY: Duration = Duration::from_secs(2);
/// Limit on unexpired authorizations that have been used. Further ones are `Unavailable`.
const MAX_ALLOWANCES: usize = 1 << 22;
/// An editor's download must start within this time.
const DOWNLOAD_START_TIMEOUT: Duration = Duration::from_secs(3600);
/// Stands for every editor in an allowance.
const EDITOR_PHONE_ID: PhoneId = PhoneId(u64::MAX);
const PRUNE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum AllowanceId {
    Grant(GrantSerial),
    Acceptance(RequestSerial),
    Seek(RequestSerial),
    Fill { expires_at: Timestamp },
    Download,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct AllowanceKey {
    phone: PhoneId,
    id: AllowanceId,
    is_for_hashes: bool,
}

/// The terms of a verified grant or acceptance.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Permission {
    key: AllowanceKey,
    pub priority: Priority,
    pub deadline: Timestamp,
    /// A transfer must start by then.
    pub expires_at: Timestamp,
    /// When an acceptance loses its rank. The planner ranks the grants of overdue requests itself.
    overdue_at: Option<Timestamp>,
}

impl Permission {
    pub fn is_demotion_due(&self, now: Timestamp) -> bool {
        self.priority == Priority::Rescue && self.overdue_at.is_some_and(|time| time < now)
    }

    /// An overdue request can have lost its booking, so it must not delay those that can still meet their deadlines.
    pub fn demote_if_overdue(&mut self, now: Timestamp) {
        if self.is_demotion_due(now) {
            (self.deadline, self.overdue_at) = (self.deadline + OVERDUE_DELAY, None);
        }
    }

    pub fn is_acceptance(&self) -> bool {
        matches!(self.key.id, AllowanceId::Acceptance(_))
    }

    pub fn is_seek(&self) -> bool {
        matches!(self.key.id, AllowanceId::Seek(_))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct AuthorizedFetch {
    pub permission: Permission,
    pub encoding_hash: Hash,
    /// `None` stands for the clip's source piece count.
    pub piece_limit: Option<u32>,
    pub query: FetchQuery,
}

/// The result of [`verify_request`].
#[derive(Clone, Debug)]
pub struct VerifiedRequest {
    pub(crate) id: FetchId,
    pub(crate) action: Action,
}

#[derive(Clone, Debug)]
pub(crate) enum Action {
    Fetch(AuthorizedFetch, Option<ChannelId>),
    Report(TransferReport),
    Reject,
    Cancel,
}

/// The result of [`verify_fill`].
#[derive(Clone, Copy, Debug)]
pub struct VerifiedFill {
    pub(crate) permission: Permission,
    pub(crate) byte_limit: u64,
    pub(crate) channel: Option<ChannelId>,
}

impl VerifiedFill {
    /// Sets the Wi-Fi channel that the phone has stated, if any.
    pub fn with_channel(self, channel: Option<ChannelId>) -> Self {
        Self { channel: Some(channel.unwrap_or(crate::keys::UNKNOWN_CHANNEL)), ..self }
    }

    /// Returns the terms of an editor's download of a whole clip. It has a fill's priority, and no limit on its amount.
    pub fn for_download(now: Timestamp) -> Self {
        let key = AllowanceKey { phone: EDITOR_PHONE_ID, id: AllowanceId::Download, is_for_hashes: false };
        let expires_at = now + DOWNLOAD_START_TIMEOUT;
        Self {
            permission: Permission { key, priority: Priority::Fill, deadline: now, expires_at, overdue_at: None },
            byte_limit: u64::MAX,
            channel: None,
        }
    }
}

/// Checks the signature of a request from the authenticated `phone`. This is most of a request's CPU cost, and needs
/// no state, so a driver can run it on any thread. The state machine rejects a request that has failed the check.
pub fn verify_request(coordinator_key: &VerifyingKey, phone: PhoneId, request: OriginRequest) -> VerifiedRequest {
    match request {
        OriginRequest::Cancel { id } => VerifiedRequest { id, action: Action::Cancel },
        OriginRequest::ReportTransfer(report) => VerifiedRequest { id: 0, action: Action::Report(report) },
        OriginRequest::Fetch { id, authorization, query, channel } => {
            let fetch = verify_authorization(coordinator_key, &authorization, query);
            let fetch = fetch.filter(|fetch| fetch.permission.key.phone == phone);
            let action = fetch.map_or(Action::Reject, |fetch| Action::Fetch(fetch, channel));
            VerifiedRequest { id, action }
        }
    }
}

fn verify_authorization(
    coordinator_key: &VerifyingKey,
    authorization: &FetchAuthorization,
    query: FetchQuery,
) -> Option<AuthorizedFetch> {
    let is_for_hashes = query.is_for_hashes();
    Some(match authorization {
        FetchAuthorization::Grant(signed) => {
            let grant = coordinator_key.verify(signed).ok()?;
            let grace_period = if grant.priority == Priority::Rescue { GRANT_GRACE_PERIOD } else { Duration::ZERO };
            let permission = Permission {
                key: AllowanceKey { phone: grant.phone, id: AllowanceId::Grant(grant.serial), is_for_hashes },
                priority: grant.priority,
                deadline: grant.deadline,
                expires_at: grant.deadline + grace_period,
                overdue_at: None,
            };
            AuthorizedFetch {
                permission,
                encoding_hash: grant.encoding_hash,
                piece_limit: Some(grant.piece_count),
                query,
            }
        }
        FetchAuthorization::Acceptance(signed) | FetchAuthorization::Delayed { acceptance: signed, .. } => {
            let acceptance = coordinator_key.verify(signed).ok()?;
            let request = acceptance.request;
            let delay = match authorization {
                FetchAuthorization::Delayed { delay, .. } => acceptance.get_span().min(*delay),
                _ => Duration::ZERO,
            };
            let permission = Permission {
                key: AllowanceKey { phone: request.phone, id: AllowanceId::Acceptance(request.serial), is_for_hashes },
                priority: Priority::Rescue,
                deadline: acceptance.deadline + delay,
                expires_at: acceptance.get_last_deadline() + ACCEPTANCE_GRACE_PERIOD,
                overdue_at: Some(acceptance.deadline + delay + OVERDUE_MARGIN),
            };
            AuthorizedFetch { permission, encoding_hash: acceptance.encoding_hash, piece_limit: None, query }
        }
        FetchAuthorization::Seek(signed) => {
            let acceptance = coordinator_key.verify(signed).ok()?;
            let request = acceptance.request;
            let permission = Permission {
                key: AllowanceKey { phone: request.phone, id: AllowanceId::Seek(request.serial), is_for_hashes },
                priority: Priority::Playback,
                // Seeks are served in the order of their arrival.
                deadline: Timestamp::default(),
                expires_at: acceptance.get_last_deadline(),
                overdue_at: None,
            };
            AuthorizedFetch { permission, encoding_hash: acceptance.encoding_hash, piece_limit: None, query }
        }
    })
}

/// Checks the signature of a fill grant from the authenticated `phone`.
pub fn verify_fill(
    coordinator_key: &VerifyingKey,
    phone: PhoneId,
    grant: &Signed<FillGrant>,
) -> Result<VerifiedFill, FetchRejection> {
    let grant = coordinator_key.verify(grant).ok().filter(|grant| grant.phone == phone);
    let &FillGrant { byte_count, expires_at, .. } = grant.ok_or(FetchRejection::Unauthorized)?;
    let key = AllowanceKey { phone, id: AllowanceId::Fill { expires_at }, is_for_hashes: false };
    let permission = Permission { key, priority: Priority::Fill, deadline: expires_at, expires_at, overdue_at: None };
    Ok(VerifiedFill { permission, byte_limit: byte_count, channel: None })
}

/// The used amount of each unexpired authorization: symbols for a fetch, bytes for a fill.
#[derive(Default)]
pub(crate) struct Allowances {
    entries: FxHashMap<AllowanceKey, Allowance>,
    /// When each phone can get its next extension, of symbols and of hashes.
    next_extensions: FxHashMap<(PhoneId, bool), Timestamp>,
    next_prune: Timestamp,
}

struct Allowance {
    used_amount: u64,
    first_used_at: Timestamp,
    is_extended: bool,
    expires_at: Timestamp,
}

impl Allowances {
    /// Lowers the priority of `permission` if its acceptance has been extended.
    pub fn charge_amount(
        &mut self,
        now: Timestamp,
        permission: &mut Permission,
        amount: u64,
        limit: u64,
    ) -> Result<(), FetchRejection> {
        let Permission { key, expires_at, .. } = *permission;
        if now >= self.next_prune {
            self.next_prune = now + PRUNE_INTERVAL;
            self.entries.retain(|_, allowance| now <= allowance.expires_at);
            self.next_extensions.retain(|_, next_extension| now < *next_extension);
        }
        if now > expires_at {
            return Err(FetchRejection::Expired);
        }
        if self.entries.len() >= MAX_ALLOWANCES && !self.entries.contains_key(&key) {
            return Err(FetchRejection::Unavailable);
        }
        let total_limit = limit.saturating_mul(if key.is_for_hashes { HASH_RETRY_FACTOR } else { RETRY_FACTOR });
        let unused = Allowance { used_amount: 0, first_used_at: now, is_extended: false, expires_at };
        let allowance = self.entries.entry(key).or_insert(unused);
        if amount > limit && !key.is_for_hashes {
            return Err(FetchRejection::AllowanceExceeded);
        }
        if allowance.used_amount + amount > total_limit
            && permission.is_acceptance()
            && now >= allowance.first_used_at + EXTENSION_INTERVAL
            && let next_extension = self.next_extensions.entry((key.phone, key.is_for_hashes)).or_default()
            && now >= *next_extension
        {
            *next_extension = now + EXTENSION_INTERVAL;
            (allowance.used_amount, allowance.is_extended) = (allowance.used_amount.saturating_sub(limit), true);
        }
        if allowance.used_amount + amount > total_limit {
            return Err(FetchRejection::AllowanceExceeded);
        }
        if allowance.is_extended {
            (permission.priority, permission.deadline) = (Priority::Spare, now + EXTENSION_DELAY);
        }
        allowance.used_amount += amount;
        Ok(())
    }

    /// Returns the unsent part of a charged amount.
    pub fn refund_amount(&mut self, permission: &Permission, amount: u64) {
        if let Some(allowance) = self.entries.get_mut(&permission.key) {
            allowance.used_amount = allowance.used_amount.saturating_sub(amount);
        }
    }
}
