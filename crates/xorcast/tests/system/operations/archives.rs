//! Restores that replay the origins' archives, the losses that need an option, and the confirmation of writes.

use super::restores::run_restore_script;

/// Changes one thing of each kind that an editor or an operator can change.
const WRITE_EVERYTHING: &str = r#"
    for name in foul lineup interview; do publish_clip $name; done
    xorcast token issue operator > leaked.token; xorcast backup venue.backup
    xorcast clip take-down foul; publish_clip lineup; publish_clip goal
    xorcast clip update interview --title 'After the match'; xorcast clip forecast --id interview --weight 7.5
    printf 'seat,cell\nA-1,2\n' > seats.csv; xorcast seats import seats.csv
    xorcast token issue editor > later.token; xorcast token revoke --file leaked.token
    xorcast config set origin_mbit_s=12000; xorcast peering off; xorcast phase closed
"#;

/// journal/bugs/restore-undoes-unnamed-writes.md. No replica's file has the last revision.
#[tokio::test]
async fn restore_keeps_every_confirmed_write() {
    let script = r#"
        read_state() {
            xorcast clip list --json | grep -v stored_fraction; xorcast seats list; xorcast token list
            xorcast status | grep -E '^(Phase|Peering):'; wait_until "call_api ${replica_urls[2]}/v1/config"
        }
        read_state > expected.txt
        expect_error 'stop all replicas' xorcast restore --data-directory restored
        restore_cluster 1 > result.txt; grep 'No archived write is lost' result.txt
        expect_error 'serves nobody until an operator confirms' xorcast clip list
        confirm_restore closed; wait_for_servers
        read_state | diff - expected.txt
        expect_error 'has been revoked' xorcast clip list --token-file leaked.token
        xorcast clip take-down goal --token-file later.token
        wait_for_archives
        [[ -z $(find hosts -name 'abandoned-*') ]]
    "#;
    run_restore_script(&[WRITE_EVERYTHING, script].concat()).await;
}

/// journal/bugs/restore-undoes-unnamed-writes.md
#[tokio::test]
async fn older_backup_needs_an_option_and_names_every_lost_write() {
    let script = r#"
        check_losses() {
            for text in 'takedown of clip "foul"' 'new file of clip "lineup"' 'publication of clip "goal"' \
                'new title, forecast weight of clip "interview"' 'map of 1 seats' 'Editor token' 'peering off' 'phase closed'; do
                grep -F -- "$text" $1
            done
        }
        wait_for_archives; destroy_replicas
        expect_error '--accept-data-loss' restore_replica 0 venue.backup > refusal.txt
        check_losses refusal.txt; [[ ! -e $(get_directory 0) ]]
        restore_replica 0 venue.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        check_catalogs foul interview lineup
        for name in leaked later; do expect_error 'has been revoked' xorcast clip list --token-file $name.token; done
        wait_until "call_api ${replica_urls[0]}/v1/config | grep -x 'origin_mbit_s = 12000.0'"

        wait_for_status 'Problem: Origin 1 has log entries that a restore has discarded'
        option=$(xorcast status | grep -om1 -- '--archive 1=[^ ]*')
        xorcast restore --dry-run $option venue.backup > discarded.txt; check_losses discarded.txt
        rm ${option#*=}
        wait_until '! xorcast status | grep "Origin 1 has log entries"'
    "#;
    run_restore_script(&[WRITE_EVERYTHING, script].concat()).await;
}

/// The host of replica 2 is lost too, so the operator edits its addresses.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn discarded_logs_undo_the_restore_of_a_wrong_backup_and_servers_follow_an_edited_file() {
    run_restore_script(
        r#"
        publish_clip foul; xorcast backup wrong.backup; xorcast clip take-down foul; publish_clip goal; wait_for_archives
        restore_cluster 0 wrong.backup --accept-data-loss
        for index in 0 1; do wait_for_status "Problem: Origin $index has log entries"; done; wait_for_archives
        options=$(xorcast status | grep -o -- '--archive [01]=[^ ]*')
        destroy_replicas
        awk '/^\[/ {is_lost = /coordinators/ && ++count == 3} is_lost {sub(/127.0.0.1/, "127.0.0.2")} 1' \
            hosts/coordinator-0/cluster.toml > cluster.toml
        cp cluster.toml hosts/coordinator-0; replica_hosts[2]=127.0.0.2
        expect_error 'which origin 1 archives now' eval 'restore_replica 0 $options >&2'
        restore_replica 0 $options --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        check_catalogs goal; wait_for_archives
        wait_until "grep -l 127.0.0.2 hosts/origin-?/origin-?/latest-cluster.toml | wc -l | grep -x 2"
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --ticket-cell 2; watch_clip goal --retry 20
        "#,
    )
    .await;
}

/// journal/bugs/change-after-restore-drops-lost-settings.md and journal/bugs/outdated-origin-stops-moved-radio.md
#[cfg(target_os = "linux")]
#[tokio::test]
async fn longest_archive_of_stopped_origins_has_the_settings_and_the_moves() {
    run_restore_script(
        r#"
        publish_clip goal; move_server coordinator 0; move_server origin 0
        xorcast config set origin_mbit_s=500; wait_for_archives; stop_origins 1
        xorcast config move radio 0 127.0.0.2; wait ${pids[radio-0]}; install_files radio-0; start_server radio-0
        wait_for_status 'Archive lag: +0 log entries at origin 0'
        stop_origins 0; destroy_replicas
        expect_error 'no archive is readable' restore_replica 2
        expect_error 'any write that only origin 0 has archived' \
            eval 'restore_replica 2 --archive 1=hosts/origin-1/origin-1 >&2'
        restore_replica 2 $archive_options > result.txt; grep 'Restoring the archive of origin 0' result.txt
        cmp cluster.toml hosts/coordinator-2/cluster.toml
        start_replicas 0 1 2; confirm_restore closed
        xorcast config set forecast_burst_s=80; xorcast phase live

        for index in 1 0; do start_server origin-$index; wait_for_status "Origins: +$((2 - index)) of 2"; done
        revision=$(grep -Po '^revision = \K.*' cluster.toml)
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +$revision$") == 5 ]]'
        xorcast config pull; grep -x 'origin_mbit_s = 500.0' cluster.toml; grep -A1 -F '[[radios]]' cluster.toml | grep 127.0.0.2
        kill -0 ${pids[radio-0]}
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml; watch_clip goal --retry 20
        "#,
    )
    .await;
}

/// journal/bugs/enrolment-before-origin-reverts-layouts.md, journal/bugs/restore-adopts-layouts-of-lost-catalog.md and
/// journal/bugs/restore-evicts-refilled-pieces.md. The layouts and the amounts change after the backup, which has no phone.
#[tokio::test]
async fn phone_that_enrols_before_an_origin_returns_keeps_its_pieces() {
    run_restore_script(
        r#"
        xorcast config set phones_per_cell=10 typical_quota_bytes=15000
        wait_for_allocation() { wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true'"; }
        read_placement() {
            wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true.*complete_phone_count.:1'" >&2
            call_api ${replica_urls[0]}/v1/phones/1 > record.json; list_field '(role|content|prefix_length)' record.json
            read_catalog 0; list_field stored_fraction catalog-0.json; stat -c %y phone/pieces
        }
        publish_clip goal; wait_for_allocation; xorcast backup venue.backup
        for name in a b c; do publish_clip $name; done; wait_for_allocation
        xorcast token issue phone --phone-id 1 > phone.token; start_phone --no-radio
        read_placement > expected.txt; grep prefix_length record.json

        wait_for_archives; stop_origins 0 1; destroy_replicas
        expect_error 'the latest allocation' eval 'restore_replica 0 venue.backup $archive_options >&2'
        restore_replica 0 $archive_options; start_replicas 0 1 2; confirm_restore placement
        revision=$(call_api ${replica_urls[0]}/v1/placement | list_field allocation_revision -)
        wait_until "grep 'revision.:$revision,.*is_complete.:true' phone.events"
        read_placement | diff - expected.txt
        "#,
    )
    .await;
}

/// journal/bugs/restore-during-rotation.md. Only replica 0 has the files of the rotation, and the restore is on another.
#[tokio::test]
async fn restore_during_a_partly_installed_rotation_forms_a_cluster_without_the_origins() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast keys rotate
        kill_replicas 0; install_files coordinator-0; start_replicas 0; wait_for_archives; stop_origins 0 1
        restore_cluster 1 $archive_options
        for index in 0 1 2; do wait_for_replica $index; done
        confirm_restore live; check_catalogs goal
        "#,
    )
    .await;
}

/// Saves the replicas' directories, and then takes down a clip and revokes a token.
const PREPARE_ROLLBACK: &str = r#"
    publish_clip foul; xorcast token issue operator > leaked.token; check_catalogs foul
    kill_replicas 0 1 2
    for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
    start_replicas 0 1 2
    xorcast token revoke --file leaked.token; xorcast clip take-down foul; publish_clip goal
    wait_for_archives; kill_replicas 0 1 2
    check_writes() { check_catalogs goal; expect_error 'has been revoked' xorcast clip list --token-file leaked.token; }
"#;

/// journal/bugs/rollback-without-origins.md
#[tokio::test]
async fn earlier_directories_of_all_replicas_wait_for_the_archives_and_lose_no_write() {
    let script = r#"
        stop_origins 0 1
        for index in 0 1 2; do rm -r $(get_directory $index); mv earlier-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_for_status 'Remedy: .*origin 0'
        for url in ${replica_urls[@]}; do expect_error 503 call_api $url/v1/clips; done
        for index in 0 1; do start_server origin-$index; done
        check_writes
    "#;
    run_restore_script(&[PREPARE_ROLLBACK, script].concat()).await;
}

/// journal/bugs/rollback-without-origins.md. Without an archive, the rollback looks like a power failure.
#[tokio::test]
async fn archive_that_conflicts_with_the_log_stops_the_cluster_until_a_restore() {
    let script = r#"
        stop_origins 0 1; roll_back_disk_images; start_replicas 0 1 2
        xorcast peering off
        start_server origin-0
        wait_for_status 'Remedy: .*xorcast restore'
        for url in ${replica_urls[@]}; do wait_until "call_api $url/v1/clips 2>&1 | grep 503"; done
        restore_cluster 0 --archive 1=hosts/origin-1/origin-1; confirm_restore live
        check_writes
    "#;
    run_restore_script(&[PREPARE_ROLLBACK, script].concat()).await;
}

/// journal/bugs/conflict-remedy-discards-writes.md. Origin 0 archives the history that began with the rollback.
#[tokio::test]
async fn remedy_of_a_conflict_keeps_the_writes_of_the_origin_that_it_names() {
    let script = r#"
        stop_origins 0 1; roll_back_disk_images; rm -r hosts/origin-0/origin-0/archive
        start_replicas 0 1 2; start_server origin-0
        wait_for_status 'Archive lag: +0 log entries at origin 0'; xorcast peering off
        start_server origin-1
        wait_until '{ xorcast status || true; } | grep -Po "Remedy: .*xorcast restore\K[^\x60]*" > options.txt'
        options=$(head -n 1 options.txt); destroy_replicas
        expect_error 'expected 0 to 1' restore_replica 0 --prefer-origin 2
        expect_error '--accept-data-loss' restore_replica 0 $options > refusal.txt
        grep 'peering off. (origin 0)' refusal.txt; if grep 'of clip' refusal.txt; then false; fi
        restore_replica 0 $options --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        check_writes
    "#;
    run_restore_script(&[PREPARE_ROLLBACK, script].concat()).await;
}

/// journal/bugs/empty-replicas-serve-before-origins.md. Origin 0 loses its disk too, so only origin 1 has the history.
#[tokio::test]
async fn empty_replicas_serve_nobody_before_every_origin_has_answered() {
    run_restore_script(
        r#"
        xorcast token issue editor > leaked.token; xorcast token revoke --file leaked.token
        wait_for_archives
        stop_origins 0 1; destroy_replicas; rm -r hosts/origin-0/origin-0
        start_replicas 0 1 2; start_server origin-0
        expect_error 'has not caught up' xorcast clip list --token-file leaked.token
        wait_for_status 'Replica . cannot vote: waiting for origin 1, because no replica has state'
        wait_until "grep 'waiting for origin 1.*Start origin 1' coordinator-0.log"

        start_server origin-1
        if wait ${pids[coordinator-0]}; then false; fi
        grep 'no replica has state, but origin 1 has a log archive' coordinator-0.log
        restore_replica 0 --accept-data-loss; start_replicas 0; confirm_restore placement
        expect_error 'has been revoked' xorcast clip list --token-file leaked.token
        "#,
    )
    .await;
}

/// journal/bugs/future-history-without-origins.md. Most of the directories return, after a reboot.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn directories_from_a_time_of_fast_clocks_displace_no_restore_without_origins() {
    let script = r#"
        publish_clip foul; publish_clip lineup; xorcast backup venue.backup
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker
        run_with_offset replica 7200 start_replicas 0 1 2
        wait_for_servers; publish_clip abandoned; check_catalogs abandoned foul lineup
        kill_replicas 0 1 2; stop_origins 0 1
        for index in 0 1 2; do mv $(get_directory $index) abandoned-$index; done
        restore_replica 0 venue.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        xorcast clip take-down foul; check_catalogs lineup
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker
        for index in 0 2; do rm -r $(get_directory $index); mv abandoned-$index $(get_directory $index); done
        start_replicas 0 1 2
        for index in 0 1; do start_server origin-$index; done
        check_catalogs lineup; ls $(get_directory 2)/abandoned-*
    "#;
    run_restore_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
}

#[tokio::test]
async fn write_is_confirmed_by_all_replicas_or_by_a_majority_and_an_archive() {
    run_restore_script(
        r#"
        publish_clip goal
        check_confirmation() {
            wait_until "call_api -i -X PUT --json true ${replica_urls[1]}/v1/peering > response.txt"
            grep -i "xorcast-confirmed: $1" response.txt
            xorcast peering on 2> warning.txt; [[ $(grep -c unconfirmed warning.txt) == $([[ $1 == false ]] && echo 1 || echo 0) ]]
        }
        stop_origins 0 1; check_confirmation true
        kill_replicas 2; check_confirmation false
        xorcast clip take-down goal; if xorcast clip list | grep goal; then false; fi
        start_server origin-1; wait_for_status 'Archive lag: .* 0 log entries at origin 1'; check_confirmation true
        "#,
    )
    .await;
}

#[tokio::test]
async fn only_the_coordinators_key_reads_an_archive_and_only_an_origin_the_log() {
    run_restore_script(
        r#"
        expect_error 403 call_api --data-binary '' ${origin_urls[0]}/v1/archive
        expect_error 403 call_api --data-binary '' ${replica_urls[0]}/v1/log
        expect_error 403 call_api --json '[1]' ${replica_urls[0]}/v1/origin-revocations
        for url in ${origin_urls[0]}/v1/archive ${replica_urls[0]}/v1/log; do
            expect_error 401 curl -fsS --cacert ca.pem --data-binary '' $url
        done
        "#,
    )
    .await;
}

/// All replicas have the write at once, and the paused origins only later.
#[tokio::test]
async fn answer_to_a_write_waits_for_the_archive_of_a_running_origin() {
    run_restore_script(
        r#"
        publish_clip foul
        kill -STOP ${pids[origin-0]} ${pids[origin-1]}
        seconds=$(call_api --json '["foul"]' -D headers.txt -o /dev/null -w '%{time_total}' ${replica_urls[0]}/v1/takedowns)
        kill -CONT ${pids[origin-0]} ${pids[origin-1]}
        (( ${seconds%.*} >= 2 )); grep -i 'xorcast-confirmed: true' headers.txt
        publish_clip goal; restore_cluster 0; confirm_restore live; check_catalogs goal
        "#,
    )
    .await;
}

/// journal/bugs/undone-restore-ignores-running-origins.md. Origin 1 is down before the first restore, so it keeps no
/// discarded log.
#[tokio::test]
async fn one_discarded_log_undoes_a_restore_and_keeps_the_erasures_and_tokens_since() {
    run_restore_script(
        r#"
        publish_clip goal; wait_for_archives; stop_origins 1; xorcast backup early.backup
        cp goal.bin save.bin; xorcast clip publish save.bin --allow-single-copy
        xorcast token issue phone --phone-id 17 > phone.token; start_phone --config hosts/app/cluster.toml
        wait_until "grep 'is_complete.:true' phone.events"; stop_process $phone_pid
        wait_for_status 'Archive lag: +0 log entries at origin 0'
        destroy_replicas; start_server origin-1; wait_until "call_api ${origin_urls[1]}/healthz"
        restore_replica 0 early.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore placement
        wait_for_status 'Problem: Origin 0 has log entries'
        xorcast token issue editor > later.token; xorcast erase --phone-id 17; publish_clip foul; wait_for_archives

        option=$(xorcast status | grep -om1 -- '--archive 0=[^ ]*'); destroy_replicas
        restore_replica 0 $option --accept-data-loss > result.txt
        grep 'issue of Editor token' result.txt; grep 'publication of clip "foul"' result.txt
        start_replicas 0 1 2; confirm_restore placement; check_catalogs goal save
        expect_error 'has been revoked' xorcast clip list --token-file later.token
        expect_error 404 call_api ${replica_urls[0]}/v1/phones/17
        "#,
    )
    .await;
}

/// journal/bugs/restored-move-is-not-followed.md. No archive has the configuration, because it has never changed.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn stopped_origins_follow_an_edit_of_the_first_revision() {
    run_restore_script(
        r#"
        publish_clip goal; wait_for_archives; stop_origins 0 1; destroy_replicas
        awk '/^\[/ {is_lost = /coordinators/ && ++count == 3} is_lost {sub(/127.0.0.1/, "127.0.0.2")} 1' \
            cluster.toml > hosts/coordinator-0/cluster.toml
        replica_hosts[2]=127.0.0.2
        restore_replica 0 $archive_options; start_replicas 0 1 2
        for index in 0 1; do start_server origin-$index; done
        for index in 0 1; do wait_until "grep 127.0.0.2 hosts/origin-$index/origin-$index/latest-cluster.toml"; done
        "#,
    )
    .await;
}

/// journal/bugs/restore-loses-confirmed-placement.md. A file in place of its directory keeps the origin from archiving.
#[tokio::test]
async fn placement_report_is_unconfirmed_until_an_archive_has_it() {
    run_restore_script(
        r#"
        xorcast token issue phone --phone-id 1 > phone.token; stop_origins 0 1
        mv hosts/origin-1/origin-1/archive .; touch hosts/origin-1/origin-1/archive
        start_server origin-1; wait_for_status 'Origin 1 cannot archive'; wait_for_status 'Origins: +1 of 2'
        mkfifo phone.input phone.output; exec 3<> phone.input
        cat phone.output > phone.events &
        xorcast phone --supervised --token-file phone.token --data-directory phone < phone.input > phone.output &
        wait_until 'grep is_confirmed phone.events'
        if grep 'is_confirmed.:true' phone.events; then false; fi
        start_server origin-0; wait_for_status 'Archive lag: +0 log entries at origin 0'
        head -c 2000 /dev/urandom > goal.bin; xorcast clip publish goal.bin --allow-single-copy
        wait_until "grep 'is_confirmed.:true' phone.events"
        "#,
    )
    .await;
}

/// journal/bugs/restore-loses-confirmed-placement.md. All replicas confirm the takedown while the origins are down.
#[tokio::test]
async fn surviving_replica_has_the_writes_that_no_archive_has() {
    run_restore_script(
        r#"
        publish_clip foul; publish_clip goal; xorcast backup venue.backup; wait_for_archives; stop_origins 0 1
        xorcast clip take-down foul; check_catalogs goal
        kill_replicas 0 1 2; mv $(get_directory 2) survivor; rm -r hosts/coordinator-?/coordinator-?
        sha256sum survivor/* > checksums.txt
        expect_error 'cannot read the replica in hosts' restore_replica 0 $archive_options --replica hosts
        xorcast restore --dry-run $archive_options --replica survivor venue.backup > losses.txt
        grep -F 'takedown of clip "foul" (the replica in survivor)' losses.txt
        restore_replica 0 $archive_options --replica survivor; sha256sum --check checksums.txt
        start_replicas 0 1 2; for index in 0 1; do start_server origin-$index; done
        confirm_restore live; check_catalogs goal; wait_for_archives
        [[ -z $(find hosts -name 'abandoned-*') ]]
        "#,
    )
    .await;
}

/// journal/bugs/restore-loses-confirmed-placement.md. The origins run, but only copies of their archives are readable.
#[tokio::test]
async fn restore_names_the_loss_of_a_write_that_no_running_origin_could_archive() {
    run_restore_script(
        r#"
        publish_clip foul; wait_for_archives; stop_origins 0 1
        for index in 0 1; do mv hosts/origin-$index/origin-$index/archive archive-$index; done
        touch hosts/origin-0/origin-0/archive; start_server origin-0
        xorcast clip take-down foul; revision=$(call_api ${replica_urls[0]}/v1/origin-policy | list_field write_revision -)
        wait_until "call_api ${origin_urls[0]}/v1/node | grep 'settled_write_revision.:$revision,'"
        kill_replicas 0 1 2
        restore_archives() { xorcast restore --dry-run --archive 0=archive-0/log.redb --archive 1=archive-1/log.redb "$@"; }
        restore_archives > losses.txt; grep 'which none has archived' losses.txt
        restore_archives --replica $(get_directory 0) > losses.txt; if grep 'which none has archived' losses.txt; then false; fi
        "#,
    )
    .await;
}

/// Each history adds another origin 2. The origins that know the first addition are stopped during the second.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_after_a_conflict_names_the_configuration_that_it_discards() {
    run_restore_script(
        r#"
        add_origin() {
            cp hosts/app/cluster.toml .; table=$(grep -m1 -A2 -Fx '[[origins]]' cluster.toml)
            echo "${table//127.0.0.1/$1}" >> cluster.toml; xorcast config apply
        }
        wait_for_archives; kill_replicas 0 1 2; stop_origins 0; stop_process ${pids[radio-0]}
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2; add_origin 127.0.0.2; wait_for_status 'Archive lag: .* 0 log entries at origin 1'
        kill_replicas 0 1 2; stop_origins 1
        roll_back_disk_images; start_replicas 0 1 2; start_server origin-0
        add_origin 127.0.0.3; wait_for_status 'Archive lag: +0 log entries at origin 0'
        kill_replicas 0 1 2; stop_origins 0
        xorcast restore --dry-run $archive_options --prefer-origin 1 > losses.txt
        grep -E 'of the configuration, which changes `origin 2` from 127.0.0.[23].* to 127.0.0.[23]' losses.txt
        "#,
    )
    .await;
}

/// journal/bugs/restore-loses-confirmed-placement.md. The leader appends the barrier of a read, which it cannot commit.
#[tokio::test]
async fn uncommitted_entry_of_a_surviving_replica_is_no_loss() {
    run_restore_script(
        r#"
        publish_clip goal; check_catalogs goal
        leader=$(call_api ${replica_urls[0]}/v1/status | list_field leader -); others=$(printf '%s\n' 0 1 2 | grep -v $leader)
        kill_replicas $others; call_api --max-time 2 ${replica_urls[leader]}/v1/clips || true
        kill_replicas $leader; start_replicas $others
        publish_clip goal; xorcast phase live; wait_for_archives; kill_replicas $others
        xorcast restore --dry-run --replica $(get_directory $leader) | grep 'No archived write is lost'
        "#,
    )
    .await;
}

/// journal/bugs/restore-loses-confirmed-placement.md. No server that the restore reads has heard of the takedown.
#[tokio::test]
async fn restore_lists_the_time_since_all_origins_stopped_as_lost() {
    let output = run_restore_script(
        r#"
        publish_clip foul; wait_for_archives; stop_origins 0 1; xorcast clip take-down foul; destroy_replicas
        xorcast restore --dry-run $archive_options
        "#,
    )
    .await;
    assert!(output.contains("The restore loses:\n- any write since the origins stopped"), "{output}");
    assert!(!output.contains("No archived write is lost"), "{output}");
}

/// journal/bugs/restore-loses-confirmed-placement.md
#[tokio::test]
async fn restore_states_how_long_the_origins_have_followed_the_replicas_and_asks_a_running_replica() {
    run_restore_script(
        r#"
        publish_clip foul; wait_for_archives; kill_replicas 0 1 2
        xorcast restore --dry-run | grep 'An origin last heard from a majority of the replicas at'
        start_replicas 0 1 2; wait_for_archives; stop_origins 0 1; xorcast clip take-down foul
        wait_until "! call_api ${replica_urls[0]}/v1/clips | grep foul"
        kill_replicas 1 2
        wait_until "call_api ${replica_urls[0]}/v1/node | grep 'is_ready.:false'"
        expect_error 'which none has archived' eval 'xorcast restore $archive_options --data-directory restored >&2'
        "#,
    )
    .await;
}

/// journal/bugs/restore-dates-lost-write-too-late.md. The origin hears of the takedown only just before the failure.
#[tokio::test]
async fn restore_names_the_loss_of_a_confirmed_write_that_a_restarted_origin_has_not_archived() {
    run_restore_script(
        r#"
        publish_clip foul; wait_for_archives; stop_origins 0 1
        for index in 0 1; do mv hosts/origin-$index/origin-$index/archive archive-$index; done
        xorcast clip take-down foul
        touch hosts/origin-0/origin-0/archive; start_server origin-0
        wait_until "call_api ${origin_urls[0]}/v1/node | grep 'majority_heard_at.:[0-9]'"
        kill_replicas 0 1 2
        xorcast restore --dry-run --archive 0=archive-0/log.redb --archive 1=archive-1/log.redb > losses.txt
        grep 'the latest writes' losses.txt
        "#,
    )
    .await;
}
