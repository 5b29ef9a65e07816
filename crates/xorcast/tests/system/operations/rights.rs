//! Embargoes and expiries, with a phone whose clock is a day ahead.

use super::run_cluster_script;

#[tokio::test]
async fn only_the_coordinator_ends_an_embargo_and_an_offline_phone_deletes_expired_clips() {
    run_cluster_script(
        r#"
        cc -shared -fPIC -o clock.so -x c - <<'END'
            #include <sys/syscall.h>
            #include <time.h>
            #include <unistd.h>
            int clock_gettime(clockid_t clock, struct timespec *time) {
                int result = syscall(SYS_clock_gettime, clock, time);
                if (clock == CLOCK_REALTIME) time->tv_sec += 86400;
                return result;
            }
END
        format_time() { date -u -d "$1" +%FT%TZ; }
        call_gateway() { curl -sS "${@:2}" "$(grep -om1 'http://[^"]*' phone.events)/$1"; }
        list_clip_ids() { call_gateway catalog | grep -o '"clip_id":"[a-z]*' | cut -d '"' -f 4 | xargs; }
        wait_for_holders() { wait_until "[[ \$(xorcast clip list --json | grep -Ec '\"holder_count\": ?1') == $1 ]]"; }
        start_cluster
        LD_PRELOAD=$PWD/clock.so start_phone --no-radio
        wait_for_holders 1

        expect_error 'or pass --time-zone' publish_clip save --expires-at '2099-01-01 12:00'
        expect_error '`expires_at` passed' publish_clip save --expires-at $(format_time '-1 hour')
        publish_clip save --available-from $(format_time '+1 hour') --expires-at $(format_time '+2 hours')
        echo "clip_id,Available From,expires_at
            foul,$(format_time '+1 hour'),$(format_time '+2 hours')" > times.csv
        publish_clip foul --csv times.csv
        wait_for_holders 3
        xorcast clip list | grep '^save .* embargoed'
        [[ $(list_clip_ids) == goal && $(call_gateway clips/save -o /dev/null -w '%{http_code}') == 404 ]]

        xorcast clip update save --available-from $(format_time '+2 seconds')
        wait_until '[[ $(list_clip_ids) == "goal save" ]]'
        watch_clip save
        publish_clip brief
        wait_until '[[ $(list_clip_ids) == "brief goal save" ]]'
        wait_until 'xorcast clip update brief --expires-at $(format_time "+3 seconds")'
        wait_until '[[ $(list_clip_ids) == "goal save" ]]'
        expect_error '`expires_at` passed' xorcast clip publish brief.bin

        # `foul` is still embargoed.
        stop_process $phone_pid
        for index in 0 1 2; do stop_process ${replica_pids[index]}; done
        LD_PRELOAD=$PWD/clock.so start_phone --no-radio
        wait_until '[[ $(list_clip_ids) == goal ]]'
        call_gateway catalog | grep '"cached_share":1.0'
        stop_process $phone_pid
        for index in 0 1 2; do start_replica $index; done
        start_phone --no-radio --fill-fraction 0
        wait_for_holders 1
        wait_until '[[ $(list_clip_ids) == "goal save" ]]'
        "#,
    )
    .await;
}
