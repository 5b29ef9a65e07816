//! A restore keeps the layouts by which phones have stored their pieces.

use super::run_cluster_script;

#[tokio::test]
async fn backup_from_before_the_first_enrolment_gets_the_later_layouts() {
    run_cluster_script(
        r#"
        sed -i 's/^phones_per_cell = .*/phones_per_cell = 10/; s/^typical_quota_bytes = .*/typical_quota_bytes = 15000/' cluster.toml
        start_hosts
        wait_for_allocation() { wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true'"; }
        get_layout() { grep -Po "\"layout\":\{\"content\":$1,.*?\"hash\"" hosts/origin-0/origin-0/catalog-record.json; }
        publish_clip goal; wait_for_allocation
        xorcast backup venue.backup
        for name in a b c; do publish_clip $name; done; wait_for_allocation
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --no-radio
        wait_until 'get_layout 0 > expected.txt'

        restore_replicas venue.backup
        wait_for_servers
        xorcast phase placement --token-file recovery.token
        # The origin's record shows the restored cluster's layouts once it has this clip's.
        publish_clip save
        wait_until 'get_layout "\d{3,}"'
        get_layout 0 | diff - expected.txt
        "#,
    )
    .await;
}

/// See journal/bugs/enrolment-before-origin-reverts-layouts.md.
#[tokio::test]
#[should_panic(expected = "known bug: an enrolment freezes the layouts of the backup (status 1)")]
async fn phone_that_enrols_before_an_origin_returns_keeps_its_layouts() {
    run_cluster_script(
        r#"
        sed -i 's/^phones_per_cell = .*/phones_per_cell = 10/; s/^typical_quota_bytes = .*/typical_quota_bytes = 15000/' cluster.toml
        start_hosts
        wait_for_allocation() { wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true'"; }
        get_layout() { grep -Po "\"layout\":\{\"content\":$1,.*?\"hash\"" hosts/origin-0/origin-0/catalog-record.json; }
        publish_clip goal; wait_for_allocation
        xorcast backup venue.backup
        for name in a b c; do publish_clip $name; done; wait_for_allocation
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --no-radio
        wait_until 'get_layout 0 > expected.txt'

        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_replicas venue.backup
        for index in 0 1 2; do wait_for_replica $index; done
        xorcast phase placement --token-file recovery.token
        wait_until "call_api ${replica_urls[0]}/v1/phones/1"
        for index in 0 1; do start_server origin-$index; done
        wait_for_servers; publish_clip save
        wait_until 'get_layout "\d{3,}"'
        get_layout 0 | diff - expected.txt || { echo "known bug: an enrolment freezes the layouts of the backup (status $?)"; false; }
        "#,
    )
    .await;
}
