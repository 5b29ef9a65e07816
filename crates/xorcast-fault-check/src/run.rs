//! One run: the installation, the fill, the load under faults, and the final reads.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;

use crate::api::Api;
use crate::app::App;
use crate::fan::Fan;
use crate::faults::FaultInjector;
use crate::node::Node;
use crate::options::Options;
use crate::record::{Interval, Key, MIN_MACHINE_STALL_S, Record, get_time, sleep_seconds};
use crate::staff::Staff;
use crate::venue::{COMMAND_LOG, EGRESS_LOG, FRAME_LOG, ORDER_LOG, Venue};

const FILL_TIMEOUT: Duration = Duration::from_secs(300);
/// Bounds a run beyond its load.
const RUN_TIMEOUT: Duration = Duration::from_secs(1200);
/// Ending the match waits about 40 s for the requests of killed phones. A shorter run raises the origins' cap to
/// `FINAL_ORIGIN_MBIT_S` instead, so that it can read all clips.
const MIN_DURATION_FOR_MATCH_END_S: u32 = 60;
const FINAL_ORIGIN_MBIT_S: u32 = 1000;

pub fn record_run(options: Options, directory: &Path) -> Result<Record> {
    let timeout = RUN_TIMEOUT + Duration::from_secs(options.duration_s.into());
    let venue = Arc::new(Venue::create(options, directory)?);
    let task_venue = venue.clone();
    let task = venue.staff_host.runtime.spawn(async move {
        let venue = &task_venue;
        let result = tokio::select! {
            result = tokio::time::timeout(timeout, run_stages(venue)) => result.context("the run has timed out"),
            () = monitor_machine(venue) => unreachable!("the monitor never ends"),
        };
        venue.record_exits();
        // The phones go first, because they would otherwise react to the end of the servers.
        for (nodes, signal) in [(&venue.phones, Signal::SIGKILL), (&venue.servers, Signal::SIGTERM)] {
            venue.check_step(try_join_all(nodes.iter().map(|node| node.end_process(signal))).await);
        }
        result?
    });
    venue.staff_host.runtime.block_on(task)??;
    let mut record = std::mem::take(&mut *venue.lock_record());
    venue.servers.iter().for_each(|node| read_logs(node, &mut record));
    record.link_bytes =
        (0..).zip(venue.phones.iter().map(|node| venue.network.get_received_bytes(node.host.index))).collect();
    Ok(record)
}

async fn run_stages(venue: &Arc<Venue>) -> Result<()> {
    venue.install_servers().await?;
    let staff = Staff { venue, api: Api::create(venue)? };
    let phone_token_ids = staff.prepare_match().await?;
    let mut injector = FaultInjector::new(&staff);
    injector.save_images().await?;
    let apps = (0..venue.options.phone_count).map(|phone| App::create(venue.clone(), phone));
    let fills = run_on_phones(venue, apps.collect::<Result<_>>()?, Fan::fill_phone);
    let fans = tokio::time::timeout(FILL_TIMEOUT, fills).await.context("the phones have not filled their caches")??;
    staff.record_enrolments();
    injector.set_phase("live", "").await?;

    venue.lock_record().load = Interval::new(get_time(), get_time() + f64::from(venue.options.duration_s));
    let crowd = run_on_phones(venue, fans, |mut fan| async move { fan.watch_match().await.map(|()| fan) });
    let (fans, (), ()) = tokio::try_join!(crowd, staff.run_match(&phone_token_ids), injector.run_scenario())?;

    venue.check_step(venue.wait_for_redundancy().await);
    venue.check_step(run_on_phones(venue, fans, |fan| async move { fan.fetch_final_clip().await }).await);
    if venue.options.duration_s >= MIN_DURATION_FOR_MATCH_END_S {
        injector.set_phase("placement", "").await?;
    } else {
        let mbit_s = FINAL_ORIGIN_MBIT_S.to_string();
        staff.write_by_command(Key::OriginCap, &mbit_s, &format!("config set origin_mbit_s={mbit_s}")).await?;
    }
    venue.check_step(staff.read_final_state().await);
    Ok(())
}

/// Runs `run_task` for each phone's input on that phone's host.
async fn run_on_phones<I, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    venue: &Venue,
    inputs: Vec<I>,
    run_task: impl Fn(I) -> F,
) -> Result<Vec<T>> {
    let tasks: Vec<_> =
        venue.phones.iter().zip(inputs).map(|(node, input)| node.host.runtime.spawn(run_task(input))).collect();
    try_join_all(tasks.into_iter().map(|task| async { task.await? })).await
}

async fn monitor_machine(venue: &Venue) {
    const PERIOD_S: f64 = 0.05;
    loop {
        let due_s = get_time() + PERIOD_S;
        sleep_seconds(PERIOD_S).await;
        if get_time() - due_s > MIN_MACHINE_STALL_S {
            venue.lock_record().machine_stalls.push(Interval::end_now(due_s));
        }
        venue.record_exits();
    }
}

/// Adds the server's CSV logs to the record. A row that a kill has truncated is skipped.
fn read_logs(node: &Node, record: &mut Record) {
    let read_rows = |name: &str, column_count: usize| {
        let text = std::fs::read_to_string(node.directory.join(name)).unwrap_or_default();
        let parse_row = |line: &str| line.split(',').map(|field| field.parse().unwrap_or(f64::NAN)).collect::<Vec<_>>();
        text.lines().map(parse_row).filter(|row| row.len() == column_count).collect::<Vec<_>>()
    };
    for row in read_rows(ORDER_LOG, 4) {
        record.orders.entry(row[2] as u64).or_default().push(row[0]);
    }
    for row in read_rows(EGRESS_LOG, 2) {
        *record.origin_bytes.entry(row[0] as u64).or_default() += row[1] as u64;
    }
    for row in read_rows(FRAME_LOG, 6) {
        *record.bus_bytes.entry(row[1] as u64).or_default().entry(row[0] as u64).or_default() += row[3] as u64;
    }
    for row in read_rows(COMMAND_LOG, 5).into_iter().filter(|row| row[4] > 0.0) {
        record.transmissions.entry(row[2] as u64).or_default().push(row[0]);
    }
}
