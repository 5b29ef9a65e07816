//! The ways of publishing a file, and the files that ffmpeg adds.

use axum::routing::get;
use serde_json::{Value, json};

use super::run_cluster_script;

/// Returns the JSON that follows each `RESULT ` at the start of a line.
fn list_results(output: &str) -> Vec<Value> {
    output.lines().filter_map(|line| serde_json::from_str(line.strip_prefix("RESULT ")?).ok()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn file_url_pipe_and_request_body_give_one_clip_with_generated_files() {
    let directory = tempfile::tempdir().unwrap();
    crate::shell::run_script(
        directory.path(),
        "ffmpeg -v error -f lavfi -i testsrc2=d=3:s=640x360 -f lavfi -i sine=d=3 -crf 10 a.mp4",
    );
    let path = directory.path().join("a.mp4");
    let video = std::fs::read(&path).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let variables = format!("url=http://{}; cp {} file.mp4", listener.local_addr().unwrap(), path.display());
    let page = axum::response::Html("<p>Sign in</p>");
    let router = axum::Router::new().route("/url.mp4", get(async || video)).route("/share", get(async move || page));
    tokio::spawn(axum::serve(listener, router).into_future());
    let script = r#"
        print_result() { "$@" > result.json; echo "RESULT $(tr -d '\n' < result.json)"; }
        upload() { curl -sS --fail-with-body --cacert ca.pem -H "Authorization: Bearer $(cat secrets/editor.token)" -T $1 "${origin_urls[1]}/v1/publications/$2"; }
        start_cluster
        xorcast clip take-down goal
        printf '1\r\n00:00:01,000 --> 00:00:02,000\r\nTor\r\n' > file.de.srt
        xorcast clip publish file.mp4 --subtitles file.de.srt --metadata '{"team": "home"}'
        cp file.mp4 batch.mp4
        xorcast clip publish "$url/url.mp4?signature=1" batch.mp4
        cat file.mp4 | xorcast clip publish - --id pipe
        upload file.mp4 'half-1/body?title=1%3A0' | grep '"title":"1:0"'
        xorcast clip publish file.mp4 --id plain --no-generate

        head -c 100000 file.mp4 > cut.mp4
        upload cut.mp4 half-1/body 2>&1 | grep 'error: 422'
        upload cut.mp4 half-1/body 2>&1 | grep 'cannot read the request body'
        upload file.mp4 'half-1/body?titel=a' 2>&1 | grep 'unknown field `titel`'
        expect_error 'pass --id' xorcast clip publish - < file.mp4
        expect_error 'cannot read standard input' xorcast clip replace pipe - < cut.mp4
        expect_error '404 Not Found' xorcast clip publish $url/missing.mp4
        expect_error "$url/share: the response is a web page" xorcast clip publish $url/share
        upload file.mp4 'late?expires_at=2999-01-01T00:00+02:00' 2>&1 | grep 'write + as %2B'
        call_api --no-fail -X PUT -d @file.mp4 ${origin_urls[0]}/v1/publications/form | grep 'with `curl -T`'
        call_api --no-fail -d text ${origin_urls[0]}/v1/publications/post | grep 'expected PUT'
        call_api --no-fail -T file.de.srt ${replica_urls[0]}/v1/publications/replica | grep "an origin's http_address"
        print_result xorcast clip list --json

        start_phone --no-radio
        gateway_url=$(grep -om1 'http://[^"]*' phone.events)
        wait_until 'curl -fsS $gateway_url/catalog | grep is_synchronized.:true'
        print_result curl -fsS $gateway_url/catalog
        curl -fsS $gateway_url/subtitles/de/file | grep -x '00:00:01.000 --> 00:00:02.000'
        curl -fsS --retry 20 $gateway_url/clips/half-1%2Fbody | cmp - file.mp4
    "#;
    let [clips, catalog] = &list_results(&run_cluster_script(&format!("{variables}\n{script}")).await)[..] else {
        panic!()
    };
    let clips = clips.as_array().unwrap();
    assert_eq!(
        Vec::from_iter(clips.iter().map(|clip| &clip["clip_id"])),
        ["batch", "file", "half-1/body", "pipe", "plain", "url"]
    );
    for clip in clips {
        for key in ["clip_hash", "encoding_hash", "media_type", "duration_s", "version"] {
            assert_eq!(clip[key], clips[0][key], "{key} of {clip}");
        }
        let low_bytes = clip["low_rendition"]["size_bytes"].as_u64();
        let has_small_rendition =
            low_bytes.is_some_and(|low_bytes| 3 * low_bytes < clip["size_bytes"].as_u64().unwrap());
        assert_eq!([has_small_rendition, clip["poster_bytes"].is_u64()], [clip["clip_id"] != "plain"; 2], "{clip}");
    }
    let listed = &catalog["clips"][1];
    assert_eq!((&listed["metadata"], &listed["subtitles"][0]["language"]), (&json!({"team": "home"}), &json!("de")));
}

#[tokio::test]
async fn openapi_document_has_the_handlers_types_and_no_dangling_reference() {
    let script = r#"start_cluster; echo "RESULT $(curl -fsS --cacert ca.pem ${replica_urls[0]}/v1/openapi.json)""#;
    let document = list_results(&run_cluster_script(script).await).remove(0);
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        assert!(document.pointer(reference.split('"').next().unwrap()).is_some(), "{reference}");
    }
    let body = &document["paths"]["/v1/clips"]["post"]["requestBody"]["content"]["application/json"];
    assert_eq!(body["schema"]["items"]["$ref"], "#/components/schemas/Publication");
    assert!(document["components"]["schemas"]["ClipDetails"]["properties"]["expires_at"].is_object());
    let upload = &document["paths"]["/v1/publications/{clip_id}"];
    assert_eq!(upload["servers"].as_array().unwrap().len(), 2);
    assert!(upload["put"]["parameters"].as_array().unwrap().iter().any(|parameter| parameter["name"] == "title"));
}

/// See journal/bugs/one-request-publication-undoes-takedown.md.
#[tokio::test]
async fn takedown_during_the_body_of_a_publication_stays_in_effect() {
    let script = r#"
        start_cluster
        mkfifo body; : > curl.log
        call_api -v -H 'Expect: 100-continue' -T - ${origin_urls[0]}/v1/publications/goal < body 2> curl.log &
        curl_pid=$!
        exec 3> body
        wait_until 'grep "100 Continue" curl.log'
        xorcast clip take-down goal
        cat goal.bin goal.bin >&3; exec 3>&-
        wait $curl_pid || true
        echo; echo "RESULT $(call_api ${replica_urls[0]}/v1/clips)"
    "#;
    assert_eq!(list_results(&run_cluster_script(script).await), [json!([])], "the upload has undone the takedown");
}

/// See journal/bugs/one-request-publication-hides-confirmation.md.
#[tokio::test]
async fn publication_in_one_request_says_whether_it_is_confirmed() {
    let script = r#"
        start_cluster
        call_api -D headers.txt -o /dev/null -T goal.bin ${origin_urls[0]}/v1/publications/replay
        echo "RESULT $(grep -ci '^xorcast-confirmed: ' headers.txt)"
    "#;
    assert_eq!(list_results(&run_cluster_script(script).await), [1], "the response has no header Xorcast-Confirmed");
}

#[tokio::test]
async fn publication_that_waits_at_a_paused_origin_yields_to_a_takedown_and_a_later_one_does_not() {
    let script = r#"
        start_cluster
        upload() { call_api --no-fail -v -T goal.bin ${origin_urls[0]}/v1/publications/goal; }
        kill -STOP ${origin_pids[0]}
        upload > response.json 2> curl.log &
        curl_pid=$!
        wait_until 'grep "Client hello" curl.log'
        xorcast clip take-down goal
        kill -CONT ${origin_pids[0]}
        wait $curl_pid
        grep later_write response.json
        echo "RESULT $(call_api ${replica_urls[0]}/v1/clips)"
        wait_until 'upload | grep warnings'
    "#;
    assert_eq!(list_results(&run_cluster_script(script).await), [json!([])]);
}

#[tokio::test]
async fn origin_publishes_only_a_whole_file_and_answers_every_error_in_json() {
    let script = r#"
        start_cluster
        expect_status() { call_api --no-fail -w ' %{http_code}' "${@:2}" | grep -x "{.error.:.*} $1"; }
        url=${origin_urls[0]}/v1/publications
        expect_status 400 -C 1000 -T goal.bin $url/tail
        expect_status 415 -H 'Content-Encoding: gzip' -T goal.bin $url/encoded
        expect_status 400 -T goal.bin "$url/latin?title=M%FCller"
        expect_status 400 -T goal.bin $url/M%FCller
        expect_status 404 -T goal.bin ${origin_urls[0]}/v1/publication/goal
        expect_status 405 -X POST ${origin_urls[0]}/v1/stored-files
        url=${replica_urls[0]}/dashboard/api
        expect_status 400 -H 'Content-Range: bytes 1-4/5' -X PUT --data-binary tail $url/publications/tail
        head -c 3000000 /dev/zero > large.json
        expect_status 413 -H 'Content-Type: application/json' -T large.json $url/title
        echo "RESULT $(call_api ${replica_urls[0]}/v1/clip-ids)"
    "#;
    assert_eq!(list_results(&run_cluster_script(script).await), [json!(["goal"])]);
}

#[tokio::test]
async fn transcodings_delay_no_publication_and_a_repetition_finishes_an_interrupted_one() {
    let script = r#"
        ffmpeg -v error -f lavfi -i testsrc2=d=1:s=640x360 -crf 10 video.mp4
        mkdir bin
        cat > bin/ffmpeg <<END
#!/bin/sh
case "\$*" in *libx264*) until [ -e $PWD/resumed ] || [ ! -d $PWD ]; do sleep 0.1; done ;; esac
exec $(command -v ffmpeg) "\$@"
END
        chmod +x bin/ffmpeg
        PATH=$PWD/bin:$PATH
        start_cluster
        upload() {
            exec curl -fsS --cacert ca.pem -H "Authorization: Bearer $(cat secrets/editor.token)" -H 'Idempotency-Key: 1' \
                -T video.mp4 ${origin_urls[0]}/v1/publications/video-$1
        }
        curl_pids=()
        for index in 0 1 2; do
            upload $index > $index.json & curl_pids+=($!)
            wait_until "call_api ${replica_urls[0]}/v1/clip-ids | grep video-$index"
        done
        kill ${curl_pids[0]}
        wait ${curl_pids[0]} || true
        touch resumed
        wait ${curl_pids[1]} ${curl_pids[2]}
        (upload 0 > 0.json)
        for index in 0 1 2; do echo; echo "RESULT $(cat $index.json)"; done
    "#;
    let results = list_results(&run_cluster_script(script).await);
    let summarize_result =
        |result: &Value| (result["clip"]["version"].as_u64(), result["clip"]["low_rendition"].is_object());
    assert_eq!(Vec::from_iter(results.iter().map(summarize_result)), [(Some(1), true); 3], "{results:?}");
}

#[tokio::test]
async fn publication_from_a_pipe_does_not_undo_a_takedown_during_the_command() {
    let script = r#"
        start_cluster
        # The first megabyte exceeds the pipe's buffer, so the command is reading when the takedown begins.
        { head -c 1000000 /dev/zero; xorcast clip take-down goal >&2; } |
            expect_error 'taken down during the command' xorcast clip publish - --id goal
        echo "RESULT $(call_api ${replica_urls[0]}/v1/clips)"
    "#;
    assert_eq!(list_results(&run_cluster_script(script).await), [json!([])]);
}
