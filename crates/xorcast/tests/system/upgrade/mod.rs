//! Opens the files of clusters that earlier releases filled. `scripts/create-upgrade-fixture` wrote the archives.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;
use xorcast_net::Token;
use xorcast_phone::{Phone, PhoneOptions};
use xorcast_proto::CellId;

use crate::shell::{assign_free_ports, run_script};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/upgrade");
const RELEASES: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];
const QUOTA_BYTES: u64 = 5_000_000;

/// Starts every node, and saves the catalogs before the phones can change them.
const START_CLUSTER: &str = r#"
    for index in 0 1 2; do xorcast coordinator --index $index & replica_pids[index]=$!; done
    xorcast origin &
    xorcast radio &
    xorcast token recover > secrets/operator.token
    call_api() { curl -fsS --cacert ca.pem -H "Authorization: Bearer $(cat ${2:-secrets/operator.token})" "$1"; }
    until xorcast status > /dev/null && call_api $origin_url/readyz; do sleep 0.2; done
    if xorcast status | grep -q 'has been restored'; then xorcast phase placement; fi
    save_catalogs() {
        for index in 0 1 2; do until call_api ${replica_urls[index]}/v1/clips > $1-$index.json; do sleep 0.2; done; done
    }
    save_catalogs catalog
    for phone in 1 2; do
        xorcast phone --token-file phone-$phone.token --data-directory phone-$phone --quota-bytes $quota_bytes \
            < /dev/null > phone-$phone.events &
    done
    for phone in 1 2; do until grep -qs '"is_complete":true' phone-$phone.events; do sleep 0.2; done; done
    watch_clip() { curl -fsS --retry 5 "$(grep -om1 'http://[^"]*' phone-$1.events)/clips/$2" | cmp - clips/$2.bin; }
"#;

fn extract_archive(release: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), &format!("tar --extract --file '{ARCHIVE_DIRECTORY}/{release}.tar.gz'"));
    directory
}

fn run_cluster_script(directory: &TempDir, script: &str) {
    let config = assign_free_ports(directory.path());
    let replica_urls: Vec<_> = config.coordinators.iter().map(|node| node.api_address.format_url("")).collect();
    let variables = format!(
        "replica_urls=({}); origin_url={}; quota_bytes={QUOTA_BYTES}",
        replica_urls.join(" "),
        config.origins[0].http_address.format_url("")
    );
    run_script(directory.path(), &format!("{variables}\n{START_CLUSTER}\n{script}\nkill $(jobs -pr); wait"));
}

fn assert_has_fields(actual: &Value, expected: &Value, name: &str) {
    match expected.as_object() {
        Some(fields) => fields.iter().for_each(|(key, value)| assert_has_fields(&actual[key], value, key)),
        None => assert_eq!(actual, expected, "{name}"),
    }
}

/// Checks that each replica's catalog has every field of the one that the release printed.
fn check_catalogs(directory: &TempDir, prefix: &str, expected_file: &str) {
    let read_clips =
        |file: &str| serde_json::from_slice::<Vec<Value>>(&fs::read(directory.path().join(file)).unwrap()).unwrap();
    let expected_clips = read_clips(expected_file);
    for index in 0..3 {
        let clips = read_clips(&format!("{prefix}-{index}.json"));
        assert_eq!(clips.len(), expected_clips.len());
        for (clip, expected) in clips.iter().zip(&expected_clips) {
            assert_has_fields(clip, expected, "clip");
        }
    }
}

/// Replica 0 has a snapshot, and the others have only a log.
async fn check_restart(release: &str, release_script: &str) {
    let _permit = crate::acquire_cluster_permit().await;
    let directory = extract_archive(release);
    let script = r#"
        xorcast seats list | grep A-2
        call_api ${replica_urls[0]}/v1/takedowns | grep -Fx '{"interview":1}'
        xorcast status | grep -E 'Peering: +off'
        call_api ${replica_urls[0]}/v1/status revoked.token 2>&1 | grep 401
        xorcast phase live
        watch_clip 1 lineup
        watch_clip 2 preview
        call_api $origin_url/metrics | grep -x 'xorcast_origin_free_fill_bytes_total 0'

        # The origin's archive replaces its record of the catalog.
        until xorcast status | grep 'Archive lag: *0 '; do sleep 0.2; done
        while [[ -e origin-0/catalog-record.json ]]; do sleep 0.2; done

        # The migrated logs open again, and an empty replica copies one.
        kill ${replica_pids[@]}; wait ${replica_pids[@]}
        rm -r coordinator-2
        for index in 0 1 2; do xorcast coordinator --index $index & done
        save_catalogs second-catalog
    "#;
    run_cluster_script(&directory, &format!("{release_script}\n{script}"));
    check_catalogs(&directory, "catalog", "clips.json");
    check_catalogs(&directory, "second-catalog", "clips.json");
}

#[tokio::test]
async fn cluster_of_0_1_0_restarts_without_downloading_a_piece() {
    check_restart("0.1.0", "").await;
}

/// Releases since 0.2.0 also store segments, a low rendition, a poster and the demand.
async fn check_restart_with_details(release: &str) {
    let script = r#"
        xorcast demand | grep -E '^lineup +1 +1 +0 +0'
        xorcast phase live
        watch_clip 2 highlight
        gateway_url=$(grep -om1 'http://[^"]*' phone-1.events)
        curl -fsS $gateway_url/catalog | grep 'Gol 1:0'
        curl -fsS $gateway_url/posters/highlight | cmp - poster.png
    "#;
    check_restart(release, script).await;
}

#[tokio::test]
async fn cluster_of_0_2_0_restarts_without_downloading_a_piece() {
    check_restart_with_details("0.2.0").await;
}

#[tokio::test]
async fn cluster_of_0_3_0_restarts_without_downloading_a_piece() {
    check_restart_with_details("0.3.0").await;
}

#[tokio::test]
async fn cluster_of_0_4_0_restarts_without_downloading_a_piece() {
    check_restart_with_details("0.4.0").await;
}

/// The fixture of the next release replaces this one.
#[tokio::test]
async fn cluster_of_store_format_5_restarts_without_downloading_a_piece() {
    check_restart_with_details("format-5").await;
}

/// Starts a cluster without a recorded match, whose two phones have not reconnected, and runs the script that
/// `format_script` returns for the token ID of phone 1. Returns the number of phones that `readiness` then counts,
/// and how many of those it reports as possibly revoked. The archive has one revocation of an unknown token.
async fn count_phones_after_script(format_script: impl FnOnce(u64) -> String) -> [Value; 2] {
    let _permit = crate::acquire_cluster_permit().await;
    let directory = extract_archive("0.1.0");
    assign_free_ports(directory.path());
    let first_script = r#"
        for index in 0 1 2; do xorcast coordinator --index $index & done
        xorcast origin &
        xorcast token recover > secrets/operator.token
        until xorcast readiness | grep ' of 2 phones'; do sleep 0.2; done
    "#;
    let token = xorcast_net::Token::load(&directory.path().join("phone-1.token")).unwrap();
    let script = format_script(token.read_unverified_claims().unwrap().id);
    let last_script = "xorcast readiness --json > readiness.json; kill $(jobs -pr); wait";
    run_script(directory.path(), &[first_script, &script, last_script].join("\n"));
    let report: Value = serde_json::from_slice(&fs::read(directory.path().join("readiness.json")).unwrap()).unwrap();
    ["enrolled_phone_count", "possibly_revoked_phone_count"].map(|name| report["placement"][name].clone())
}

/// Like [`count_phones_after_script`], with the revocation of phone 1 before `later_script`.
async fn count_phones_after_revocation(is_revoked_by_id: bool, later_script: &str) -> [Value; 2] {
    count_phones_after_script(|token_id| match is_revoked_by_id {
        true => format!("xorcast token revoke {token_id}\n{later_script}"),
        false => format!("xorcast token revoke --file phone-1.token\n{later_script}"),
    })
    .await
}

#[tokio::test]
async fn readiness_omits_a_revoked_phone_that_tries_to_reconnect() {
    let script = r#"
        xorcast phone --token-file phone-1.token --data-directory phone-1 --no-radio < /dev/null &
        timeout 30 bash -c "until xorcast readiness | grep ' of 1 phones'; do sleep 0.2; done" || true
    "#;
    assert_eq!(count_phones_after_revocation(false, script).await, [1, 1]);
}

/// journal/bugs/readiness-counts-phone-revoked-after-upgrade.md
#[tokio::test]
async fn readiness_reports_that_an_offline_phone_can_be_revoked() {
    for is_revoked_by_id in [false, true] {
        assert_eq!(count_phones_after_revocation(is_revoked_by_id, "").await, [2, 2]);
    }
}

/// journal/bugs/revoked-old-token-hides-phone.md
#[tokio::test]
async fn readiness_counts_an_offline_phone_after_the_revocation_of_its_unused_token() {
    let script = r#"
        xorcast token issue phone --phone-id 2 > unused.token
        xorcast token revoke --file unused.token
    "#;
    assert_eq!(count_phones_after_script(|_| script.to_owned()).await, [2, 1]);
}

/// Returns whether a rotation after `first_script` renews a phone token from 0.3.0, which `issuer.token` has issued.
/// `last_script` runs once the replicas have the new keys.
async fn is_token_renewed_after(first_script: &str, last_script: &str) -> bool {
    let _permit = crate::acquire_cluster_permit().await;
    let directory = extract_archive("0.3.0");
    run_script(directory.path(), "cp secrets/operator.token issuer.token");
    let script = r#"
        xorcast keys rotate
        for index in 0 1 2; do
            kill ${replica_pids[index]}; wait ${replica_pids[index]}
            xorcast coordinator --index $index & replica_pids[index]=$!
            until call_api ${replica_urls[index]}/readyz; do sleep 0.2; done
        done
        wait_for_renewal() { timeout $1 bash -c 'until grep -vFf phone-1.token phone-1/renewed-token; do sleep 0.2; done'; }
    "#;
    run_cluster_script(&directory, &[first_script, script, last_script].concat());
    let [original, renewed] = ["phone-1.token", "phone-1/renewed-token"]
        .map(|name| Token::load(&directory.path().join(name)).ok().map(|token| token.as_str().to_owned()));
    renewed.is_some() && renewed != original
}

#[tokio::test]
async fn rotation_renews_a_phone_token_from_before_the_upgrade() {
    assert!(is_token_renewed_after("", "wait_for_renewal 60").await);
}

/// journal/bugs/rotation-renews-leaked-tokens.md
#[tokio::test]
async fn rotation_renews_the_phone_tokens_of_a_possibly_revoked_issuer_only_on_request() {
    let script = r#"
        until call_api ${replica_urls[2]}/v1/status | grep '"connected_phone_count":2'; do sleep 0.2; done
        if wait_for_renewal 5 || xorcast keys retire 2> error.txt; then false; fi
        grep '2 phones have tokens from before release 0.4.0' error.txt
        xorcast keys renew-old-tokens
        wait_for_renewal 60
    "#;
    assert!(is_token_renewed_after("xorcast token revoke --file issuer.token", script).await);
}

#[tokio::test]
async fn stored_clips_get_segments() {
    let _permit = crate::acquire_cluster_permit().await;
    let script = r#"
        xorcast phase placement
        xorcast clip segment --duration 60
        [[ $(xorcast clip list | grep -vc '60.0 s') == 1 ]]
        watch_clip 1 lineup
        watch_clip 2 preview
    "#;
    run_cluster_script(&extract_archive("0.1.0"), script);
}

/// The phones have evicted `interview`, so its pieces come from the origin's store.
#[tokio::test]
async fn backup_restores() {
    let _permit = crate::acquire_cluster_permit().await;
    for directory in RELEASES.map(extract_archive) {
        run_script(
            directory.path(),
            "rm -r coordinator-?; xorcast restore venue.backup --accept-data-loss --data-directory coordinator-1",
        );
        run_cluster_script(&directory, "xorcast phase live; watch_clip 2 interview");
        check_catalogs(&directory, "catalog", "clips-of-backup.json");
    }
}

/// Surrounds a line of a tutorial with changes of the phase, if `live` refuses its command.
fn close_match_for_change(line: &str) -> String {
    match ["xorcast config move ", "xorcast keys "].iter().any(|command| line.starts_with(command)) {
        true => format!("xorcast phase closed\n{line}\nxorcast phase live\n"),
        false => format!("{line}\n"),
    }
}

/// Applies the changelog's upgrade steps: a tutorial restores a backup that lacks later writes, and changes a match's servers.
async fn check_release_tutorial(release: &str) {
    let page = fs::read_to_string(extract_archive(release).path().join("match-week.md")).unwrap();
    let page = page.replace("\nxorcast restore ", "\nxorcast restore --accept-data-loss ");
    crate::match_week::check_tutorial(&String::from_iter(page.lines().map(close_match_for_change))).await;
}

#[tokio::test]
async fn tutorial_of_0_1_0_runs() {
    check_release_tutorial("0.1.0").await;
}

#[tokio::test]
async fn tutorial_of_0_2_0_runs() {
    check_release_tutorial("0.2.0").await;
}

#[tokio::test]
async fn tutorial_of_0_3_0_runs() {
    check_release_tutorial("0.3.0").await;
}

#[tokio::test]
async fn tutorial_of_0_4_0_runs() {
    check_release_tutorial("0.4.0").await;
}

#[tokio::test]
async fn phones_keep_their_consent() {
    for directory in RELEASES.map(extract_archive) {
        let config = assign_free_ports(directory.path());
        for (name, expected) in [("phone-1", true), ("phone-2", false)] {
            let path = directory.path().join(name);
            let token = Token::load(&path.with_extension("token")).unwrap();
            let options = PhoneOptions::new(config.clone(), token, path, CellId(0), QUOTA_BYTES);
            assert_eq!(Phone::start(options).await.unwrap().get_status().has_consent, expected);
        }
    }
}
