//! A new read of the gateway gets a clip's current version or a refusal.

use std::net::SocketAddr;

use futures_util::future::try_join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use xorcast_harness::{NodeId, PhoneOptions, wait_until};
use xorcast_net::{Claims, Rejection, Scope, Token, TokenError, build_loopback_client};
use xorcast_phone::{CatalogClip, Phone};

use super::*;

/// Forwards connections to `target`, and closes them while `is_link_up` is `false`.
pub async fn start_proxy(target: String, is_link_up: watch::Receiver<bool>) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (mut server, mut is_link_up) = (TcpStream::connect(&target).await.unwrap(), is_link_up.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_link_up.wait_for(|is_up| !is_up) => {}
                    _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
                }
            });
        }
    });
    Ok(address)
}

/// Sends `METHOD URL` of each element at once, and returns the statuses. `REVALIDATE` is a conditional `GET`.
async fn fetch_statuses(reads: &[(&str, &str)]) -> Result<Vec<u16>> {
    let client = build_loopback_client();
    let requests = reads.iter().map(|&(method, url)| match method {
        "GET" => client.get(url).send(),
        "HEAD" => client.head(url).send(),
        _ => client.get(url).header("if-none-match", "*").send(),
    });
    Ok(try_join_all(requests).await?.iter().map(|response| response.status().as_u16()).collect())
}

#[tokio::test]
async fn phone_that_missed_a_takedown_refuses_every_route_and_waits_for_its_connections() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(4).await?;
    let (mut options, is_link_up) = (cluster.build_app_options(PHONE, 0), watch::Sender::new(true));
    for replica in &mut options.cluster.coordinators {
        replica.phone_address = start_proxy(replica.phone_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = Phone::start(options.clone()).await?;
    cluster.operator.start_match().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let [played_url, unread_url] = ["1", "2"].map(|clip_id| phone.get_catalog().find_clip(clip_id).unwrap().url);
    let [open_url, stream_url, current_url] =
        ["clips/0", "streams/0", "clips/3"].map(|path| format!("{}/{path}", phone.get_gateway_url()));
    let _played_clip = phone.fetch_clip("1", TIMEOUT).await?;
    cluster.pause_node(NodeId::Origin(0));
    let client = build_loopback_client();
    let (open_download, current_download) =
        tokio::try_join!(client.get(&open_url).send(), client.get(&current_url).send())?;
    let reads = [
        ("GET", &*open_url),
        ("HEAD", &open_url),
        ("HEAD", &stream_url),
        ("HEAD", &unread_url),
        ("REVALIDATE", &unread_url),
        ("GET", &current_url),
        ("GET", &played_url),
    ];
    assert_eq!(fetch_statuses(&reads[..6]).await?, [200, 200, 200, 200, 304, 200]);

    is_link_up.send_replace(false);
    wait_until("the disconnection", TIMEOUT, async || Ok(phone.get_status().connected_replica_count == 0)).await?;
    cluster.operator.api.take_down_clips(&["0", "1", "2"].map(str::to_owned)).await?;
    assert_eq!(fetch_statuses(&reads).await?, [503; 7]);

    let reconnect_phone = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        is_link_up.send_replace(true);
        Ok(phone.update_credentials(options.cluster, options.token)?)
    };
    let (statuses, ()) = tokio::try_join!(fetch_statuses(&reads[..6]), reconnect_phone)?;
    assert_eq!(statuses, [404, 404, 404, 404, 404, 200]);
    assert_eq!(fetch_statuses(&reads[6..]).await?, [404]);

    cluster.recover_node(NodeId::Origin(0)).await?;
    assert!(open_download.bytes().await? == generate_clip("0", 0).content);
    assert!(current_download.bytes().await? == generate_clip("3", 3).content);
    Ok(())
}

#[tokio::test]
async fn completed_request_of_the_console_does_not_admit_the_listed_url() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, 0)).await?;
    cluster.operator.start_match().await?;
    for clip_id in ["0", "1"] {
        phone.request_clip(clip_id).await?;
    }
    let (client, catalog_url) = (build_loopback_client(), format!("{}/catalog", phone.gateway_url.as_ref().unwrap()));
    let listing: serde_json::Value = client.get(catalog_url).send().await?.json().await?;
    let [replaced_url, current_url] = [0, 1].map(|index| listing["clips"][index]["url"].as_str().unwrap());
    cluster.operator.publish_clips([generate_clip("0", 7)]).await?;
    assert_eq!(client.get(replaced_url).send().await?.status(), 404);
    for (url, seed) in [(current_url.to_owned(), 1), (replaced_url.replace("/catalog/", "/"), 0)] {
        assert!(client.get(url).send().await?.error_for_status()?.bytes().await? == generate_clip("", seed).content);
    }
    Ok(())
}

#[tokio::test]
async fn pin_outlasts_a_replacement_but_no_takedown_that_a_publication_follows() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let (mut options, is_link_up) = (cluster.build_app_options(PHONE, 0), watch::Sender::new(true));
    for replica in &mut options.cluster.coordinators {
        replica.phone_address = start_proxy(replica.phone_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = Phone::start(options.clone()).await?;
    cluster.operator.start_match().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let [taken_down_url, replaced_url] = ["0", "1"].map(|clip_id| phone.get_catalog().find_clip(clip_id).unwrap().url);
    for url in [&taken_down_url, &replaced_url] {
        build_loopback_client().get(url).send().await?.error_for_status()?.bytes().await?;
    }

    // The phone gets no listing that lacks the clip.
    is_link_up.send_replace(false);
    wait_until("the disconnection", TIMEOUT, async || Ok(phone.get_status().connected_replica_count == 0)).await?;
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    let uploads = [generate_clip("0", 7), generate_clip("1", 8)].map(|clip| cluster.operator.upload_clip(clip));
    cluster.operator.api.publish_clips(&try_join_all(uploads).await?).await?;
    is_link_up.send_replace(true);
    phone.update_credentials(options.cluster, options.token)?;
    let is_updated = async || Ok(phone.get_catalog().list_clips().iter().all(|clip| clip.version == 2));
    wait_until("the new listing", TIMEOUT, is_updated).await?;
    let is_released = async || Ok(fetch_statuses(&[("GET", &taken_down_url)]).await? == [404]);
    wait_until("the release of the pin", Duration::from_secs(10), is_released).await?;
    let current_url = phone.get_catalog().find_clip("0").unwrap().url;
    assert_eq!(fetch_statuses(&[("GET", &replaced_url), ("GET", &current_url)]).await?, [200, 200]);
    Ok(())
}

#[tokio::test]
async fn clip_with_pins_of_several_kinds_counts_once_against_the_size_limit() -> Result<()> {
    const CLIP_COUNT: u64 = 8;
    const PAGE_ORIGIN: &str = "https://app.example";
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(CLIP_COUNT).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 40_000_000)).await?;
    phone.allow_web_origin(PAGE_ORIGIN)?;
    phone.set_fill_allowed(true);
    wait_until("the fill", TIMEOUT, async || Ok(phone.get_status().fill.is_complete)).await?;
    cluster.operator.start_match().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let (client, clips, mut streams) = (build_loopback_client(), phone.get_catalog().list_clips(), Vec::new());
    for clip in &clips {
        client.get(&clip.url).send().await?.error_for_status()?.bytes().await?;
        let request = client.get(format!("{}/streams/{}", phone.get_gateway_url(), clip.clip_id));
        streams.push(request.header("origin", PAGE_ORIGIN).send().await?.error_for_status()?);
    }

    // Only a pinned URL can be read without an admission.
    cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    let reads = Vec::from_iter(clips.iter().map(|clip| ("GET", clip.url.as_str())));
    assert_eq!(fetch_statuses(&reads).await?, [200; CLIP_COUNT as usize]);
    Ok(())
}

/// journal/bugs/stale-listing-serves-other-clip.md
#[tokio::test]
async fn unlisted_id_that_ends_with_an_extension_names_no_other_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let (mut options, is_link_up) = (cluster.build_app_options(PHONE, 0), watch::Sender::new(true));
    for replica in &mut options.cluster.coordinators {
        replica.phone_address = start_proxy(replica.phone_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = Phone::start(options.clone()).await?;
    cluster.operator.start_match().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    is_link_up.send_replace(false);
    wait_until("the disconnection", TIMEOUT, async || Ok(phone.get_status().connected_replica_count == 0)).await?;
    cluster.operator.publish_clips([generate_clip("0.webm", 7)]).await?;

    let read_clip = async |name: &str| {
        let response = build_loopback_client().get(format!("{}/clips/{name}", phone.get_gateway_url())).send().await?;
        anyhow::Ok(response.error_for_status()?.bytes().await?)
    };
    let reconnect_phone = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        is_link_up.send_replace(true);
        Ok(phone.update_credentials(options.cluster, options.token)?)
    };
    let (bytes, ()) = tokio::try_join!(read_clip("0.webm"), reconnect_phone)?;
    assert!(bytes == generate_clip("", 7).content, "the name has served another clip");
    assert!(read_clip("0.mp4").await? == generate_clip("", 0).content);
    Ok(())
}

/// journal/bugs/gateway-stem-serves-other-clip.md
#[tokio::test]
async fn taken_down_id_that_ends_with_an_extension_names_no_other_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await?;
    let build_clip =
        |clip_id, content: &'static str| ClipContent { content: content.into(), ..generate_clip(clip_id, 0) };
    cluster.operator.publish_clips([build_clip("goal", "stem"), build_clip("goal.mp4", "first")]).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let get_url = |phone: &Phone, name: &str| format!("{}/clips/{name}", phone.get_gateway_url());
    let read_clip = async |name: &str| {
        let response = build_loopback_client().get(get_url(&phone, name)).send().await?;
        anyhow::Ok(response.error_for_status()?.text().await?)
    };
    assert_eq!(read_clip("goal.mp4").await?, "first");

    cluster.operator.api.take_down_clips(&["goal.mp4".to_owned()]).await?;
    let new_phone = Phone::start(cluster.build_app_options(PhoneId(2), 0)).await?;
    assert!(new_phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    for url in [&phone, &new_phone].map(|phone| get_url(phone, "goal.mp4")) {
        assert_eq!(fetch_statuses(&[("HEAD", &url), ("GET", &url)]).await?, [404, 404]);
    }
    assert_eq!(read_clip("goal.webm").await?, "stem");

    cluster.operator.publish_clips([build_clip("goal.mp4", "second")]).await?;
    assert_eq!(read_clip("goal.mp4").await?, "second");
    Ok(())
}

/// journal/bugs/listed-url-404-after-segment.md
#[tokio::test]
async fn listed_url_of_a_segmented_clip_does_not_join_the_download_of_its_old_encoding() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let (mut options, is_link_up) = (cluster.build_app_options(PHONE, 0), watch::Sender::new(false));
    for origin in &mut options.cluster.origins {
        origin.fetch_address = start_proxy(origin.fetch_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let (phone, client) = (Phone::start(options).await?, build_loopback_client());
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let get_url = || phone.get_catalog().find_clip("0").unwrap().url;
    let old_url = get_url();
    let old_response = client.get(&old_url).send().await?;
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(["clip", "segment", "0", "--duration", "60"]).current_dir(cluster.get_directory());
    assert!(command.output().await?.status.success());
    wait_until("the new URL", TIMEOUT, async || Ok(get_url() != old_url)).await?;
    assert!(!phone.get_catalog().find_clip("0").unwrap().starts_from_cache, "the first download has ended");
    let new_response = client.get(get_url()).send().await?;
    assert_eq!(new_response.status(), 200);
    is_link_up.send_replace(true);
    for response in [old_response, new_response] {
        assert!(response.bytes().await? == generate_clip("0", 0).content);
    }
    Ok(())
}

/// journal/bugs/unchecked-version-urls.md
#[tokio::test]
async fn only_what_the_app_holds_is_served_without_a_majority_or_after_an_embargo() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(3).await?;
    let (mut options, is_link_up) = (cluster.build_app_options(PHONE, 0), watch::Sender::new(true));
    for replica in &mut options.cluster.coordinators {
        replica.phone_address = start_proxy(replica.phone_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = Phone::start(options.clone()).await?;
    phone.set_consent(true).await?;
    cluster.operator.start_match().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let held_clip = phone.fetch_clip("0", TIMEOUT).await?;
    let released_url = phone.fetch_clip("1", TIMEOUT).await?.url;
    let pinned_url = phone.get_catalog().find_clip("2").unwrap().url;
    build_loopback_client().get(&pinned_url).send().await?.error_for_status()?.bytes().await?;
    let urls = [&held_clip.url, &released_url, &pinned_url, &pinned_url.replace("/catalog/", "/")];
    let reads = urls.map(|url| ("GET", url.as_str()));
    assert_eq!(fetch_statuses(&reads).await?, [200; 4]);

    is_link_up.send_replace(false);
    wait_until("the disconnection", TIMEOUT, async || Ok(phone.get_status().connected_replica_count == 0)).await?;
    assert_eq!(fetch_statuses(&reads).await?, [200, 503, 503, 503]);

    // Unlike a takedown, an embargo does not delete the copies that the phone offers to peers.
    for clip_id in ["0", "1", "2"] {
        let mut command = tokio::process::Command::new(XORCAST);
        command.args(["clip", "update", clip_id, "--available-from", "2099-01-01T00:00Z"]);
        assert!(command.current_dir(cluster.get_directory()).output().await?.status.success());
    }
    is_link_up.send_replace(true);
    phone.update_credentials(options.cluster, options.token)?;
    wait_until("the new listing", TIMEOUT, async || Ok(phone.get_catalog().list_clips().is_empty())).await?;
    assert_eq!(fetch_statuses(&reads).await?, [200, 404, 404, 404]);
    Ok(())
}

/// Runs `xorcast clip` with `arguments`, and waits until the phone lists another URL for the clip "0". Returns that clip.
async fn change_listed_url(cluster: &LocalCluster, phone: &Phone, arguments: &[&str]) -> Result<CatalogClip> {
    let find_url = || phone.get_catalog().find_clip("0").map(|clip| clip.url);
    let old_url = find_url();
    let mut command = tokio::process::Command::new(XORCAST);
    let output = command.arg("clip").args(arguments).current_dir(cluster.get_directory()).output().await?;
    anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    wait_until("the new URL", TIMEOUT, async || Ok(find_url() != old_url)).await?;
    phone.get_catalog().find_clip("0").context("the clip is not listed")
}

/// journal/bugs/listed-url-names-content.md
#[tokio::test]
async fn listed_urls_outlast_new_segments_and_the_subtitles_url_no_replacement() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await?;
    let publish_version = async |seed| {
        std::fs::write(cluster.get_directory().join("0"), generate_clip("", seed).content)?;
        let text = format!("WEBVTT\n\n00:01.000 --> 00:02.000\n{seed}\n");
        std::fs::write(cluster.get_directory().join("0.en.vtt"), text)?;
        change_listed_url(&cluster, &phone, &["publish", "0", "--subtitles", "0.en.vtt"]).await
    };
    let first = publish_version(0).await?;
    let second = change_listed_url(&cluster, &phone, &["segment", "0", "--duration", "60"]).await?;
    change_listed_url(&cluster, &phone, &["segment", "0", "--duration", "90"]).await?;
    for url in [&first.url, &second.url] {
        assert_eq!(fetch_statuses(&[("HEAD", url)]).await?, [200]);
        assert!(build_loopback_client().get(url).send().await?.bytes().await? == generate_clip("", 0).content);
    }
    let reads = [&first.url, &second.url, &first.subtitles[0].url].map(|url| ("GET", url.as_str()));
    assert_eq!(fetch_statuses(&reads).await?, [200; 3]);

    let replacement = publish_version(1).await?;
    assert_eq!(fetch_statuses(&reads).await?, [200, 200, 404]);
    assert_eq!(fetch_statuses(&[("GET", &replacement.subtitles[0].url)]).await?, [200]);
    Ok(())
}

/// journal/bugs/pin-check-stops-players.md
#[tokio::test]
async fn pinned_url_outlasts_the_expiry_of_the_token_but_not_its_revocation() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let options = cluster.build_app_options(PHONE, 0);
    let phone = Phone::start(options.clone()).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let url = phone.get_catalog().find_clip("0").unwrap().url;
    build_loopback_client().get(&url).send().await?.error_for_status()?.bytes().await?;
    let wait_for_rejection = async |error| {
        let is_rejected = async || {
            let status = phone.get_status();
            Ok(status.rejection == Some(Rejection::Token(error)) && status.connected_replica_count == 0)
        };
        wait_until("the rejection", TIMEOUT, is_rejected).await
    };

    let claims = Claims::new(Scope::Phone(PHONE), Duration::from_secs(2));
    phone.update_credentials(options.cluster.clone(), Token::issue(claims, &cluster.setup.coordinator.token_key))?;
    wait_for_rejection(TokenError::Expired).await?;
    assert_eq!(fetch_statuses(&[("GET", &url)]).await?, [200]);

    cluster.operator.api.revoke_token(options.token.read_unverified_claims()?.id).await?;
    phone.update_credentials(options.cluster, options.token)?;
    wait_for_rejection(TokenError::Revoked).await?;
    assert_eq!(fetch_statuses(&[("GET", &url)]).await?, [502]);
    Ok(())
}

/// journal/bugs/expired-token-ends-resumption.md
#[tokio::test]
async fn pinned_url_ends_at_a_takedown_after_the_expiry_of_the_token() {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await.unwrap();
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await.unwrap();
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let url = phone.get_catalog().find_clip("0").unwrap().url;
    build_loopback_client().get(&url).send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
    let token = Token::issue(Claims::new(Scope::Phone(PHONE), Duration::ZERO), &cluster.setup.coordinator.token_key);
    phone.update_credentials(cluster.setup.config.clone(), token).unwrap();
    let is_rejected = async || {
        let status = phone.get_status();
        let has_no_request = cluster.operator.api.get_status().await?.open_request_count == 0;
        Ok(has_no_request && status.rejection.is_some() && status.connected_replica_count == 0)
    };
    wait_until("the rejection", TIMEOUT, is_rejected).await.unwrap();
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await.unwrap();
    assert_ne!(fetch_statuses(&[("GET", &url)]).await.unwrap(), [200], "the URL serves a taken-down clip");
}
