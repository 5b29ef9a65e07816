//! Selects the log to restore, and lists what the other sources have beyond it.

use std::collections::BTreeSet;
use std::io;

use xorcast_config::ClusterConfig;
use xorcast_raft::{ReplayedLog, select_longest_archive};

use super::sources::{Source, SourceKind, parse_stored_config};
use crate::venue::SharedVenue;

type Log = ReplayedLog<SharedVenue>;

/// Returns the index of the source to restore, or `None` for the backup.
///
/// The operator's preference, or else a discarded log that the operator has named, excludes the sources without its entries.
/// A backup that lacks only entries without an effect gives way to the source, so that no origin keeps a discarded log.
pub fn select_source(backup: Option<&Log>, sources: &[Source], preferred_origin: Option<usize>) -> Option<usize> {
    let preferred_sources = match preferred_origin {
        Some(index) => Vec::from_iter(sources.iter().find(|source| source.origin_index == Some(index))),
        None => Vec::from_iter(sources.iter().filter(|source| source.kind == SourceKind::DiscardedLog)),
    };
    let candidates = sources.iter().enumerate().filter(|(_, source)| {
        preferred_sources.is_empty() || preferred_sources.iter().any(|other| has_entries_of(&source.log, other))
    });
    let is_replaced = |source: &Source| {
        candidates.clone().any(|(_, other)| other.status.generation.replaces(&source.status.generation))
    };
    let latest = candidates.clone().filter(|(_, source)| !is_replaced(source));
    let (indexes, statuses): (Vec<_>, Vec<_>) = latest.map(|(index, source)| (index, source.status.clone())).unzip();
    let index = indexes[select_longest_archive(&statuses)?];
    let is_equivalent = |backup: &Log| {
        let [own, other] = [backup, &sources[index].log].map(|log| log.application.read_state());
        own.describe_lost_writes(&other).is_empty() && other.describe_lost_writes(&own).is_empty()
    };
    backup.is_none_or(|backup| is_discarded(backup, &sources[index]) && is_equivalent(backup)).then_some(index)
}

/// Describes the writes of `sources` that a restore of `log` with `config` discards.
pub fn list_losses(log: &Log, config: &ClusterConfig, sources: &[Source]) -> io::Result<Vec<String>> {
    let discarded = Vec::from_iter(sources.iter().filter(|source| is_discarded(log, source)));
    let mut losses = Vec::new();
    let mut listed_writes = BTreeSet::new();
    for (index, source) in discarded.iter().enumerate() {
        let server_name = &source.server_name;
        let generation = &source.status.generation;
        let is_later_generation = log.get_generation().is_some_and(|own| generation.replaces(own));
        let is_undone = |other: &Source| other.kind == SourceKind::DiscardedLog && has_entries_of(log, other);
        if is_later_generation && source.kind == SourceKind::RunningArchive && sources.iter().any(is_undone) {
            losses.push(format!("the restore that has begun {generation}, which {server_name} archives now"));
        }
        // A source that lags behind another has writes that the other has overridden.
        let is_covered = discarded.iter().enumerate().any(|(other_index, other)| {
            has_entries_of(&other.log, source) && (other_index < index || !has_entries_of(&source.log, other))
        });
        if is_covered {
            continue;
        }
        let mut writes = log.application.read_state().describe_lost_writes(&source.log.application.read_state());
        // Of two diverged histories, the configuration with the higher revision lacks the changes of the other.
        if !is_later_generation && has_diverged(log, source) {
            for stored in [parse_stored_config(log)?, parse_stored_config(&source.log)?].into_iter().flatten() {
                let changes = config.list_changes(&stored).join(", ");
                if !changes.is_empty() {
                    writes.push(format!("revision {} of the configuration, which changes {changes}", stored.revision));
                }
            }
        }
        let new_writes = writes.into_iter().filter(|write| listed_writes.insert(write.clone()));
        losses.extend(new_writes.map(|write| format!("{write} ({server_name})")));
    }
    Ok(losses)
}

/// Returns whether `log` has the committed entries of `source`, directly or through a restore that has replayed all of it.
fn has_entries_of(log: &Log, source: &Source) -> bool {
    let other_id = source.status.generation.id;
    log.get_generation().is_some_and(|generation| match generation.id == other_id {
        true => log.supersedes_log(&source.log),
        false => generation.has_replayed(other_id, source.log.get_position()),
    })
}

/// Returns whether `source` has entries that `log` lacks. Those that an earlier restore has discarded count only if the
/// operator has named the source.
pub fn is_discarded(log: &Log, source: &Source) -> bool {
    match source.kind {
        SourceKind::RunningArchive => !log.includes_archive(&source.status),
        SourceKind::DiscardedLog | SourceKind::NamedArchive | SourceKind::Replica => !has_entries_of(log, source),
    }
}

/// Returns whether `log` has entries that `source` lacks. A backup of format version 4 or earlier precedes every source.
fn has_diverged(log: &Log, source: &Source) -> bool {
    log.get_status().is_some_and(|status| !source.log.includes_archive(&status))
}
