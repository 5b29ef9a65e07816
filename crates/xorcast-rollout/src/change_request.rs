//! Decides what a request to replace the configuration means, before any server is asked.

use xorcast_config::{ClusterConfig, InvalidSetting};
use xorcast_proto::ReleaseVersion;

pub struct ChangeRequest {
    pub config: ClusterConfig,
    /// The cluster has already committed a write with the request's idempotency key.
    pub is_repeated: bool,
    /// The request fails if another has committed the same configuration.
    pub is_exclusive: bool,
}

#[derive(Debug, PartialEq)]
pub enum ChangePlan {
    /// Nothing is left to commit.
    Answer { revision: u64 },
    /// The write changes nothing, but supersedes a delayed change that the operator is undoing.
    CommitCurrent,
    /// The configuration has its final revision. The state of the servers decides when it can be committed.
    Commit(Box<ClusterConfig>),
}

#[derive(Debug, thiserror::Error)]
pub enum ChangeError {
    #[error("the revision does not follow the committed one")]
    StaleRevision,
    #[error(transparent)]
    Setting(#[from] InvalidSetting),
    #[error("`min_phone_version` is {min_version}; expected at most the servers' version, {own_version}")]
    MinPhoneVersion { min_version: ReleaseVersion, own_version: ReleaseVersion },
    #[error("`trust` has other keys or another authority; expected the cluster's, or a step of `xorcast keys`")]
    Trust,
}

/// The new revision must follow that of `current`, so that of two concurrent changes only one succeeds. It is then
/// raised to `min_revision`, which skips the revisions that a restore may have lost.
pub fn plan_config_change(
    current: &ClusterConfig,
    min_revision: u64,
    ChangeRequest { config: mut next, is_repeated, is_exclusive }: ChangeRequest,
) -> Result<ChangePlan, ChangeError> {
    if is_repeated && (ClusterConfig { revision: current.revision, ..next.clone() }) == *current {
        return Ok(ChangePlan::Answer { revision: current.revision });
    }
    let is_successor = next.revision == current.revision + 1;
    if next != *current {
        next.revision = next.revision.max(min_revision);
    }
    if is_repeated {
        return Ok(ChangePlan::Answer { revision: next.revision });
    } else if next == *current && !is_exclusive {
        return Ok(ChangePlan::CommitCurrent);
    } else if !is_successor {
        return Err(ChangeError::StaleRevision);
    }
    current.validate_successor(&next)?;
    let (min_version, own_version) = (next.min_phone_version, ReleaseVersion::get_own());
    if min_version > own_version {
        return Err(ChangeError::MinPhoneVersion { min_version, own_version });
    }
    let permitted_trusts = [current.trust.clone(), current.trust.without_previous_keys()];
    if !permitted_trusts.contains(&next.trust) && !current.trust.can_rotate_to(&next.trust) {
        return Err(ChangeError::Trust);
    }
    Ok(ChangePlan::Commit(Box::new(next)))
}

#[cfg(test)]
mod tests {
    use xorcast_config::create_example_config;

    use super::*;

    #[test]
    fn only_the_successor_of_the_committed_revision_is_committed() {
        let current = create_example_config(3, 2);
        let edit_config = |revision| ClusterConfig { revision, max_offline_age_s: 1, ..current.clone() };
        let plan_change = |config, is_repeated, is_exclusive| {
            plan_config_change(&current, 7, ChangeRequest { config, is_repeated, is_exclusive })
        };
        assert_eq!(plan_change(edit_config(2), false, false).unwrap(), ChangePlan::Commit(edit_config(7).into()));
        assert_eq!(plan_change(edit_config(2), true, false).unwrap(), ChangePlan::Answer { revision: 7 });
        let committed = ClusterConfig { revision: 0, ..current.clone() };
        assert_eq!(plan_change(committed, true, true).unwrap(), ChangePlan::Answer { revision: 1 });
        assert_eq!(plan_change(current.clone(), false, false).unwrap(), ChangePlan::CommitCurrent);
        for config in [current.clone(), edit_config(1), edit_config(3)] {
            assert!(matches!(plan_change(config, false, true), Err(ChangeError::StaleRevision)));
        }
    }

    #[test]
    fn invalid_successor_is_rejected_with_its_cause() {
        let current = create_example_config(3, 2);
        let find_error = |edit: fn(&mut ClusterConfig)| {
            let mut config = ClusterConfig { revision: 2, ..current.clone() };
            edit(&mut config);
            plan_config_change(&current, 0, ChangeRequest { config, is_repeated: false, is_exclusive: false }).err()
        };
        assert!(matches!(find_error(|config| config.origins.truncate(1)), Some(ChangeError::Setting(_))));
        let error = find_error(|config| config.min_phone_version.0[0] = 99);
        assert!(matches!(error, Some(ChangeError::MinPhoneVersion { .. })));
        assert!(matches!(
            find_error(|config| config.trust.token_key = config.trust.origin_key),
            Some(ChangeError::Trust)
        ));
    }
}
