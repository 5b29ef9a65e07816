//! `readiness` counts the phones that can attend the next match.

use super::run_cluster_script;

#[tokio::test]
async fn readiness_omits_a_phone_that_has_departed_or_is_revoked() {
    run_cluster_script(
        r#"
        wait_for_readiness() { timeout 30 bash -c "until xorcast readiness | grep '$1 phones complete.*recorded.$'; do sleep 0.2; done"; }
        start_cluster
        start_phone --no-radio
        wait_for_readiness '1 of 1'
        xorcast phase live
        watch_clip goal --retry 20
        wait_until "call_api ${replica_urls[0]}/v1/matches | grep 'viewer_count.:1'"
        stop_process $phone_pid
        xorcast phase placement
        wait_for_readiness '0 of 0'
        call_api ${replica_urls[0]}/v1/phones/1 | grep prefix_length

        start_phone --no-radio
        wait_for_readiness '1 of 1'
        xorcast token revoke --file phone.token
        wait_for_readiness '0 of 0'
        "#,
    )
    .await;
}

#[tokio::test]
async fn connected_phone_counts_as_soon_as_a_match_has_ended() {
    run_cluster_script(
        r#"
        start_cluster
        start_phone --no-radio
        wait_until "xorcast readiness | grep '1 of 1 phones complete'"
        for match_count in 1 2 3; do
            xorcast phase live
            watch_clip goal --retry 20
            wait_until "call_api ${replica_urls[0]}/v1/matches | grep -o 'viewer_count.:1' | wc -l | grep -w $match_count"
            xorcast phase placement
            call_api ${replica_urls[0]}/v1/readiness | grep 'enrolled_phone_count.:1'
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn closing_between_matches_ends_no_match() {
    run_cluster_script(
        r#"
        count_ended_matches() { call_api ${replica_urls[0]}/v1/matches | grep -o 'has_ended.:true' | wc -l; }
        start_cluster
        start_phone --no-radio
        watch_clip goal --retry 20
        wait_until "call_api ${replica_urls[0]}/v1/matches | grep 'viewer_count.:1'"
        stop_process $phone_pid
        for phase in closed closed placement; do xorcast phase $phase; done
        count_ended_matches | grep -w 0
        xorcast readiness | grep ' of 1 phones'
        for phase in closed live closed placement; do xorcast phase $phase; done
        count_ended_matches | grep -w 1
        "#,
    )
    .await;
}

/// See journal/bugs/readiness-lags-with-replicas-per-phone.md. A periodic record can hide an omission in one match.
#[tokio::test]
async fn every_replica_counts_a_phone_that_connects_to_only_two() {
    run_cluster_script(
        r#"
        sed -i '1i replicas_per_phone = 2' cluster.toml
        start_cluster
        start_phone --no-radio
        wait_until "xorcast readiness | grep '1 of 1 phones complete'"
        for match_count in {1..20}; do
            xorcast phase live
            watch_clip goal --retry 20
            wait_until "call_api ${replica_urls[0]}/v1/matches | grep -o 'viewer_count.:1' | wc -l | grep -w $match_count"
            stop_process $phone_pid; xorcast phase placement; xorcast readiness
            : > phone.events
            xorcast phone --token-file phone.token --data-directory phone --no-radio > phone.events & phone_pid=$!
            until grep -q 'replica_count.:[12]' phone.events; do sleep 0.01; done
            call_api ${replica_urls[2]}/v1/readiness > readiness.json
            grep 'enrolled_phone_count.:1' readiness.json || { echo "readiness omits a connected phone (status $?)"; false; }
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn readiness_answers_while_a_replica_is_paused_or_dead() {
    run_cluster_script(
        r#"
        sed -i '1i replicas_per_phone = 2' cluster.toml
        start_cluster
        start_phone --no-radio
        wait_until "xorcast readiness | grep '1 of 1 phones complete'"
        wait_until 'follower=$(xorcast status | grep -Po "^[12](?= .*follower)" | tail -1); [[ $follower ]]'
        for signal in STOP KILL; do
            kill -$signal ${replica_pids[$follower]}
            call_api --max-time 5 ${replica_urls[0]}/v1/readiness | grep 'enrolled_phone_count.:1'
        done
        wait ${replica_pids[$follower]} || true
        "#,
    )
    .await;
}
