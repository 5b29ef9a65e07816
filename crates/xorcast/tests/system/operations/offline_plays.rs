//! Offline plays of a phone process, through its gateway and its console.

use super::run_cluster_script;

#[tokio::test]
async fn phone_plays_without_a_coordinator_only_while_its_catalog_has_a_known_age_and_permits_it() {
    run_cluster_script(
        r#"
        cc -shared -fPIC -o clock.so -x c - <<'END'
            #include <sys/syscall.h>
            #include <time.h>
            #include <unistd.h>
            int clock_gettime(clockid_t clock, struct timespec *time) {
                int result = syscall(SYS_clock_gettime, clock, time);
                if (clock == CLOCK_REALTIME) time->tv_sec -= 30 * 86400;
                return result;
            }
END
        cc -shared -fPIC -o reboot.so -x c - <<'END'
            #include <fcntl.h>
            #include <string.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int open64(const char *path, int flags, int mode) {
                if (strstr(path, "/random/boot_id")) path = "/proc/sys/kernel/random/uuid";
                return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
            }
END
        format_time() { date -u -d "$1" +%FT%TZ; }
        get_gateway() { grep -om1 'http://[^"]*' $phone.events; }
        get_refusal() { curl -sSi $2 $(get_gateway)/$1 | grep -io '^xorcast-refusal: [a-z_]*' | cut -d ' ' -f 2; }
        expect_refusal() { [[ $(get_refusal offline-plays/$1 --head) == $2 ]]; }
        stop_replicas() { for index in 0 1 2; do stop_process ${replica_pids[index]}; done; }
        restart_phone() { stop_process $phone_pid; start_phone --no-radio; }
        start_cluster
        publish_clip save; publish_clip foul; publish_clip brief --expires-at $(format_time '+1 day')
        publish_clip secret --available-from $(format_time '+1 hour')
        start_phone --no-radio
        wait_until "[[ \$(xorcast clip list --json | grep -Ec '\"holder_count\": ?1') == 5 ]]"
        wait_until '[[ $(curl -sS $(get_gateway)/catalog | grep -o "\"starts_from_cache\":true" | wc -l) == 8 ]]'
        xorcast phase closed
        [[ $(get_refusal clips/goal) == closed ]]
        play_offline_clip goal
        xorcast clip take-down foul
        expect_refusal foul unknown_clip
        expect_refusal secret unknown_clip
        wait_until 'xorcast clip update brief --expires-at $(format_time "+8 seconds")'
        wait_until 'curl -sS $(get_gateway)/catalog | grep "\"is_synchronized\":true"'
        wait_until '! grep -q foul phone/catalog && [[ -s phone/confirmation ]]'

        # A restart without any server, and with a clock that is 30 days behind.
        stop_replicas; stop_process ${origin_pids[0]}; stop_process ${origin_pids[1]}
        LD_PRELOAD=$PWD/clock.so restart_phone
        play_offline_clip save
        confirmed_at_s=$(grep -oP '"confirmed_at_unix_s":\K\d+' play.events)
        age_s=$(grep -oP '"age_s":\K\d+' play.events)
        (( confirmed_at_s <= EPOCHSECONDS && EPOCHSECONDS - confirmed_at_s < 150 && 0 < age_s && age_s < 150 ))
        [[ $(get_refusal clips/save) == unavailable ]]
        expect_refusal foul unknown_clip
        expect_refusal secret unknown_clip
        wait_until 'expect_refusal brief unknown_clip'

        stop_process $phone_pid
        send_command() {
            : > console.events
            { echo '{"command":"play_offline","tag":7,"clip_id":"save"}'; wait_until "grep -q '$1' console.events"; } |
                xorcast phone --supervised --no-radio --token-file phone.token --data-directory phone | cat > console.events
        }
        send_command '"completed","tag":7'
        grep '"accepted","tag":7.*"confirmation":{"confirmed_at_unix_s":'$confirmed_at_s console.events
        LD_PRELOAD=$PWD/reboot.so send_command '"not_playable_offline","tag":7,"reason":"age_unknown"'

        for index in 0 1 2; do start_replica $index; done
        for index in 0 1; do start_origin $index; done
        wait_for_servers
        expect_error 'expected whole seconds' xorcast config set max_offline_age_s=-1
        LD_PRELOAD=$PWD/reboot.so start_phone --no-radio
        wait_until 'expect_refusal save ""'
        xorcast phase live
        xorcast config set max_offline_age_s=0
        wait_until 'expect_refusal save offline_disabled'
        xorcast config set max_offline_age_s=3
        wait_until 'expect_refusal save ""'
        stop_replicas
        wait_until 'expect_refusal save too_old'
        "#,
    )
    .await;
}
