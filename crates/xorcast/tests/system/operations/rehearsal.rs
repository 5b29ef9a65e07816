//! `xorcast rehearse`

use super::run_cluster_script;

#[tokio::test]
async fn consenting_phones_request_once_and_count_as_no_demand() {
    run_cluster_script(
        r#"
        start_cluster
        expect_error 'no phone has made a request' xorcast rehearse --burst 0s
        for index in 1 2 3; do xorcast token issue phone --phone-id $index > phone-$index.token; done
        for index in 1 2; do phone=phone-$index start_phone --no-radio --ticket-cell $index; done
        xorcast phone --token-file phone-3.token --data-directory phone-3 --consent false --no-radio < /dev/null > /dev/null &
        wait_until "xorcast readiness | grep '3 of 3 phones complete.*recorded\.$'"
        wait_for_status '^[0-9.]+ +3 3 3$'

        expect_error 'invited_share is 2; expected 0 to 1' xorcast rehearse --share 2
        xorcast rehearse --share 1 --burst 1s | tee report.txt
        for row in '0 +0 +0 +0 +0 +0 +0 +1' '2 +1 +1 +0 +0 +0 +0 +0' 'all +2 +2 +0 +0 +0 +0 +1'; do grep -Ex "$row *" report.txt; done

        # Reports keep their order, so the count of a later request shows that no earlier one is pending.
        publish_clip save; phone=phone-1 watch_clip save --retry 20
        wait_until "xorcast demand | grep -E '^save +1 '"
        if xorcast demand | grep -E '^goal +[1-9]'; then false; fi
        xorcast phase live
        expect_error 'needs the phase placement' xorcast rehearse
        "#,
    )
    .await;
}

#[tokio::test]
async fn embargoed_clip_is_not_requested() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast clip update goal --available-from 2999-01-01T00:00Z
        expect_error 'the catalog is empty or embargoed' xorcast rehearse --burst 0s
        "#,
    )
    .await;
}
