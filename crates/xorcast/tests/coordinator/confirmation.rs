//! A placement report is confirmed by all replicas, or by a majority and an origin's archive.

use anyhow::Result;
use xorcast_harness::NodeId;
use xorcast_proto::{CellId, PhoneId};

use crate::scripted_phone::{ScriptedPhone, list_holdings};
use crate::{TIMEOUT, connect_to_replica, start_cluster};

/// Repeats a report until it is confirmed, because a slow machine can miss the timeout of one.
async fn wait_for_confirmation(phone: &mut ScriptedPhone, sequence: &mut u64) -> Result<()> {
    let repeat_report = async {
        loop {
            *sequence += 1;
            if phone.confirm_placement(*sequence, Vec::new()).await? {
                return Ok(());
            }
        }
    };
    tokio::time::timeout(TIMEOUT, repeat_report).await?
}

#[tokio::test]
async fn report_without_an_archive_or_all_replicas_is_recorded_but_unconfirmed() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let (mut phone, mut sequence) = (ScriptedPhone::connect(&cluster.setup, 0, PhoneId(1)).await?, 0);
    let holdings = list_holdings(&phone.request_assignment(CellId(0)).await?);
    for origin in 0..cluster.setup.config.origins.len() {
        cluster.kill_node(NodeId::Origin(origin)).await;
    }
    wait_for_confirmation(&mut phone, &mut sequence).await?;

    cluster.kill_node(NodeId::Coordinator(2)).await;
    sequence += 1;
    assert!(!phone.confirm_placement(sequence, holdings.clone()).await?);
    let record = connect_to_replica(&cluster, 1)?.get_phone_placement(PhoneId(1)).await?;
    assert_eq!(record.map(|record| record.holdings.len()), Some(holdings.len()));

    cluster.recover_node(NodeId::Origin(0)).await?;
    wait_for_confirmation(&mut phone, &mut sequence).await
}
