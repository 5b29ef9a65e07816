//! Revoked access stays revoked, and the audit log shows who changed what.

use super::run_cluster_script;

#[tokio::test]
async fn revocation_covers_issued_tokens_and_the_log_has_every_value() {
    run_cluster_script(
        r#"
        start_hosts
        issue_token() { xorcast token issue $1 --token-file $2 "${@:4}" 2> issued.txt > $3.token; cut -d' ' -f2 issued.txt > $3.id; }
        issue_token operator secrets/operator.token leaked
        issue_token operator leaked.token expired --lifetime 3s
        issue_token editor expired.token grandchild
        issue_token operator leaked.token caller
        issue_token phone-issuer caller.token backend
        wait_until '! xorcast status --token-file expired.token'
        issue_token viewer leaked.token child

        xorcast token revoke --file leaked.token --token-file caller.token > result.txt
        for name in child grandchild; do
            sed '/^Still valid/q' result.txt | grep "^$(cat $name.id) "
            expect_error 'has been revoked' xorcast clip list --token-file $name.token
        done
        grep -A2 '^Still valid' result.txt | grep "^$(cat caller.id) "
        xorcast token list --token-file caller.token | tail -n +2 | cut -d' ' -f1 | sort | cmp - <(sort caller.id backend.id)

        issue_token phone backend.token phone --phone-id 1
        for command in status 'token list' 'token issue viewer' 'token issue phone-issuer'; do
            expect_error 'scope does not permit' xorcast $command --token-file backend.token
        done
        expect_error 'expected a backup or operator token' xorcast backup refused.backup --token-file backend.token
        curl -sS --cacert ca.pem -H "Authorization: Bearer $(cat backend.token)" ${origin_urls[0]}/metrics |
            grep 'expected a viewer, editor or operator token'
        expect_error 'only an operator can revoke it' xorcast token revoke $(cat caller.id) --token-file backend.token

        publish_clip goal
        xorcast clip forecast --id goal --weight 7.5
        xorcast clip take-down goal
        xorcast peering off
        xorcast phase closed
        xorcast backup venue.backup
        xorcast config move radio 0 127.0.0.2
        for details in 'publish "goal" hash' 'set the weight of "goal" to 7.5' 'take down ["goal"]' 'set peering to false' \
            'set the phase to closed' "download a backup of $(stat -c %s venue.backup) bytes" \
            'commit revision 1: `radio 0` from 127.0.0.1' "token_id=$(cat caller.id) details=revoke token $(cat leaked.id)" \
            "token_id=$(cat backend.id) details=issue token $(cat phone.id) of Phone"; do
            grep -h 'status=200' coordinator-?.log | grep -F "$details"
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn restored_cluster_revives_no_access_and_reuses_no_revision() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal; publish_clip foul
        xorcast token issue phone --phone-id 1 > phone.token
        for name in remembered forgotten; do xorcast token issue operator > $name.token; done
        xorcast token recover > earlier.token
        start_phone --config hosts/app/cluster.toml
        xorcast phase live
        xorcast backup venue.backup

        # The origins are down during the second revocation and during the restore, so only they know of the first.
        xorcast token revoke --file remembered.token
        xorcast config set bus_mbit_s=2400
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        xorcast token revoke --file forgotten.token
        xorcast clip take-down foul
        cp cluster.toml hosts/coordinator-0
        restore_replicas venue.backup --accept-data-loss
        restored_revision=$(grep -Po '^revision = \K.*' hosts/coordinator-0/cluster.toml)
        wait_for_status 'Problem: The cluster has been restored'
        for url in ${replica_urls[@]}; do wait_until "call_api $url/v1/clips 2>&1 | grep 403"; done
        for name in remembered forgotten earlier secrets/operator; do
            expect_error 'serves nobody until an operator confirms' xorcast phase live --token-file $name.token
        done
        if watch_clip foul; then false; fi

        # The confirmation is outstanding after a restart too.
        for server in coordinator-{0,1,2}; do stop_process ${pids[$server]}; done
        for server in coordinator-{0,1,2} origin-{0,1}; do start_server $server; done
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +$restored_revision$") == 5 ]]'
        expect_error 'serves nobody' xorcast clip list
        xorcast token revoke --file forgotten.token --token-file recovery.token
        xorcast clip take-down foul --token-file recovery.token
        xorcast phase live --token-file recovery.token
        for name in remembered forgotten; do expect_error 'has been revoked' xorcast status --token-file $name.token; done
        watch_clip goal --retry 20
        if watch_clip foul; then false; fi

        revision=$(xorcast config set origin_mbit_s=20000 | grep -Po 'revision \K[0-9]+')
        (( revision > restored_revision && restored_revision > 1 ))
        grep -x 'bus_mbit_s = 2400.0' cluster.toml
        wait_until "[[ \$(xorcast status | grep -Ec '^(replica|origin) . +[0-9.]+ +$revision$') == 5 ]]"
        watch_clip goal --retry 20
        "#,
    )
    .await;
}
