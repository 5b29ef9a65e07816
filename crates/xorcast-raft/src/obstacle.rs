//! Why a replica does not take part in Raft, and the remedy.

use xorcast_proto::ReplicaIndex;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Obstacle {
    #[error("waiting for replica {0}, to check a data directory that is new or from before a reboot")]
    AbsentReplica(ReplicaIndex),
    #[error("waiting for replica {0}, because all replicas must answer before the added ones get a vote")]
    AbsentReplicaAtGrowth(ReplicaIndex),
    #[error("waiting for origin {0}, whose log archive can have confirmed writes that the running replicas lack")]
    AbsentOrigin(usize),
    #[error("waiting for origin {0}, because no replica has state and its log archive can have that of this cluster")]
    AbsentOriginAtFirstStart(usize),
    #[error("the log archive of origin {0} is empty, so it cannot replace the answer of an absent replica")]
    EmptyArchive(usize),
    #[error("waiting for origin {0} to sync its log archive, which replaces the answer of an absent replica")]
    UnsyncedArchive(usize),
    #[error("conflicting histories: the log archive of origin {0} has writes that the replicas lack")]
    ArchiveConflict(usize),
    #[error("conflicting histories: replica {0} has confirmed writes that other replicas lack")]
    ReplicaConflict(usize),
    #[error("replica {restored} has a restored data directory, but replica {other} has other state")]
    RestoreConflict { restored: usize, other: usize },
}

impl Obstacle {
    pub fn describe_remedy(&self) -> String {
        match self {
            Self::AbsentReplica(index) => format!(
                "Start replica {index}. If its host or disk is lost, start it elsewhere under the same address with an \
                 empty data directory"
            ),
            Self::AbsentReplicaAtGrowth(index) => format!(
                "Start replica {index} with the current cluster.toml, of which latest-cluster.toml in an earlier replica's \
                 data directory is a copy. To correct its address, run `xorcast restore`"
            ),
            Self::AbsentOrigin(index) => format!(
                "Start origin {index}. If its host or disk is lost, start it elsewhere under the same address with an \
                 empty data directory"
            ),
            Self::AbsentOriginAtFirstStart(index) => format!(
                "Start origin {index}; a first start needs every origin in cluster.toml. If the cluster has run before, \
                 start the replicas on their data directories, or run `xorcast restore`"
            ),
            Self::EmptyArchive(_) => "Start all replicas".to_owned(),
            Self::UnsyncedArchive(index) => format!("Check the disk of origin {index}, or start all replicas"),
            Self::ArchiveConflict(index) => format!(
                "To keep those writes, stop all replicas, move their data directories away, and run `xorcast restore \
                 --prefer-origin {index}`. To discard them, stop origin {index}, move the subdirectory `archive` of its data \
                 directory away, and start it"
            ),
            Self::ReplicaConflict(_) => {
                "Stop the replicas whose history you discard, move their data directories away, and start them"
                    .to_owned()
            }
            Self::RestoreConflict { restored, .. } => format!(
                "To use the restore, stop all other replicas, move their data directories away, and start them. To discard \
                 it, do that for replica {restored}"
            ),
        }
    }
}
