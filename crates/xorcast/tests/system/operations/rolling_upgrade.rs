//! Upgrades a cluster under load from the earlier release, or to the later one, that `scripts/check-upgrade` builds.

use std::path::Path;

use super::under_load::{run_load_script, run_load_script_with_setup};

#[tokio::test]
#[ignore = "scripts/check-upgrade builds the later executable, and runs this test"]
async fn servers_upgrade_one_at_a_time_and_serve_phones_of_both_releases() {
    let executable = Path::new(crate::XORCAST).with_file_name("examples/xorcast-later");
    assert!(executable.exists(), "{} does not exist; run scripts/check-upgrade", executable.display());
    let script = r#"
        mkdir later; ln -s "$later_executable" later/xorcast
        run_later() { PATH=$PWD/later:$PATH "$@"; }
        upgrade_server() {
            wait_for_load
            stop_process ${pids[$1]}; run_later start_server $1
            xorcast status --wait
        }
        check_later_phone() { publish_clip $1; phone=later-phone watch_clip $1 --retry 30 --retry-delay 1; }

        # Each later server stores and reports this revision with a further key.
        xorcast config set origin_mbit_s=0.6
        xorcast token issue phone --phone-id 13 > later-phone.token
        phone=later-phone run_later start_phone --config hosts/app/cluster.toml --quota-bytes 200000
        check_later_phone first
        wait_for_status '^99.0.0 +1 1 1$'; wait_for_status "^${own_version} +12 12 12$"

        for server in origin-0 coordinator-0 coordinator-1; do upgrade_server $server; done
        expect_error 'until the upgrade is finished' xorcast config set origin_mbit_s=0.7
        # A restart hands the leadership to an upgraded replica. An empty directory then takes that one's log.
        stop_process ${pids[coordinator-2]}; rm -r hosts/coordinator-2/coordinator-2; start_server coordinator-2
        xorcast status --wait
        wait_until "grep 'later command has the response.*OutdatedReplica' coordinator-?.log"
        check_later_phone second
        if grep 'later command has the response.*Done' coordinator-?.log; then false; fi

        for server in coordinator-2 origin-1 radio-0; do upgrade_server $server; done
        wait_until "grep 'later command has the response.*Done' coordinator-?.log"
        [[ $(xorcast status | grep -Ec '^(replica|origin) . +99.0.0 ') == 5 ]]
        expect_error "use the executable of the servers' release" xorcast config set origin_mbit_s=0.7
        run_later xorcast config set origin_mbit_s=0.7
        grep later_key cluster.toml
        run_later wait_for_load
        check_outcomes 20

        stop_process ${pids[coordinator-2]}
        expect_error 'run the later release' timeout 30 xorcast coordinator --index 2 --config hosts/coordinator-2/cluster.toml
        run_later start_server coordinator-2; run_later xorcast status --wait

        run_later xorcast phase closed; run_later xorcast config set min_phone_version=99.0.0; run_later xorcast phase live
        wait_until "curl -s -w ' %{http_code}' $(grep -om1 'http://[^"]*' phone-1.events)/clips/1 | tr -d '\n' | grep 'requires 99.0.0.* 426'"
        run_later check_later_phone third
    "#;
    let variables = format!("later_executable='{}'; own_version={}", executable.display(), env!("CARGO_PKG_VERSION"));
    run_load_script(&format!("{variables}{script}")).await;
}

#[tokio::test]
#[ignore = "`scripts/check-upgrade --from` provides the earlier executable, and runs this test"]
async fn cluster_and_phones_of_an_earlier_release_work_with_this_one() {
    let executable = std::env::var("XORCAST_EARLIER_EXECUTABLE").expect("run scripts/check-upgrade --from");
    let setup = r#"
        mkdir earlier; ln -s "$earlier_executable" earlier/xorcast
        own_path=$PATH; PATH=$PWD/earlier:$PATH
        run_own() { PATH=$own_path "$@"; }
        # The earlier release refuses a file with keys that it does not write itself.
        xorcast init earlier/cluster
        awk 'NR == FNR { known[$1]; next } $2 != "=" || $1 in known' earlier/cluster/cluster.toml cluster.toml > known.toml
        mv known.toml cluster.toml
    "#;
    let script = r#"
        xorcast token issue phone --phone-id 13 > own-phone.token
        phone=own-phone run_own start_phone --config hosts/app/cluster.toml --quota-bytes 200000
        for server in origin-{0,1} radio-0 coordinator-{0,1,2}; do
            wait_for_load
            stop_process ${pids[$server]}; run_own start_server $server
            xorcast status --wait; run_own xorcast status --wait
            publish_clip $server
            for name in phone-1 own-phone; do phone=$name watch_clip $server --retry 30 --retry-delay 1; done
        done
        run_own xorcast config set origin_mbit_s=0.6
        run_own wait_for_load
        check_outcomes 20
    "#;
    run_load_script_with_setup(&format!("earlier_executable='{executable}'{setup}"), script).await;
}
