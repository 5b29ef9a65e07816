//! Commands with a `cluster.toml` from before the addition of a server.

/// See journal/bugs/wait-declares-unsafe-stop.md.
#[tokio::test]
async fn status_waits_for_a_server_that_the_file_lacks() {
    super::run_cluster_script(
        r#"
        start_cluster
        cp cluster.toml first.toml
        grep -m1 -A2 -F '[[origins]]' first.toml | sed s/127.0.0.1/127.0.0.2/ >> cluster.toml
        xorcast config apply
        expect_error 'waiting for origin 2, which is down' xorcast status --config first.toml --wait 20s
        "#,
    )
    .await;
}
