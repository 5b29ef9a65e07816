//! A phone restores its cache and its settings after damage, a crash, a deletion or a change of cluster.

use std::fs;
use std::path::Path;

use xorcast_api::Phase;
use xorcast_harness::{PhoneOptions, wait_until};
use xorcast_phone::console::{ClientEvent, Event};
use xorcast_phone::{Battery, Phone, SharingLimits, damage_cache};

use super::*;

const QUOTA_BYTES: u64 = 7_000_000;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);

async fn start_filled_phone(options: xorcast_phone::PhoneOptions) -> Result<Phone> {
    let phone = Phone::start(options).await?;
    phone.set_fill_allowed(true);
    tokio::time::timeout(TIMEOUT, phone.watch_status().wait_for(|status| status.fill.is_complete)).await??;
    Ok(phone)
}

async fn assert_clip_is_served(phone: &Phone, clip_id: &str, content: &[u8]) -> Result<()> {
    let clip = phone.fetch_clip(clip_id, TIMEOUT).await?;
    assert!(xorcast_net::build_loopback_client().get(&clip.url).send().await?.bytes().await? == content);
    Ok(())
}

fn measure_pieces_file(directory: &Path) -> u64 {
    directory.join("pieces").metadata().map_or(0, |metadata| metadata.len())
}

#[tokio::test]
async fn running_phone_downloads_damaged_pieces_again_outside_a_match() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let directory = cluster.phone_launcher.get_data_directory(PHONE);
    let phone = start_filled_phone(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    let stored_bytes = phone.get_status().fill.stored_bytes;
    for (seed, is_live) in [(0, false), (1, true)] {
        phone.set_fill_allowed(is_live);
        if is_live {
            cluster.operator.start_match().await?;
        }
        let damaged_count = damage_cache(&directory, 0.3, seed)?;
        let intact_bytes = stored_bytes - damaged_count * cluster.setup.config.venue.geometry.piece_bytes();
        assert_clip_is_served(&phone, &seed.to_string(), &generate_clip("", seed).content).await?;
        let is_retracted = || async { Ok(count_recorded_bytes(&cluster).await? == intact_bytes) };
        wait_until("the retraction", TIMEOUT, is_retracted).await?;
        assert!(is_live || !phone.get_status().fill.is_complete);

        cluster.operator.api.set_phase(Phase::Placement).await?;
        phone.set_fill_allowed(true);
        let is_repaired = || async { Ok(count_recorded_bytes(&cluster).await? == stored_bytes) };
        wait_until("the repair", RECOVERY_TIMEOUT, is_repaired).await?;
    }
    Ok(())
}

#[tokio::test]
async fn upload_count_survives_a_crash_with_and_without_a_budget() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let sharer = start_filled_phone(cluster.build_app_options(PHONE, 20_000_000)).await?;
    sharer.set_consent(true).await?;
    let requester = Phone::start(cluster.build_app_options(PhoneId(2), 0)).await?;
    cluster.operator.start_match().await?;
    let settings_path = cluster.phone_launcher.get_data_directory(PHONE).join("settings");
    // Only the same phone ID reads the count. In a cluster without servers, it does not displace the sharer.
    let venue = cluster.setup.config.venue.clone();
    let topology = xorcast_cluster::Topology::allocate_loopback(1, 1, venue.cell_count)?;
    let offline_setup = xorcast_cluster::ClusterSetup::generate(venue, topology)?;
    // A copy of the file is what a crash at that moment would leave.
    let read_stored_count = async || -> Result<u64> {
        let options = xorcast_phone::PhoneOptions {
            cluster: offline_setup.config.clone(),
            token: offline_setup.issue_token(xorcast_net::Scope::Phone(PHONE)),
            ..cluster.build_app_options(PhoneId(3), 0)
        };
        fs::create_dir_all(&options.data_directory)?;
        fs::copy(&settings_path, options.data_directory.join("settings"))?;
        let phone = Phone::start(options).await?;
        let uploaded_bytes = phone.get_uploaded_bytes();
        phone.stop().await?;
        Ok(uploaded_bytes)
    };

    sharer.set_sharing_limits(SharingLimits { upload_budget_bytes: Some(1 << 30), ..Default::default() }).await?;
    let sources = requester.fetch_clip("0", TIMEOUT).await?.source_bytes;
    let stored_count = read_stored_count().await?;
    assert!(sources.plain > 0 && stored_count >= sources.plain, "{stored_count} bytes are stored; {sources:?}");

    sharer.set_sharing_limits(SharingLimits::default()).await?;
    assert!(requester.fetch_clip("1", TIMEOUT).await?.source_bytes.plain > 0);
    let is_stored = || async { Ok(read_stored_count().await? == sharer.get_uploaded_bytes()) };
    wait_until("the stored upload count", RECOVERY_TIMEOUT, is_stored).await
}

#[tokio::test]
async fn restarted_phone_scrubs_its_cache_only_while_it_charges_or_if_the_file_is_truncated() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let directory = cluster.phone_launcher.get_data_directory(PHONE);
    let phone = start_filled_phone(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    let stored_bytes = phone.get_status().fill.stored_bytes;
    phone.stop().await?;
    let damaged_bytes = damage_cache(&directory, 0.3, 0)? * cluster.setup.config.venue.geometry.piece_bytes();
    let wait_for_record = async |expected_bytes| {
        wait_until("the record", TIMEOUT, || async { Ok(count_recorded_bytes(&cluster).await? == expected_bytes) })
            .await
    };

    let phone = Phone::start(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    phone.set_battery(Battery { percent: 80, is_charging: false });
    phone.set_fill_allowed(true);
    wait_until("the enrolment", TIMEOUT, || async { Ok(phone.get_status().fill.is_complete) }).await?;
    phone.set_fill_allowed(false);
    assert_eq!(count_recorded_bytes(&cluster).await?, stored_bytes);
    phone.set_battery(Battery { percent: 80, is_charging: true });
    wait_for_record(stored_bytes - damaged_bytes).await?;
    phone.stop().await?;

    fs::File::create(directory.join("pieces"))?;
    let _phone = Phone::start(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    wait_for_record(0).await
}

#[tokio::test]
async fn cache_of_another_cluster_is_never_used_for_a_request() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (previous, cluster) = (start_cluster(20).await?, start_cluster(0).await?);
    let clip = ClipContent { content: vec![7; 100_000].into(), ..generate_clip("0", 0) };
    cluster.operator.publish_clips([clip.clone()]).await?;
    start_filled_phone(previous.build_app_options(PHONE, 100_000_000)).await?.stop().await?;
    Phone::start(cluster.build_app_options(PHONE, 0)).await?.fetch_clip("0", TIMEOUT).await?;
    let source = previous.phone_launcher.get_data_directory(PHONE);
    // Earlier releases did not store the cluster's ID.
    for (id, has_cluster_id) in [(PhoneId(2), false), (PhoneId(3), true)] {
        let options = cluster.build_app_options(id, QUOTA_BYTES);
        fs::create_dir_all(&options.data_directory)?;
        for name in ["pieces", "index", "catalog"].into_iter().chain(has_cluster_id.then_some("cluster-id")) {
            fs::copy(source.join(name), options.data_directory.join(name)).context(name)?;
        }
        let directory = options.data_directory.clone();
        let phone = Phone::start(options).await?;
        assert_eq!(measure_pieces_file(&directory) == 0, has_cluster_id);
        assert_clip_is_served(&phone, "0", &clip.content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn interrupted_eviction_is_finished_at_the_next_start() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let directory = cluster.phone_launcher.get_data_directory(PHONE);
    start_filled_phone(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?.stop().await?;
    let full_bytes = measure_pieces_file(&directory);
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    cluster.operator.wait_for_allocation().await?;
    // The file size limit fails the eviction's first move of a slot, which follows its first commit.
    let script = "trap '' XFSZ; ulimit -f 8; exec \"$@\"";
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", script, "sh", XORCAST, "phone", "--log", "off", "--config"]).arg(cluster.get_config_path());
    command.arg("--data-directory").arg(&directory).arg(format!("--quota-bytes={QUOTA_BYTES}"));
    command.env(xorcast_phone::console::TOKEN_VARIABLE, cluster.build_app_options(PHONE, 0).token.as_str());
    let index = fs::read(directory.join("index.copy"))?;
    let mut child = command.stdout(std::process::Stdio::null()).kill_on_drop(true).spawn()?;
    wait_until("the first commit", TIMEOUT, || async { Ok(fs::read(directory.join("index.copy"))? != index) }).await?;
    child.kill().await?;
    assert_eq!(measure_pieces_file(&directory), full_bytes);

    let phone = Phone::start(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    let is_compacted = || async { Ok(measure_pieces_file(&directory) <= full_bytes * 2 / 3) };
    wait_until("the compaction", Duration::from_secs(20), is_compacted).await?;
    assert!(phone.fetch_clip("1", TIMEOUT).await?.source_bytes.cache > 0);
    Ok(())
}

#[tokio::test]
async fn phone_fills_again_without_consent_after_a_deletion_of_its_directory() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    // A download above 4 MiB needs a file.
    let content = generate_clip("", 2).content.repeat(2);
    let clip = ClipContent { content: content.clone().into(), ..generate_clip("large", 0) };
    cluster.operator.publish_clips([clip]).await?;
    let directory = cluster.phone_launcher.get_data_directory(PHONE);
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, QUOTA_BYTES)).await?;
    let stored_bytes = phone.wait_for_fill().await?;
    fs::remove_dir_all(&directory)?;

    let command = r#"{"command": "request", "tag": 0, "clip_id": "large"}"#;
    phone.send_command(serde_json::from_str(command)?);
    let (mut has_clip, mut has_consent) = (false, true);
    let is_done = |event| {
        match event {
            ClientEvent::Received(clip) => has_clip = clip.hash == xorcast_coding::hash_bytes(&content),
            ClientEvent::Phone(Event::ConsentChanged { is_sharing, .. }) => has_consent = is_sharing,
            ClientEvent::Phone(event @ (Event::Failed { .. } | Event::Refused { .. })) => panic!("{event:?}"),
            _ => {}
        }
        (has_clip && !has_consent).then_some(())
    };
    phone.wait_for_event(is_done).await?;
    let is_filled = || async {
        Ok(measure_pieces_file(&directory) >= stored_bytes && count_recorded_bytes(&cluster).await? == stored_bytes)
    };
    wait_until("the second fill", RECOVERY_TIMEOUT, is_filled).await?;
    assert!(Phone::start(cluster.build_app_options(PHONE, 0)).await.is_err(), "the directory is not locked");
    phone.kill().await;

    let phone = Phone::start(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    assert!(!phone.get_status().has_consent && phone.get_catalog().list_clips().len() == 3);
    assert!(phone.fetch_clip("large", TIMEOUT).await?.source_bytes.cache > 0);
    Ok(())
}

#[tokio::test]
async fn failed_writes_of_the_token_and_the_listing_are_repeated() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let options = cluster.build_app_options(PHONE, 0);
    // A directory under a file's name fails its write.
    let obstacles = ["renewed-token", "catalog.new"].map(|name| options.data_directory.join(name));
    obstacles.iter().try_for_each(fs::create_dir_all)?;
    let phone = Phone::start(options.clone()).await?;
    let token = cluster.setup.issue_token(xorcast_net::Scope::Phone(PHONE));
    phone.update_credentials(options.cluster, token.clone())?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    tokio::time::sleep(Duration::from_secs(3)).await;
    obstacles.iter().try_for_each(fs::remove_dir)?;
    let is_token_stored = || async { Ok(fs::read_to_string(&obstacles[0]).is_ok_and(|text| text == token.as_str())) };
    wait_until("the token", RECOVERY_TIMEOUT, is_token_stored).await?;
    wait_until("the listing", RECOVERY_TIMEOUT, || async { Ok(options.data_directory.join("catalog").exists()) }).await
}

#[tokio::test]
async fn expired_renewal_does_not_replace_a_valid_token() -> Result<()> {
    use xorcast_net::{Claims, Token};

    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let mut options = cluster.build_app_options(PHONE, 0);
    let mut next = xorcast_cluster::ClusterSetup::generate_successor(&options.cluster)?;
    next.config.revision += 1;
    cluster.operator.api.set_config(next.config.to_toml()).await?;
    options.cluster = next.config;
    let claims = Claims { expires_at: xorcast_proto::Timestamp(1), ..options.token.read_unverified_claims()? };
    fs::create_dir_all(&options.data_directory)?;
    fs::write(
        options.data_directory.join("renewed-token"),
        Token::issue(claims, &next.coordinator.token_key).as_str(),
    )?;
    let phone = Phone::start(options).await?;
    assert!(phone.get_catalog().wait_until_synchronized(RECOVERY_TIMEOUT).await);
    Ok(())
}
