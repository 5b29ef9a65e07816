//! Pauses, resumptions, jumps and refusals of plays, through the library, the gateway and the console.

use std::cell::OnceCell;
use std::time::Instant;

use xorcast_harness::{PhoneOptions, ProcessKind, wait_until};
use xorcast_net::build_loopback_client;
use xorcast_phone::console::{Booking, ClientEvent, Command, Event};
use xorcast_phone::{ClipStream, Phone, RefusalReason, RequestError};

use super::*;

const CLIP_ID: &str = "goal";
const DURATION_S: u64 = 600;
/// The origin needs 60 s for the clip, so a play is open throughout a test.
const SLOW_ORIGIN_MBIT_S: f64 = 0.4;
const DEADLINE_S: f64 = 90.0;

async fn publish_clip(cluster: &LocalCluster, clip_id: &str, seed: u64, duration_s: u64) -> Result<()> {
    std::fs::write(cluster.get_directory().join(clip_id), generate_clip("", seed).content)?;
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(["clip", "publish", clip_id, "--duration", &duration_s.to_string()]);
    let output = command.current_dir(cluster.get_directory()).output().await?;
    anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn start_venue(origin_mbit_s: f64) -> Result<LocalCluster> {
    let venue = VenueParameters {
        cell_count: 1,
        origin_mbit_s,
        deadline_s: DEADLINE_S,
        tolerated_cell_outages: 0,
        tolerated_moving_share: 0.0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    publish_clip(&cluster, CLIP_ID, 0, DURATION_S).await?;
    cluster.operator.start_match().await?;
    Ok(cluster)
}

async fn start_app(cluster: &LocalCluster) -> Result<Phone> {
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await?;
    let mut status = phone.watch_status();
    tokio::time::timeout(TIMEOUT, status.wait_for(|status| status.connected_replica_count > 0)).await??;
    Ok(phone)
}

async fn wait_for_open_requests(cluster: &LocalCluster, expected_count: usize) -> Result<()> {
    let has_count = async || Ok(cluster.operator.api.get_status().await?.open_request_count == expected_count);
    wait_until(&format!("{expected_count} open requests"), TIMEOUT, has_count).await
}

fn get_offset(position_s: u64) -> usize {
    CLIP_BYTES * position_s as usize / DURATION_S as usize
}

/// Checks some bytes at `position_s` against the first version.
async fn read_position(stream: &ClipStream, position_s: u64) -> Result<(), RequestError> {
    let bytes = stream.read_bytes(get_offset(position_s) as u64, 100).await?;
    assert!(!bytes.is_empty() && generate_clip("", 0).content[get_offset(position_s)..].starts_with(&bytes));
    Ok(())
}

#[tokio::test]
async fn library_resumes_and_jumps_in_its_version_after_a_replacement_and_a_takedown_and_is_refused_after_the_match()
-> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_venue(SLOW_ORIGIN_MBIT_S).await?;
    let phone = start_app(&cluster).await?;
    let stream = phone.play_clip(CLIP_ID, false).wait_for_stream().await?;
    read_position(&stream, 0).await?;
    stream.pause();
    wait_for_open_requests(&cluster, 0).await?;
    stream.resume(Duration::ZERO).await?;
    wait_for_open_requests(&cluster, 1).await?;

    publish_clip(&cluster, CLIP_ID, 1, DURATION_S).await?;
    stream.seek_to(Duration::from_secs(100));
    stream.wait_for_booking().await?;
    read_position(&stream, 100).await?;

    stream.pause();
    cluster.operator.api.take_down_clips(&[CLIP_ID.to_owned()]).await?;
    wait_for_open_requests(&cluster, 0).await?;
    stream.resume(Duration::from_secs(200)).await?;
    read_position(&stream, 200).await?;

    stream.pause();
    wait_for_open_requests(&cluster, 0).await?;
    cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    for result in [stream.resume(Duration::from_secs(100)).await, read_position(&stream, DURATION_S - 1).await] {
        assert!(matches!(result, Err(RequestError::Refused { reason: RefusalReason::Closed, .. })), "{result:?}");
    }
    Ok(read_position(&stream, 100).await?)
}

#[tokio::test]
async fn gateway_refuses_a_resumption_without_coordinators_and_admits_its_repetition() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_venue(SLOW_ORIGIN_MBIT_S).await?;
    let (phone, client) = (start_app(&cluster).await?, build_loopback_client());
    let mut events = client.get(format!("{}/plays/{CLIP_ID}", phone.get_gateway_url())).send().await?;
    let mut text = String::new();
    let mut wait_for_text = async |expected: &str| -> Result<String> {
        while !text.contains(expected) {
            text += str::from_utf8(&events.chunk().await?.with_context(|| format!("no {expected} in {text}"))?)?;
        }
        Ok(std::mem::take(&mut text))
    };
    let first_lines = wait_for_text("readable").await?;
    let Event::Accepted { url, .. } = serde_json::from_str(first_lines.lines().next().context("no event")?)? else {
        anyhow::bail!("expected accepted, got {first_lines}");
    };
    let report_state = async |query: &str| client.post(format!("{url}?{query}")).send().await;
    assert_eq!(report_state("state=playing").await?.status(), 400);
    assert_eq!(report_state("state=paused").await?.status(), 204);
    wait_for_text(r#""state":"released""#).await?;
    wait_for_open_requests(&cluster, 0).await?;

    let replicas = cluster.list_nodes(ProcessKind::Coordinator);
    replicas.iter().for_each(|&replica| cluster.pause_node(replica));
    let refusal = report_state("state=playing&position_s=100").await?;
    assert_eq!((refusal.status().as_u16(), refusal.headers()["Xorcast-Refusal"].to_str()?), (503, "unavailable"));
    assert!(refusal.headers().contains_key("Retry-After"));
    wait_for_text(r#""state":"refused""#).await?;
    for replica in replicas {
        cluster.recover_node(replica).await?;
    }
    let is_admitted = async || Ok(report_state("state=playing&position_s=100").await?.status() == 204);
    wait_until("the admission", TIMEOUT, is_admitted).await?;
    let (start, end) = (get_offset(100), get_offset(101));
    let response = client.get(&url).header("Range", format!("bytes={start}-{}", end - 1)).send().await?;
    assert!(response.bytes().await? == generate_clip("", 0).content[start..end]);
    drop(events);
    wait_for_open_requests(&cluster, 0).await
}

#[tokio::test]
async fn console_reports_the_bookings_and_the_sources_of_a_cancelled_play() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_venue(SLOW_ORIGIN_MBIT_S).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, 0)).await?;
    phone.wait_for_fill().await?;
    phone.send_command(Command::Play { tag: 7, clip_id: CLIP_ID.to_owned(), allows_low_rendition: false });
    let select_prefix = |event| if let ClientEvent::Readable { prefix, .. } = event { Some(prefix) } else { None };
    let (byte_count, hash) = phone.wait_for_event(select_prefix).await?;
    assert_eq!(hash, xorcast_coding::hash_bytes(&generate_clip("", 0).content[..byte_count as usize]));
    for (command, expected) in [
        (Command::Pause { tag: 7 }, Booking::Released),
        (Command::Resume { tag: 7, position_ms: 0 }, Booking::Booked),
        (Command::Seek { tag: 7, position_ms: 100_000 }, Booking::Booked),
    ] {
        phone.send_command(command);
        let select_state = |event| match event {
            ClientEvent::Phone(Event::Booking { tag: 7, state, .. }) => Some(state),
            _ => None,
        };
        assert_eq!(phone.wait_for_event(select_state).await?, expected);
    }
    phone.send_command(Command::Cancel { tag: 7 });
    let select_sources = |event| match event {
        ClientEvent::Phone(Event::Cancelled { tag: 7, sources }) => sources,
        _ => None,
    };
    assert!(phone.wait_for_event(select_sources).await?.origin >= byte_count);
    wait_for_open_requests(&cluster, 0).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark: prints the time from a call to the first verified byte"]
async fn measure_startup_of_each_interface() -> Result<()> {
    const CLIP_COUNT: u64 = 30;
    let cluster = start_venue(20.0).await?;
    for index in 0..CLIP_COUNT * 6 {
        publish_clip(&cluster, &index.to_string(), index + 1, 60).await?;
    }
    let (phone, client) = (start_app(&cluster).await?, build_loopback_client());
    let mut process = cluster.start_phone(PhoneOptions::new(PhoneId(2), 0)).await?;
    process.wait_for_fill().await?;
    let mut times = std::collections::BTreeMap::<_, Vec<_>>::new();
    for tag in 0..CLIP_COUNT * 6 {
        tokio::time::sleep(Duration::from_millis(100 + fastrand::u64(..100))).await;
        let (clip_id, is_play, started_at) = (tag.to_string(), tag % 2 == 0, Instant::now());
        let interface = ["library", "gateway", "console"][tag as usize / 2 % 3];
        if interface == "library" {
            let request = if is_play { phone.play_clip(&clip_id, false) } else { phone.request_clip(&clip_id) };
            request.wait_for_stream().await?.read_bytes(0, 1).await?;
        } else if interface == "gateway" {
            let route = if is_play { "plays" } else { "streams" };
            let mut events = client.get(format!("{}/{route}/{clip_id}", phone.get_gateway_url())).send().await?;
            let chunk = events.chunk().await?.context("no event")?;
            let event: serde_json::Value = serde_json::from_str(str::from_utf8(&chunk)?.lines().next().unwrap())?;
            client.get(event["url"].as_str().context("no url")?).send().await?.chunk().await?;
        } else {
            process.send_command(match is_play {
                true => Command::Play { tag, clip_id, allows_low_rendition: false },
                false => Command::Request { tag, clip_id, allows_low_rendition: false, is_streaming: true },
            });
            let is_readable = |event| matches!(event, ClientEvent::Readable { tag: other, .. } if other == tag);
            process.wait_for_event(|event| is_readable(event).then_some(())).await?;
            process.send_command(Command::Cancel { tag });
        }
        times.entry((interface, if is_play { "play" } else { "request" })).or_default().push(started_at.elapsed());
    }
    for (name, mut times) in times {
        times.sort();
        println!("{name:?}: median {:.1?}, maximum {:.1?}", times[times.len() / 2], times[times.len() - 1]);
    }
    Ok(())
}

/// journal/bugs/paused-play-blocks-offline-play.md
#[tokio::test]
async fn offline_play_is_readable_beside_a_paused_play_of_its_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_venue(SLOW_ORIGIN_MBIT_S).await?;
    let phone = start_app(&cluster).await?;
    let paused_stream = phone.play_clip(CLIP_ID, false).wait_for_stream().await?;
    paused_stream.pause();
    wait_for_open_requests(&cluster, 0).await?;
    cluster.operator.api.set_phase(xorcast_api::Phase::Placement).await?;
    // The origin learns of the phase a moment later.
    let offline_stream = OnceCell::new();
    let start_offline_play = async || {
        let result = phone.play_offline_clip(CLIP_ID, false).wait_for_stream().await;
        Ok(result.is_ok_and(|stream| offline_stream.set(stream).is_ok()))
    };
    wait_until("the offline play", TIMEOUT, start_offline_play).await?;
    let response = build_loopback_client().get(&offline_stream.get().unwrap().url).send().await?;
    assert!(tokio::time::timeout(TIMEOUT, response.bytes()).await?? == generate_clip("", 0).content);
    Ok(())
}

/// See journal/bugs/expired-token-ends-resumption.md.
#[tokio::test]
async fn play_resumes_after_its_token_has_expired() {
    use xorcast_net::{Claims, Scope, Token};

    let _permit = acquire_cluster_permit().await;
    let cluster = start_venue(SLOW_ORIGIN_MBIT_S).await.unwrap();
    let phone = start_app(&cluster).await.unwrap();
    let stream = phone.play_clip(CLIP_ID, false).wait_for_stream().await.unwrap();
    stream.pause();
    wait_for_open_requests(&cluster, 0).await.unwrap();
    let token = Token::issue(Claims::new(Scope::Phone(PHONE), Duration::ZERO), &cluster.setup.coordinator.token_key);
    phone.update_credentials(cluster.setup.config.clone(), token).unwrap();
    let has_rejection = async || Ok(phone.get_status().rejection.is_some());
    wait_until("the token's rejection", TIMEOUT, has_rejection).await.unwrap();
    stream.resume(Duration::from_secs(100)).await.expect("the play does not resume");
}
