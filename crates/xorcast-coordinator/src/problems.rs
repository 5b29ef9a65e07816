//! The faults of servers that only an operator can repair, each with its remedy.

use xorcast_api::{Problem, ServerVersion};
use xorcast_net::{NodeReport, SampleError, Survey};

use crate::context::{ClockState, Context};

pub fn list_server_problems(context: &Context) -> Vec<Problem> {
    let own_index = context.peers.own_index;
    let describe_wait = |replica| Problem {
        summary: format!(
            "Replica {own_index} has rebooted or has a new data directory, and cannot vote until replica {replica} answers"
        ),
        remedy: format!(
            "Start replica {replica}. If its host or disk is lost, start it elsewhere under the same address with an empty \
             data directory"
        ),
    };
    let mut problems: Vec<_> = context.raft.list_awaited_replicas().into_iter().map(describe_wait).collect();

    let (replicas, origins) = (context.replica_survey.borrow().clone(), context.origin_survey.lock().clone());
    problems.extend(replicas.list_disagreements(&context.get_latest_config()).into_iter().map(|difference| Problem {
        summary: format!("Replica {own_index} refuses a replica with another configuration: {difference}"),
        remedy: "Give every server the same cluster.toml, and restart those that had another".to_owned(),
    }));
    problems
        .extend(list_incompatible_servers("replica", &replicas).chain(list_incompatible_servers("origin", &origins)));
    match *context.clock_state.borrow() {
        ClockState::Unknown => {}
        ClockState::Wrong { offset_s } => problems.push(describe_clock(&format!("replica {own_index}"), offset_s)),
        ClockState::Confirmed => {
            problems.extend(list_wrong_clocks("replica", &replicas).chain(list_wrong_clocks("origin", &origins)))
        }
    }
    problems
}

fn list_incompatible_servers(role: &str, survey: &Survey) -> impl Iterator<Item = Problem> {
    let indexes = (0..survey.0.len()).filter(|&index| matches!(survey.0[index], Err(SampleError::Incompatible)));
    indexes.map(move |index| Problem {
        summary: format!("The release of {role} {index} has another protocol, so it takes no part in the cluster"),
        remedy: format!("Install the same release on {role} {index} as on the other servers"),
    })
}

fn list_wrong_clocks(role: &str, survey: &Survey) -> impl Iterator<Item = Problem> {
    let samples = survey.0.iter().zip(survey.to_system_clocks().0).enumerate();
    samples.filter_map(move |(index, (sample, system_sample))| {
        let wrong_sample = sample.iter().chain(&system_sample).find(|sample| sample.excludes_clock_offset(0.0))?;
        Some(describe_clock(&format!("{role} {index}"), wrong_sample.clock_offset_s))
    })
}

fn describe_clock(server: &str, offset_s: f64) -> Problem {
    let direction = if offset_s > 0.0 { "ahead" } else { "behind" };
    Problem {
        summary: format!("The clock of {server} is {:.1} s {direction}", offset_s.abs()),
        remedy: format!("Correct the system clock of {server}; it needs no restart"),
    }
}

/// Indexed by origin; `None` if the origin does not answer.
pub fn list_origin_versions(context: &Context) -> Vec<Option<ServerVersion>> {
    context.origin_survey.lock().0.iter().map(|sample| Some(describe_version(&sample.as_ref().ok()?.report))).collect()
}

pub fn describe_version(report: &NodeReport) -> ServerVersion {
    ServerVersion { version: report.version.clone(), config_revision: report.config_revision }
}
