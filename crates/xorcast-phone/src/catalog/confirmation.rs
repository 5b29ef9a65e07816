//! When a coordinator majority last confirmed the listing, and how long ago that is (journal/offline-playback.md).
//!
//! The age is measured by the device's uptime, which no change of the system clock affects. A reboot ends that
//! measurement, so the age of a confirmation from an earlier boot is unknown.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use xorcast_net::get_uptime;
use xorcast_proto::{ListedClip, Timestamp};

use super::Catalog;
use super::replicas::RESPONSE_TIMEOUT;
use crate::confirmation::Confirmation;
use crate::{OfflineRefusal, RefusalReason, RequestError};

/// A connected phone renews its confirmation after the operator's limit divided by this.
const RENEWALS_PER_MAX_AGE: u32 = 16;
/// Spreads the renewals of the phones that resume together during a match.
const MAX_RENEWAL_JITTER: Duration = Duration::from_secs(2);
/// The first also limits the rate of renewals. Each failure doubles it, because the replicas can be overloaded.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(5), Duration::from_mins(5)];
/// Two estimates of one boot time differ by at most this, unless the system clock has been stepped.
const BOOT_TIME_TOLERANCE: Duration = Duration::from_secs(2);

static BOOT_ID: LazyLock<Option<String>> =
    LazyLock::new(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());

/// A reading of the device's uptime.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UptimeSample {
    uptime: Duration,
    /// `None` on a system without one, such as iOS.
    boot_id: Option<String>,
    /// The system clock less `uptime`. It identifies the boot if there is no `boot_id`.
    boot_time: Duration,
}

impl UptimeSample {
    pub fn read_current() -> Self {
        let (uptime, system_time) = (get_uptime(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Self { uptime, boot_id: BOOT_ID.clone(), boot_time: system_time.saturating_sub(uptime) }
    }

    /// Returns `None` unless `earlier` is from the same boot.
    fn measure_time_since(&self, earlier: &Self) -> Option<Duration> {
        let is_same_boot = self.boot_id == earlier.boot_id
            && (self.boot_id.is_some() || self.boot_time.abs_diff(earlier.boot_time) <= BOOT_TIME_TOLERANCE);
        self.uptime.checked_sub(earlier.uptime).filter(|_| is_same_boot)
    }
}

/// The listing has every change that was committed before `cluster_time`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ConfirmationRecord {
    /// Precedes `cluster_time`, so their difference only overestimates the cluster's present time.
    pub queried_at: UptimeSample,
    pub cluster_time: Timestamp,
}

impl ConfirmationRecord {
    fn check_age(&self, now: &UptimeSample, max_age: Duration) -> Result<Duration, OfflineRefusal> {
        match now.measure_time_since(&self.queried_at).ok_or(OfflineRefusal::AgeUnknown)? {
            age if age > max_age => Err(OfflineRefusal::TooOld { age_s: round_up(age), max_age_s: max_age.as_secs() }),
            age => Ok(age),
        }
    }
}

fn round_up(duration: Duration) -> u64 {
    duration.as_secs_f64().ceil() as u64
}

impl Catalog {
    /// Returns the clip if the listing has it, is at most `max_age` old, and shows no expiry that can have passed.
    pub(crate) fn find_confirmed_clip(
        &self,
        clip_id: &str,
        max_age: Duration,
    ) -> Result<(ListedClip, Confirmation), RequestError> {
        if max_age.is_zero() {
            return Err(OfflineRefusal::Disabled.into());
        }
        let record = self.0.confirmation.borrow().clone().ok_or(OfflineRefusal::AgeUnknown)?;
        let age = record.check_age(&UptimeSample::read_current(), max_age)?;
        let is_available = |clip: &ListedClip| clip.expires_at.is_none_or(|time| record.cluster_time + age < time);
        let unknown = RequestError::Refused { reason: RefusalReason::UnknownClip, retry_after: Duration::ZERO };
        let clip = self.find_listed_clip(clip_id).filter(is_available).ok_or(unknown)?;
        Ok((clip, Confirmation { confirmed_at_unix_s: record.cluster_time.0 / 1_000_000, age_s: round_up(age) }))
    }

    /// Returns an upper bound on the coordinator's present time, if a majority has answered since the device's boot.
    pub(crate) fn estimate_cluster_time(&self) -> Option<Timestamp> {
        let record = self.0.confirmation.borrow().clone()?;
        Some(record.cluster_time + UptimeSample::read_current().measure_time_since(&record.queried_at)?)
    }

    /// Concurrent queries can end in any order.
    pub(super) fn record_confirmation(&self, record: ConfirmationRecord) {
        self.0.confirmation.send_if_modified(|current| {
            let is_outdated =
                current.as_ref().is_some_and(|other| other.queried_at.measure_time_since(&record.queried_at).is_some());
            if !is_outdated {
                *current = Some(record);
            }
            !is_outdated
        });
    }

    /// Renews the confirmation while a replica is connected anyway. Runs until the future is dropped.
    pub(crate) async fn run_confirmations(&self, get_max_age: impl Fn() -> Duration) {
        let (mut replicas, mut retry_delay) = (self.0.replicas.subscribe(), RETRY_DELAYS[0]);
        loop {
            drop(replicas.wait_for(|replicas| replicas.find_newest_summary().is_some()).await);
            let (max_age, record) = (get_max_age(), self.0.confirmation.borrow().clone());
            let interval = max_age / RENEWALS_PER_MAX_AGE;
            let age = record.and_then(|record| record.check_age(&UptimeSample::read_current(), interval).ok());
            if max_age.is_zero() {
                _ = replicas.changed().await;
            } else if let Some(age) = age {
                // A timer stops while the device sleeps, but a connection then ends. A new limit is announced too.
                _ = tokio::time::timeout(interval - age, replicas.changed()).await;
            } else {
                if replicas.borrow().find_newest_summary().is_some_and(|summary| summary.is_live) {
                    tokio::time::sleep(MAX_RENEWAL_JITTER.mul_f64(fastrand::f64())).await;
                }
                if self.is_connected() {
                    let is_renewed = matches!(self.synchronize_with_interval(RESPONSE_TIMEOUT).await, Ok(true));
                    retry_delay = if is_renewed { RETRY_DELAYS[0] } else { retry_delay };
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = if is_renewed { retry_delay } else { RETRY_DELAYS[1].min(2 * retry_delay) };
                }
            }
        }
    }
}

#[cfg(test)]
impl Catalog {
    /// Replaces the listing with `clip`, as if a majority had just confirmed that.
    pub(crate) fn set_confirmed_clip(&self, clip: ListedClip) {
        self.0.state.send_modify(|state| state.listing = [clip].into_iter().collect());
        let cluster_time = xorcast_net::get_timestamp();
        self.record_confirmation(ConfirmationRecord { queried_at: UptimeSample::read_current(), cluster_time });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(boot_id: Option<&str>, boot_time_s: u64, uptime_s: u64) -> UptimeSample {
        let [boot_time, uptime] = [boot_time_s, uptime_s].map(Duration::from_secs);
        UptimeSample { uptime, boot_id: boot_id.map(str::to_owned), boot_time }
    }

    fn check_age(queried_at: UptimeSample, now: UptimeSample) -> Result<u64, OfflineRefusal> {
        let record = ConfirmationRecord { queried_at, cluster_time: Timestamp(0) };
        record.check_age(&now, Duration::from_secs(100)).map(|age| age.as_secs())
    }

    #[test]
    fn age_follows_the_uptime_whatever_the_system_clock_says() {
        for boot_time_s in [0, 5000, 900_000] {
            let check = |uptime_s| {
                check_age(create_sample(Some("a"), 5000, 20), create_sample(Some("a"), boot_time_s, uptime_s))
            };
            assert_eq!(check(120), Ok(100));
            assert_eq!(check(121), Err(OfflineRefusal::TooOld { age_s: 101, max_age_s: 100 }));
        }
    }

    #[test]
    fn age_is_unknown_after_a_reboot_although_the_clock_and_the_uptime_fit() {
        for now in [create_sample(Some("b"), 5000, 30), create_sample(None, 5000, 30)] {
            assert_eq!(check_age(create_sample(Some("a"), 5000, 20), now), Err(OfflineRefusal::AgeUnknown));
        }
    }

    #[test]
    fn without_a_boot_id_a_reboot_or_a_step_of_the_clock_makes_the_age_unknown() {
        let check = |boot_time_s, uptime_s| {
            check_age(create_sample(None, 5000, 20), create_sample(None, boot_time_s, uptime_s))
        };
        assert_eq!(check(5001, 30), Ok(10));
        for (boot_time_s, uptime_s) in [(5030, 30), (4000, 30), (5000, 19)] {
            assert_eq!(check(boot_time_s, uptime_s), Err(OfflineRefusal::AgeUnknown));
        }
    }
}
