//! Phones follow every change of the configuration, at a start as while running.

use xorcast_proto::VenueParameters;

use super::run_cluster_script;

/// See journal/bugs/phone-misses-configuration.md.
#[tokio::test]
async fn phone_follows_the_removal_and_the_addition_of_the_radio() {
    run_cluster_script(
        r#"
        wait_for_radio() { wait_until "kill -0 $phone_pid || exit 1; grep has_radio phone.events | tail -1 | grep 'has_radio.:$1'"; }
        start_cluster
        xorcast radio &
        rate=$(grep -m1 ^bus_mbit_s cluster.toml | tr -d ' ')
        start_phone; wait_for_radio true
        xorcast config set bus_mbit_s=0; wait_for_radio false
        watch_clip goal --retry 20
        stop_process $phone_pid; start_phone; wait_for_radio false
        xorcast config set $rate; wait_for_radio true
        "#,
    )
    .await;
}

/// See journal/bugs/phone-misses-configuration.md.
#[tokio::test]
async fn restarted_phone_reports_its_channel_with_the_file_of_a_venue_without_channels() {
    run_cluster_script(
        r#"
        cp cluster.toml app.toml
        start_cluster
        start_app() { start_phone --config app.toml --no-radio --quota-bytes 0 --ticket-channel 7; }
        start_app
        xorcast config set channel_mbit_s=0.02
        wait_until 'grep "channel_mbit_s = 0.02" phone/latest-cluster.toml'
        stop_process $phone_pid; start_app
        xorcast phase live
        watch_clip goal --retry 20 &
        wait_until "call_api ${replica_urls[0]}/v1/channels | grep 'channel.:7'"
        "#,
    )
    .await;
}

/// See journal/bugs/omitted-venue-list-drops-direct.md.
#[tokio::test]
async fn omitted_list_of_venue_addresses_is_direct() {
    run_cluster_script(
        r#"
        start_cluster
        expect_error 'required' xorcast config advertise
        xorcast config advertise --public 127.0.0.1:1
        grep -F 'venue = ["direct"]' cluster.toml
        "#,
    )
    .await;
}

/// A request follows each change, with any result. The last one has the original configuration again.
#[tokio::test]
async fn no_boundary_value_ends_a_process() {
    // These cannot return to their original values.
    let is_reversible = |key: &str| !key.starts_with("geometry.") && !key.starts_with("cell");
    let venue = VenueParameters { cell_count: 3, ..VenueParameters::reference(1) };
    let ranges = Vec::from_iter(venue.list_ranges().into_iter().filter(|&(key, ..)| is_reversible(key)));
    let minimums = String::from_iter(ranges.iter().map(|(key, _, min, _)| format!("{key}={min} ")));
    let maximums = String::from_iter(ranges.iter().map(|(key, _, _, max)| format!("{key}={max} ")));
    let script = r#"
        start_cluster
        xorcast radio & radio_pid=$!
        start_phone
        watch_clip goal --retry 20
        originals=$(for setting in $minimums {bus,origin,channel}_mbit_s; do grep -m1 "^${setting%=*} =" cluster.toml | tr -d ' '; done)
        for settings in "$minimums" "$maximums" "$originals {bus,origin,channel}_mbit_s=0.001" \
            "$originals {bus,origin,channel}_mbit_s=1000000" "$originals"; do
            xorcast config set $(eval echo $settings)
            wait_until "grep -x '$(grep ^revision cluster.toml)' phone/latest-cluster.toml"
            publish_clip goal
            curl -sS --max-time 2 -o /dev/null "$(grep -om1 'http://[^"]*' phone.events)/clips/goal" || true
            for pid in $phone_pid $radio_pid ${replica_pids[@]} ${origin_pids[@]}; do kill -0 $pid; done
        done
        watch_clip goal --retry 20
        if grep panicked ./*.log; then false; fi
    "#;
    run_cluster_script(&format!("minimums='{minimums}'; maximums='{maximums}'\n{script}")).await;
}
