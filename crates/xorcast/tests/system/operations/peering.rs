//! `xorcast peering off`

use super::run_cluster_script;

/// A suspended sharer executes an order up to 5 s after it was sent (journal/bugs/short-suspension-outlasts-peering.md).
#[tokio::test]
async fn peering_off_returns_after_the_last_order_has_expired() {
    run_cluster_script(
        r#"
        start_replica() { xorcast coordinator --index $1 --order-log orders-$1.csv 2>> replica-$1.log & }
        start_cluster
        xorcast radio &
        xorcast phase live
        xorcast token issue phone --phone-id 2 > viewer.token
        for phone in phone viewer; do start_phone; done
        watch_new_clip() { publish_clip $1; for phone in phone viewer; do wait_until "watch_clip $1"; done; }
        wait_until 'watch_new_clip clip-$((++clip_count)); grep -q , orders-*.csv'

        expect_error 'phones can still transmit' xorcast peering off --timeout 0s
        xorcast peering off --no-wait | grep 'every new request'
        xorcast peering off
        awk -F, -v now=$(date +%s.%N) '$1 + 5 > now { exit 1 }' orders-*.csv
        "#,
    )
    .await;
}
