//! A command takes effect once and at one time, whatever other clients write between its requests.

use std::process::Output;

use anyhow::Result;
use tokio::process::Command;
use xorcast_api::{ApiClient, Forecast, IDEMPOTENCY_KEY_HEADER, IssuedToken, Phase, TokenRequest, TokenScope};
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_harness::LocalCluster;
use xorcast_net::{ConfigFile, ConnectError, Rejection, Scope, Token, TokenError, build_https_client};
use xorcast_proto::{CellId, PhoneId};

use crate::intercepting_proxy::InterceptingProxy;
use crate::scripted_phone::{ScriptedPhone, create_stored_publication};
use crate::{CLIP_COUNT, EXECUTABLE, TIMEOUT, start_cluster};

/// Lets the first attempt of `write` take effect, runs `later_write`, and only then makes the client retry.
async fn lose_first_response<T, U>(
    proxy: &mut InterceptingProxy,
    write: impl Future<Output = T>,
    later_write: impl Future<Output = Result<U, xorcast_api::ApiError>>,
) -> Result<T> {
    let intercept_writes = async {
        let first_attempt = proxy.receive_write().await?;
        first_attempt.send_to_replica().await?;
        later_write.await?;
        drop(first_attempt);
        proxy.forward_writes().await
    };
    tokio::select! {
        result = write => Ok(result),
        error = intercept_writes => error,
    }
}

#[tokio::test]
async fn retry_after_a_lost_response_does_not_undo_a_later_write() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (setup, other, proxy) = (&cluster.setup, &cluster.operator.api, &mut InterceptingProxy::start(&cluster)?);
    let api = ApiClient::for_cluster(&proxy.config, &setup.issue_token(Scope::Operator))?.with_retry_timeout(TIMEOUT);
    let find_clip =
        async |clip_id: &str| other.list_clips().await.unwrap().into_iter().find(|clip| clip.clip_id == clip_id);

    let (publications, clip_ids) = ([create_stored_publication(&cluster, CLIP_COUNT)], [CLIP_COUNT.to_string()]);
    let clips =
        lose_first_response(proxy, api.publish_clips(&publications), other.take_down_clips(&clip_ids)).await??;
    assert_eq!(find_clip(&clip_ids[0]).await, None);
    assert_eq!((clips[0].version, clips[0].clip_hash), (1, publications[0].manifest.payload.clip_hash));

    let (publications, clip_ids) = ([create_stored_publication(&cluster, 0)], ["0".to_owned()]);
    lose_first_response(proxy, api.take_down_clips(&clip_ids), other.publish_clips(&publications)).await??;
    assert_eq!(find_clip("0").await.unwrap().version, 2);
    lose_first_response(proxy, api.take_down_clips(&clip_ids), other.list_clips()).await??;
    assert_eq!(find_clip("0").await, None);

    let [first, later] = [5.0, 7.0].map(|forecast_weight| [Forecast { clip_id: "1".into(), forecast_weight }]);
    lose_first_response(proxy, api.set_forecast(&first), other.set_forecast(&later)).await??;
    assert_eq!(find_clip("1").await.unwrap().forecast_weight, 7.0);

    lose_first_response(proxy, api.set_phase(Phase::Live), other.set_phase(Phase::Closed)).await??;
    lose_first_response(proxy, api.set_peering(false), other.set_peering(true)).await??;
    let status = other.get_status().await?;
    assert_eq!((status.phase, status.is_peering_enabled), (Phase::Closed, true));

    let [first, later] = [b"seat,cell\nA,0\n", b"seat,cell\nA,1\n"];
    let import = lose_first_response(proxy, api.import_seats(first), other.import_seats(later)).await??;
    assert_eq!((import.seat_counts, other.list_seats().await?["A"]), (vec![1, 0, 0], CellId(1)));

    let request = TokenRequest { scope: TokenScope::Editor, lifetime_s: 600, phone_id: None, seat: None };
    let issued = lose_first_response(proxy, api.issue_token(&request), other.list_tokens()).await??;
    assert_eq!(Vec::from_iter(other.list_tokens().await?.iter().map(|token| token.token_id)), [issued.token_id]);

    let [first, later] = [(1, 0), (2, 1)].map(|(revision, radio_count)| {
        ClusterConfig { revision, radios: setup.config.radios[..radio_count].to_vec(), ..setup.config.clone() }
            .to_toml()
    });
    assert_eq!(lose_first_response(proxy, api.set_config(first), other.set_config(later.clone())).await??, 1);
    assert_eq!(other.get_config().await?, later);
    Ok(())
}

/// Requests a phone token for each idempotency key and phone ID of `requests`, with one issuer.
async fn issue_phone_tokens(cluster: &LocalCluster, requests: &[(&str, u64)]) -> Result<Vec<Token>> {
    let (config, issuer_token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::PhoneIssuer));
    let (client, mut tokens) = (build_https_client(config, ServerRole::Coordinator, Some(&issuer_token))?, Vec::new());
    for &(key, phone_id) in requests {
        let body =
            TokenRequest { scope: TokenScope::Phone, lifetime_s: 600, phone_id: Some(PhoneId(phone_id)), seat: None };
        let request = client.post(config.coordinators[0].api_address.format_url("/v1/tokens")).json(&body);
        let response = request.header(IDEMPOTENCY_KEY_HEADER, key).send().await?.error_for_status()?;
        tokens.push(response.json::<IssuedToken>().await?.token.as_str().into());
    }
    Ok(tokens)
}

/// journal/bugs/repeated-phone-token-request.md
#[tokio::test]
async fn revocation_covers_every_attempt_of_a_phone_token_request_and_no_other_request() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let tokens = issue_phone_tokens(&cluster, &[("a", 1), ("a", 1), ("b", 1), ("a", 2)]).await?;
    cluster.operator.api.revoke_token(tokens[1].read_unverified_claims()?.id).await?;
    let mut is_revoked = Vec::new();
    for token in tokens {
        let error = ScriptedPhone::connect_with_token(&cluster.setup, 0, token).await.err();
        is_revoked.push(match error.map(anyhow::Error::downcast).transpose()? {
            None => false,
            Some(ConnectError::Rejected(Rejection::Token(TokenError::Revoked))) => true,
            Some(error) => return Err(error.into()),
        });
    }
    assert_eq!(is_revoked, [true, true, false, false]);
    Ok(())
}

/// journal/bugs/repeated-token-request-extends-expiry.md
#[tokio::test]
async fn repeated_token_request_gets_the_first_expiry() {
    let tokens = issue_phone_tokens(&start_cluster(1).await.unwrap(), &[("a", 1); 2]).await.unwrap();
    let [first, second] = [0, 1].map(|index| tokens[index].read_unverified_claims().unwrap().expires_at);
    assert_eq!(first, second);
}

/// Runs `xorcast clip` with a file of `content`, and `concurrent_write` between its upload and its commit.
async fn run_clip_command(
    cluster: &LocalCluster,
    arguments: &[&str],
    content: &[u8],
    concurrent_write: impl AsyncFnOnce() -> Result<()>,
) -> Result<Output> {
    let (mut proxy, directory) = (InterceptingProxy::start(cluster)?, cluster.get_directory());
    proxy.config.save(&directory.join("proxy.toml"))?;
    std::fs::write(directory.join("clip.bin"), content)?;
    let mut command = Command::new(EXECUTABLE);
    command.arg("clip").args(arguments).args(["--config", "proxy.toml"]).current_dir(directory);
    let intercept_writes = async {
        let commit = proxy.receive_write().await?;
        concurrent_write().await?;
        commit.forward().await?;
        proxy.forward_writes().await
    };
    tokio::select! {
        output = command.output() => Ok(output?),
        error = intercept_writes => error,
    }
}

#[tokio::test]
async fn replacement_fails_after_a_takedown_and_follows_another_replacement() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (api, no_write) = (&cluster.operator.api, async || Ok(()));
    let (publish, replace) = (["publish", "clip.bin", "--id", "goal"], ["replace", "goal", "clip.bin"]);
    let find_clip = async || api.list_clips().await.unwrap().into_iter().find(|clip| clip.clip_id == "goal");
    for arguments in [&replace[..], &publish] {
        assert!(run_clip_command(&cluster, &publish, b"first", no_write).await?.status.success());
        let take_down_clip = async || Ok(api.take_down_clips(&["goal".into()]).await?);
        let output = run_clip_command(&cluster, arguments, b"second", take_down_clip).await?;
        assert_eq!(find_clip().await, None);
        assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("is not in the catalog"));
    }

    assert!(run_clip_command(&cluster, &publish, b"first", no_write).await?.status.success());
    let replace_clip = async || run_clip_command(&cluster, &replace, b"second", no_write).await.map(drop);
    let output = run_clip_command(&cluster, &replace, b"second", replace_clip).await?;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(find_clip().await.map(|clip| (clip.version, clip.size_bytes)), Some((4, 6)));
    Ok(())
}

#[tokio::test]
async fn publication_does_not_undo_a_takedown_just_before_its_commit() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (api, clip_id) = (&cluster.operator.api, CLIP_COUNT.to_string());
    let publish = ["publish", "clip.bin", "--id", &clip_id];
    for version in 1..=2 {
        let publish_and_take_down = async || {
            api.publish_clips(&[create_stored_publication(&cluster, CLIP_COUNT)]).await?;
            Ok(api.take_down_clips(std::slice::from_ref(&clip_id)).await?)
        };
        let output = run_clip_command(&cluster, &publish, b"first", publish_and_take_down).await?;
        assert!(String::from_utf8(output.stderr)?.contains("was taken down during the command"));
        assert_eq!((api.list_clips().await?.len(), api.list_takedowns().await?[&clip_id]), (CLIP_COUNT, version));
    }
    assert!(run_clip_command(&cluster, &publish, b"first", async || Ok(())).await?.status.success());
    Ok(())
}

#[tokio::test]
async fn unchanged_file_does_not_revert_a_replacement_during_the_upload() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (api, no_write) = (&cluster.operator.api, async || Ok(()));
    let find_size =
        async || api.list_clips().await.unwrap().iter().find(|clip| clip.clip_id == "clip").unwrap().size_bytes;
    assert!(run_clip_command(&cluster, &["publish", "clip.bin"], b"first", no_write).await?.status.success());
    std::fs::write(cluster.get_directory().join("other.bin"), b"second")?;
    let replace_clip = async || {
        let mut command = Command::new(EXECUTABLE);
        command.args(["clip", "replace", "clip", "other.bin", "--config"]).arg(cluster.get_config_path());
        assert!(command.current_dir(cluster.get_directory()).output().await?.status.success());
        Ok(())
    };
    let publish = ["publish", "clip.bin", "other.bin", "--allow-shorter"];
    let output = run_clip_command(&cluster, &publish, b"first", replace_clip).await?;
    assert_eq!((find_size().await, api.list_clips().await?.len()), (6, CLIP_COUNT + 1));
    assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("was replaced during the command"));
    assert!(run_clip_command(&cluster, &publish, b"first", no_write).await?.status.success());
    assert_eq!(find_size().await, 5);
    Ok(())
}

/// To a replica, a write on a connection that was open before the command is one that has been delayed.
#[tokio::test]
async fn delayed_configuration_does_not_override_a_command_that_keeps_the_settings() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Operator));
    let client = build_https_client(config, ServerRole::Coordinator, Some(&token))?;
    let address = &config.coordinators[0].api_address;
    client.get(address.format_url("/healthz")).send().await?.text().await?;

    let setting = format!("bus_loss={}", config.venue.bus_loss);
    let mut command = Command::new(EXECUTABLE);
    let output = command.args(["config", "set", &setting, "--config"]).arg(cluster.get_config_path()).output().await?;
    assert!(output.status.success(), "{output:?}");
    let delayed = ClusterConfig { revision: 1, radios: Vec::new(), ..config.clone() };
    assert_eq!(client.put(address.format_url("/v1/config")).body(delayed.to_toml()).send().await?.status(), 503);
    assert_eq!(cluster.operator.api.get_config().await?, config.to_toml());
    assert_eq!(cluster.operator.api.set_config(delayed.to_toml()).await?, 1);
    Ok(())
}

/// After a restore, any phase can have to wait for an origin.
#[tokio::test]
async fn waiting_phase_command_ends_at_its_timeout_and_closes_only_for_the_placement() -> Result<()> {
    let cluster = start_cluster(1).await?;
    for (phase, expected_phases) in [("live", &[Phase::Live][..]), ("placement", &[Phase::Placement, Phase::Closed])] {
        let (mut proxy, config_path) =
            (InterceptingProxy::start(&cluster)?, cluster.get_directory().join("proxy.toml"));
        proxy.config.save(&config_path)?;
        let mut command = Command::new(EXECUTABLE);
        command.args(["phase", phase, "--timeout", "1s", "--config"]).arg(config_path).kill_on_drop(true);
        // The default of `--timeout` is twice `TIMEOUT`.
        let (mut output, mut phases) = (std::pin::pin!(tokio::time::timeout(TIMEOUT, command.output())), Vec::new());
        let output = loop {
            tokio::select! {
                output = &mut output => break output??,
                write = proxy.receive_write() => phases.push(serde_json::from_slice::<Phase>(&write?.require_wait()?)?),
            }
        };
        assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("waiting for the proxy"));
        phases.dedup();
        assert_eq!(phases, expected_phases);
    }
    Ok(())
}

/// The first attempt gets no answer, and the second has to wait. Meanwhile or later, the first reaches a replica.
#[tokio::test]
async fn write_that_ends_at_its_timeout_is_cancelled_unless_it_has_been_applied() -> Result<()> {
    let cluster = start_cluster(1).await?;
    crate::delayed_writes::wait_for_command_level(&cluster).await?;
    for is_applied in [false, true] {
        let mut proxy = InterceptingProxy::start(&cluster)?;
        let api = ApiClient::for_cluster(&proxy.config, &cluster.setup.issue_token(Scope::Operator))?;
        let api = api.with_retry_timeout(TIMEOUT).with_wait_timeout(std::time::Duration::ZERO, |_| ());
        let mut delayed_request = None;
        let intercept_writes = async {
            let first_attempt = proxy.receive_write().await?;
            if is_applied {
                first_attempt.send_to_replica().await?;
            }
            delayed_request = Some(first_attempt.abandon_request());
            proxy.receive_write().await?.require_wait()?;
            proxy.forward_writes().await
        };
        let result = tokio::select! {
            result = api.set_peering(false) => result,
            error = intercept_writes => return error,
        };
        let status = delayed_request.expect("the write has had an attempt").send().await?.status();
        let is_peering_enabled = cluster.operator.api.get_status().await?.is_peering_enabled;
        match is_applied {
            true => assert!(result.is_ok() && status == 200 && !is_peering_enabled, "{result:?}, {status}"),
            false => {
                assert!(matches!(result, Err(xorcast_api::ApiError::Waiting { .. })), "{result:?}");
                assert!(status == 409 && is_peering_enabled, "{status}");
            }
        }
    }
    Ok(())
}

/// See journal/bugs/regressions-of-publishing-fixes.md. The first attempt has closed the match, and lost its connection.
#[tokio::test]
async fn repeated_change_to_placement_continues_after_its_own_closing_but_not_after_a_later_phase() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let api = &cluster.operator.api;
    for (key, expected_phase) in [("first", Phase::Placement), ("second", Phase::Live)] {
        api.set_phase(Phase::Live).await?;
        let revision = api.fetch_write_revision().await?;
        let create_attempt = || api.clone().with_base_revision(revision).with_idempotency_key(key.parse().ok());
        create_attempt().set_phase(Phase::Closed).await?;
        if expected_phase == Phase::Live {
            api.set_phase(Phase::Live).await?;
        }
        let result = create_attempt().change_phase(Phase::Placement, || ()).await;
        assert_eq!(result.is_ok(), expected_phase == Phase::Placement, "{result:?}");
        assert_eq!(api.get_status().await?.phase, expected_phase);
    }
    Ok(())
}

#[tokio::test]
async fn waiting_placement_yields_to_a_later_phase() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (other, mut proxy) = (&cluster.operator.api, InterceptingProxy::start(&cluster)?);
    let api = ApiClient::for_cluster(&proxy.config, &cluster.setup.issue_token(Scope::Operator))?;
    let intercept_writes = async {
        proxy.receive_write().await?.require_wait()?;
        proxy.receive_write().await?.forward().await?;
        let waiting_write = proxy.receive_write().await?;
        other.set_phase(Phase::Live).await?;
        waiting_write.require_wait()?;
        proxy.forward_writes().await
    };
    let result = tokio::select! {
        result = api.change_phase(Phase::Placement, || ()) => result,
        error = intercept_writes => return error,
    };
    assert!(matches!(result, Err(xorcast_api::PhaseError::Superseded(Phase::Live))), "{result:?}");
    assert_eq!(other.get_status().await?.phase, Phase::Live);
    Ok(())
}

#[tokio::test]
async fn part_without_a_batch_id_is_rejected() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Operator));
    let url = config.coordinators[0].api_address.format_url("/v1/clips?batchid=7&part_index=0&is_last=false");
    let request = build_https_client(config, ServerRole::Coordinator, Some(&token))?.post(url);
    let response = request.json(&[create_stored_publication(&cluster, CLIP_COUNT)]).send().await?;
    assert_eq!(response.status(), 400);
    assert!(response.text().await?.contains("batch_id"));
    assert_eq!(cluster.operator.api.list_clips().await?.len(), CLIP_COUNT);
    Ok(())
}

#[tokio::test]
async fn part_whose_parameters_are_all_misspelled_is_rejected() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Operator));
    let url = config.coordinators[0].api_address.format_url("/v1/clips?batchId=7&partIndex=0&isLast=false");
    let request = build_https_client(config, ServerRole::Coordinator, Some(&token))?.post(url);
    assert_eq!(request.json(&[create_stored_publication(&cluster, CLIP_COUNT)]).send().await?.status(), 400);
    assert_eq!(cluster.operator.api.list_clips().await?.len(), CLIP_COUNT);
    Ok(())
}
