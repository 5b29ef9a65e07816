//! Backups and old data directories that return to a cluster which has moved on.

use super::run_cluster_script;

const FUNCTIONS: &str = r#"
    get_directory() { echo hosts/coordinator-$1/coordinator-$1; }
    kill_replicas() { for index; do kill -KILL ${pids[coordinator-$index]}; wait ${pids[coordinator-$index]} || true; done; }
    start_replicas() { for index; do start_server coordinator-$index; done; }
    stop_origins() { for index; do stop_process ${pids[origin-$index]}; done; }
    restore_replica() {
        xorcast restore --config hosts/coordinator-$1/cluster.toml --data-directory $(get_directory $1) "${@:2}" || return
        for index in 0 1 2; do (( index == $1 )) || cp hosts/coordinator-$1/cluster.toml hosts/coordinator-$index; done
    }
    confirm_restore() { xorcast token recover > recovery.token; xorcast phase $1 --token-file recovery.token; }
    # A read with a majority, after which the replica has applied every acknowledged write.
    read_catalog() {
        local route=::${replica_hosts[$1]:-127.0.0.1}:
        until call_api --connect-to $route ${replica_urls[$1]}/v1/clips > catalog-$1.json; do sleep 0.1; done
    }
    list_field() { grep -Po "\"$1\":\"?\K[^\",]+" $2 | xargs; }
    check_catalogs() {
        for index in 0 1 2; do
            read_catalog $index
            diff <(list_field clip_id catalog-$index.json) <(echo "$*")
            diff <(list_field '(content|version|clip_hash)' catalog-0.json) \
                 <(list_field '(content|version|clip_hash)' catalog-$index.json)
        done
    }
"#;

pub(super) async fn run_history_script(script: &str) -> String {
    run_cluster_script(&format!("{FUNCTIONS}\nstart_hosts\n{script}")).await
}

/// The abandoned history has later terms and more entries than the one that replaces it.
const ABANDON_HISTORY: &str = r#"
    publish_clip lineup; xorcast backup monday.backup
    for index in 0 1 2; do stop_process ${pids[coordinator-$index]}; start_replicas $index; wait_for_replica $index; done
    publish_clip abandoned
    for count in {1..50}; do read_catalog 0; done
    kill_replicas 0 1 2
    for index in 0 1 2; do mv $(get_directory $index) abandoned-$index; done
    restore_replica 1 monday.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore live
    publish_clip goal; xorcast clip take-down lineup
"#;

#[tokio::test]
async fn directories_of_an_abandoned_history_are_set_aside_even_as_a_majority() {
    let script = r#"
        check_catalogs goal
        kill_replicas 0 1 2
        for index in 0 2; do rm -r $(get_directory $index); mv abandoned-$index $(get_directory $index); done
        start_replicas 0 1 2
        check_catalogs goal
        wait_for_status 'Problem: Replica 2 started on a data directory of another history'
        publish_clip save; check_catalogs goal save
        ls $(get_directory 2)/abandoned-*/log.redb
    "#;
    run_history_script(&format!("{ABANDON_HISTORY}{script}")).await;
}

/// `roll_back` gives replica 1 a directory that lacks a write, which only replica 0 and the stopped origins then have.
async fn check_rollback(prepare_rollback: &str, roll_back: &str) {
    run_history_script(&format!(
        r#"
        publish_clip lineup; check_catalogs lineup
        stop_process ${{pids[coordinator-1]}}; directory=$(get_directory 1)
        {prepare_rollback}
        start_replicas 1; check_catalogs lineup
        kill_replicas 2
        publish_clip goal
        kill_replicas 0 1; stop_origins 0 1
        {roll_back}
        start_replicas 1 2
        wait_for_status 'Problem: Replica 1.* waiting for replica 0|^[12] .*leader'
        expect_error 'no majority' xorcast status
        start_replicas 0; check_catalogs goal lineup
        for index in 0 1; do start_server origin-$index; done; wait_for_servers

        # A plain restart needs only a majority again.
        kill_replicas 0 1 2; start_replicas 1 2; publish_clip save
        "#
    ))
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn directory_that_is_moved_back_votes_only_after_it_has_caught_up() {
    check_rollback("mv $directory earlier", "rm -r $directory; mv earlier $directory").await;
}

/// Like a rollback of the file system, this changes no inode and leaves `start-marker` as it was.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn directory_that_is_rolled_back_in_place_votes_only_after_it_has_caught_up() {
    let roll_back = "rm earlier/start-marker; for path in earlier/*; do cat $path > $directory/${path#*/}; done";
    check_rollback("cp -r $directory earlier", roll_back).await;
}

/// A directory at another real path stands for another host, so the first one keeps all of its local evidence.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn replica_that_returns_to_its_earlier_host_votes_only_after_it_has_caught_up() {
    let move_host = "mv $directory first-host; mkdir second-host; ln -s $PWD/second-host $directory";
    check_rollback(move_host, "rm $directory; mv first-host $directory").await;
}

#[tokio::test]
async fn replacement_of_the_replica_with_the_longest_log_ends_the_wait_for_that_log() {
    run_history_script(
        r#"
        publish_clip lineup; check_catalogs lineup
        leader=$(xorcast status | grep -Po '^[012](?= .*leader)')
        followers=($(( (leader + 1) % 3 )) $(( (leader + 2) % 3 )))
        kill_replicas ${followers[@]}
        # The read appends an entry that only the leader stores.
        call_api --max-time 0.3 ${replica_urls[leader]}/v1/clips || true
        kill_replicas $leader; stop_origins 0 1
        rm hosts/*/*/start-marker
        start_replicas ${followers[@]}
        for index in ${followers[@]}; do
            wait_until "call_api ${replica_urls[index]}/v1/replica-status | grep -o 'waiting for replica $leader'"
        done
        start_replicas $leader
        for index in ${followers[@]}; do
            while call_api ${replica_urls[index]}/v1/replica-status | grep 'waiting for replica' > /dev/null; do :; done
        done
        kill_replicas $leader; rm -r $(get_directory $leader); start_replicas $leader
        check_catalogs lineup
        "#,
    )
    .await;
}

#[tokio::test]
async fn interrupted_restore_starts_no_empty_cluster_and_can_be_repeated() {
    run_history_script(
        r#"
        publish_clip lineup
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        # The limit on the file size ends the command with SIGXFSZ in its first write.
        (ulimit -c 0 -f 0; restore_replica 0) 2>&1 | cat
        expect_error '`xorcast restore` was interrupted' \
            timeout 20 xorcast coordinator --index 0 --config hosts/coordinator-0/cluster.toml
        restore_replica 0; start_replicas 0 1 2; confirm_restore live
        check_catalogs lineup
        "#,
    )
    .await;
}

/// A directory at the path of the temporary file makes every write of a snapshot fail.
#[tokio::test]
async fn backup_needs_no_write_to_the_replicas_disks() {
    run_history_script(
        r#"
        publish_clip lineup
        for index in 0 1 2; do mkdir $(get_directory $index)/snapshot.partial; done
        xorcast backup venue.backup
        check_catalogs lineup
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        restore_replica 2 venue.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        check_catalogs lineup
        "#,
    )
    .await;
}
