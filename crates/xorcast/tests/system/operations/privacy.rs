//! What the app and its back end can delete.

use super::run_cluster_script;

#[tokio::test]
async fn issuer_revokes_and_erases_and_a_restore_erases_again() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal
        xorcast token issue phone-issuer > issuer.token
        for name in phone unused; do xorcast token issue phone --phone-id 7 --token-file issuer.token > $name.token; done
        xorcast token revoke --file unused.token --token-file issuer.token
        xorcast token issue viewer > viewer.token
        for file in viewer.token secrets/operator.token; do
            expect_error 'only an operator can revoke it' xorcast token revoke --file $file --token-file issuer.token
        done
        has_record() { call_api ${replica_urls[0]}/v1/phones/7; }
        start_phone --no-radio
        wait_until 'has_record | grep prefix_length'
        xorcast readiness
        xorcast backup earlier.backup

        xorcast erase --phone-id 7 --token-file issuer.token | grep -x 'Erased phone 7.'
        expect_error 404 has_record
        wait_until 'grep -i revoked phone.events'
        xorcast erase --phone-id 7 --token-file issuer.token | grep 'no record'
        touch phone/photo.jpg
        expect_error 'cannot wipe' xorcast phone --wipe --data-directory phone
        stop_process $phone_pid
        xorcast phone --wipe --data-directory phone
        [[ $(ls -A phone) == photo.jpg ]]
        mkdir -p editor/posters; touch editor/posters/goal.jpg; echo volume=3 > editor/settings
        for directory in editor phone missing; do
            expect_error 'has no files of a phone' xorcast phone --wipe --data-directory $directory
        done
        ls editor/posters/goal.jpg editor/settings

        restore_replicas earlier.backup --accept-data-loss
        wait_until 'xorcast phase placement --token-file recovery.token'
        wait_until 'has_record 2>&1 | grep 404'
        "#,
    )
    .await;
}

#[tokio::test]
async fn next_fan_has_no_consent_and_a_wipe_leaves_no_interrupted_write() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast token issue phone --phone-id 2 > other.token
        start_phone --no-radio
        stop_process $phone_pid
        cp phone.token phone/.xorcast-tmp-Ab12Cd
        xorcast phone --token-file other.token --data-directory phone --no-radio < /dev/null > other.events &
        phone_pid=$!
        wait_until 'grep -q gateway_url other.events'
        curl -fsS "$(grep -om1 'http://[^"]*' other.events)/status" | grep '"has_consent":false'
        [[ ! -e phone/.xorcast-tmp-Ab12Cd ]]
        stop_process $phone_pid

        for name in .xorcast-tmp-Ab12Cd .tmpAb12Cd; do cp phone.token phone/$name; done
        echo draft > phone/.tmpOfTheApp
        xorcast phone --wipe --data-directory phone
        [[ $(ls -A phone) == .tmpOfTheApp ]]
        "#,
    )
    .await;
}

/// journal/bugs/erased-phone-enrols-again.md
#[tokio::test]
async fn erasure_revokes_a_token_with_which_the_phone_has_not_connected() {
    run_cluster_script(
        r#"
        start_hosts; wait_until "grep 'raising the command level' coordinator-?.log"; xorcast clip list
        for name in phone spare; do xorcast token issue phone --phone-id 7 > $name.token; done
        start_phone --no-radio; wait_until "call_api ${replica_urls[0]}/v1/phones/7"
        xorcast erase --phone-id 7; stop_process $phone_pid
        phone=spare start_phone --no-radio; wait_until 'grep -i revoked spare.events'
        expect_error 404 call_api ${replica_urls[0]}/v1/phones/7
        "#,
    )
    .await;
}

/// journal/bugs/repeated-erasure-misses-or-hits-returned-fan.md. The second erasure finds no record, so it has no marker.
#[tokio::test]
async fn restore_repeats_the_second_erasure_of_a_fan() {
    super::restores::run_restore_script(
        r#"
        xorcast erase --phone-id 7; xorcast backup early.backup
        xorcast token issue phone --phone-id 7 > phone.token
        start_phone --no-radio; wait_until "call_api ${replica_urls[0]}/v1/phones/7"
        xorcast readiness; stop_process $phone_pid; xorcast backup late.backup; wait_for_archives
        restore_cluster 0 early.backup --accept-data-loss; confirm_restore placement
        xorcast erase --phone-id 7 | grep 'no record'; wait_for_archives
        restore_cluster 0 late.backup --accept-data-loss; confirm_restore placement
        wait_until "call_api ${replica_urls[0]}/v1/phones/7 2>&1 | grep 404"
        "#,
    )
    .await;
}

/// journal/bugs/repeated-erasure-misses-or-hits-returned-fan.md
#[tokio::test]
async fn repeated_erasure_without_a_record_keeps_a_later_record_and_token() {
    run_cluster_script(
        r#"
        start_hosts; wait_until "grep 'raising the command level' coordinator-?.log"; xorcast clip list
        erase_phone() { call_api -X DELETE -H 'Idempotency-Key: 5d0c7f0e9b7c4c55a1a4a6f1f0f3b2d7' ${replica_urls[0]}/v1/phones/7; }
        erase_phone
        xorcast token issue phone --phone-id 7 > phone.token
        start_phone --no-radio; wait_until "call_api ${replica_urls[0]}/v1/phones/7"; xorcast readiness; stop_process $phone_pid
        xorcast token revoke --file phone.token; xorcast token issue phone --phone-id 7 > phone.token
        expected=$(call_api ${replica_urls[0]}/v1/phones/7 > /dev/null && call_api ${replica_urls[0]}/v1/revocations)
        erase_phone | grep false; call_api ${replica_urls[0]}/v1/phones/7
        [[ $(call_api ${replica_urls[0]}/v1/revocations) == "$expected" ]]
        "#,
    )
    .await;
}
