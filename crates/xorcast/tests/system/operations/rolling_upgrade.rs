//! Upgrades a cluster under load to the later release that `scripts/check-upgrade` builds.

use std::path::Path;

use super::under_load::run_load_script;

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
