//! The editor's commands against a cluster of real processes.

mod concurrency;
mod given_content;
mod hls;
mod interruption;
mod media;
mod phone_catalog;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use xorcast_api::Clip;
use xorcast_cluster::SecretFile;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, ProcessKind};
use xorcast_net::build_loopback_client;
use xorcast_phone::{Phone, PhoneOptions, RadioBackEnd};
use xorcast_proto::{PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const PHONE: PhoneId = PhoneId(1);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the standard output. In `options`, `|` stands for a space within an argument.
fn run_ffmpeg(directory: &Path, options: &str) -> Result<String> {
    let mut command = std::process::Command::new("ffmpeg");
    let arguments = options.split_whitespace().map(|argument| argument.replace('|', " "));
    let output = command.args(["-v", "error"]).args(arguments).current_dir(directory).output()?;
    ensure!(output.status.success(), String::from_utf8(output.stderr)?);
    Ok(String::from_utf8(output.stdout)?)
}

async fn fetch_bytes(url: &str) -> Result<Vec<u8>> {
    Ok(build_loopback_client().get(url).send().await?.error_for_status()?.bytes().await?.into())
}

/// Returns an image of one pixel, with a trailer that has `index` and fills `size_bytes`.
pub(crate) fn generate_poster(index: usize, size_bytes: usize) -> xorcast_api::Poster {
    let image = b"GIF89a\x01\0\x01\0\x80\0\0\0\0\0\xff\xff\xff,\0\0\0\0\x01\0\x01\0\0\x02\x02D\x01\0;";
    let trailer = format!("{index:0$}", size_bytes - image.len());
    xorcast_api::Poster { media_type: xorcast_proto::MediaType::Gif, data: [image, trailer.as_bytes()].concat().into() }
}

struct Editor {
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

impl Editor {
    async fn start() -> Result<Self> {
        Self::start_with_venue(VenueParameters::reference(50)).await
    }

    async fn start_with_venue(venue: VenueParameters) -> Result<Self> {
        let options = ClusterOptions { origin_count: 2, ..ClusterOptions::new(XORCAST, venue) };
        Ok(Self { cluster: LocalCluster::start(options).await?, directory: tempfile::tempdir()? })
    }

    async fn start_phone(&self, quota_bytes: u64) -> Result<Phone> {
        let options = self.cluster.build_app_options(PHONE, quota_bytes);
        Ok(Phone::start(PhoneOptions { radio: RadioBackEnd::None, ..options }).await?)
    }

    /// Stores any content, as an earlier release did: an origin takes a damaged file only to repair a clip of the catalog.
    async fn publish_unchecked_clip(&self, clip: ClipContent) -> Result<Clip> {
        let LocalCluster { setup, operator, .. } = &self.cluster;
        let manifest = xorcast_coding::build_manifest(&clip.content, setup.config.venue.geometry, None)?;
        let name = xorcast_coding::format_hash(&manifest.clip_hash);
        for origin in self.cluster.list_nodes(ProcessKind::Origin) {
            fs::write(self.cluster.get_data_directory(origin).join("clips").join(&name), "")?;
        }
        let publication = xorcast_api::Publication {
            clip_id: clip.clip_id.clone(),
            manifest: setup.origin.signing_key.sign(manifest),
            forecast_weight: Some(clip.forecast_weight),
            details: Default::default(),
            expected_version: Default::default(),
        };
        let stored = operator.api.publish_clips(&[publication]).await?.remove(0);
        let is_repaired = async || Ok(operator.upload_clip(clip.clone()).await.is_ok());
        xorcast_harness::wait_until("the repair", TIMEOUT, is_repaired).await.map(|()| stored)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn run_ffmpeg(&self, options: &str) -> Result<String> {
        run_ffmpeg(self.directory.path(), options)
    }

    /// `input` is a path or a URL. The result has a hash for the video, and one for any audio.
    async fn hash_frames(&self, input: &str) -> Result<String> {
        let (directory, options) = (self.get_path(""), format!("-i {input} -vsync passthrough -f streamhash -"));
        tokio::task::spawn_blocking(move || run_ffmpeg(&directory, &options)).await?
    }

    fn read_coordinator_logs(&self) -> Result<String> {
        let nodes = self.cluster.list_nodes(ProcessKind::Coordinator).into_iter();
        nodes.map(|id| Ok(fs::read_to_string(self.cluster.get_data_directory(id).with_extension("log"))?)).collect()
    }

    fn create_video(&self, name: &str, duration_s: u32, options: &str) -> Result<String> {
        self.run_ffmpeg(&format!("-f lavfi -i testsrc2=d={duration_s}:s=160x90 {options} {name}"))
    }

    fn write_file(&self, name: &str, content: &str) -> Result<()> {
        let path = self.get_path(name);
        fs::create_dir_all(path.with_file_name(""))?;
        Ok(fs::write(path, content)?)
    }

    /// Runs `xorcast clip`. Returns its standard output, or its standard error as the error.
    async fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let config_path = self.cluster.get_config_path();
        let mut command = tokio::process::Command::new(XORCAST);
        command.arg("clip").args(arguments).arg("--token-file").arg(SecretFile::EditorToken.get_path(&config_path));
        let output = command.arg("--config").arg(config_path).current_dir(&self.directory).output().await?;
        ensure!(output.status.success(), String::from_utf8(output.stderr)?);
        Ok(String::from_utf8(output.stdout)?)
    }

    async fn run_line(&self, line: &str) -> Result<String> {
        self.run_command(&Vec::from_iter(line.split(' '))).await
    }

    /// Each case is a command line and a part of its error message.
    async fn assert_failures(&self, cases: &[(&str, &str)]) {
        for (line, expected_cause) in cases {
            let message = self.run_line(line).await.expect_err(line).to_string();
            assert!(message.contains(expected_cause), "{line}: {message}");
        }
    }

    async fn list_entries(&self) -> Result<Vec<Clip>> {
        Ok(serde_json::from_str(&self.run_line("list --json").await?)?)
    }

    /// Returns each clip's version, size and weight by ID.
    async fn list_clips(&self) -> Result<Value> {
        let clips = self.list_entries().await?;
        Ok(clips
            .into_iter()
            .map(|clip| (clip.clip_id, json!([clip.version, clip.size_bytes, clip.forecast_weight])))
            .collect())
    }
}

#[tokio::test]
async fn editor_publishes_replaces_reweights_and_takes_down_clips() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, unusual_id) = (Editor::start().await?, "../<b>ゴール</b>, \"1\"?#%2F");
    editor.write_file("clips/goal.mp4", "1")?;
    editor.write_file("clips/half 1/save.v2.MP4", "22")?;
    editor.write_file("clips/.DS_Store", "")?;
    editor.write_file(
        "clips/forecast.csv",
        "\u{feff}Match 7\r\n\r\nClip ID;Forecast Weight\r\ngoal.mp4;3\r\n;\r\nhalf 1/save.v2;1\r\n",
    )?;
    editor.run_command(&["publish", "clips/", "--forecast", "clips/forecast.csv"]).await?;
    editor.run_command(&["publish", "./clips"]).await?;
    assert_eq!(editor.list_clips().await?, json!({ "goal": [1, 1, 3.0], "half 1/save.v2": [1, 2, 1.0] }));

    editor.write_file("new.mp4", "333")?;
    editor.write_file("weights.csv", "clip_id,forecast_weight\ngoal,7\nhalf\u{a0}1/save.v2,2\n")?;
    editor.run_command(&["publish", "new.mp4", "--id", unusual_id, "--weight", "5"]).await?;
    editor.run_command(&["forecast", "weights.csv"]).await?;
    editor.run_command(&["forecast", "--id", unusual_id, "--weight", "0.5"]).await?;
    editor.run_command(&["replace", "goal", "new.mp4"]).await?;
    editor.run_command(&["take-down", "half 1/save.v2"]).await?;
    assert_eq!(editor.list_clips().await?, json!({ "goal": [2, 3, 7.0], unusual_id: [1, 3, 0.5] }));
    assert!(editor.run_command(&["list"]).await?.contains(unusual_id));
    let logs = editor.read_coordinator_logs()?;
    assert!(logs.lines().any(|line| line.contains("/v1/takedowns") && line.contains("half 1/save.v2")), "{logs}");
    Ok(())
}

#[tokio::test]
async fn invalid_input_names_the_cause_and_changes_nothing() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("clips/goal.mp4", "1")?;
    editor.write_file("clips/zero.mp4", "")?;
    editor.write_file("typo.csv", "clip_id,forecast_weight\ngaol,1\n")?;
    editor.write_file("total.csv", "clip_id,forecast_weight\ngoal,1\nTotal,1\n")?;
    editor.write_file("header.csv", "clip_id,forecast_weight\n")?;
    editor.write_file("negative.csv", "clip_id,forecast_weight\ngoal,-1\n")?;
    fs::File::create(editor.directory.path().join("large.mp4"))?.set_len(1 << 36)?;
    editor.write_file("two.csv", "clip_id,forecast_weight\nx,1\ny,0\n")?;
    editor.write_file("columns.csv", "clip_id,wieght\ngoal,1\n")?;
    editor.write_file("pair/goal.mp4", "1")?;
    editor.write_file("pair/goal.jpg", "1")?;
    (0..=10_000).try_for_each(|index| editor.write_file(&format!("many/{index}"), "1"))?;
    let long_id = format!("publish clips/goal.mp4 --id {}", "é".repeat(128));
    editor
        .assert_failures(&[
            ("publish many", "the catalog would have 10001 clips; the limit is 10000"),
            ("publish pair", "pair/goal.jpg and pair/goal.mp4 would both belong to clip \"goal\""),
            (&long_id, "the clip ID has 256 bytes; an ID must have 1 to 255"),
            ("publish clips/goal.mp4 --id=", "the clip ID has 0 bytes"),
            ("publish clips/goal.mp4 --id a\tb", "no control characters"),
            ("publish clips/goal.mp4 --id ..", "path segment"),
            ("publish clips/goal.mp4 --weight NaN", "the forecast weight is NaN"),
            ("publish clips/goal.mp4 --weight 1e301", "expected 0 to 1e300"),
            ("publish clips/goal.mp4 --duration 0", "the duration is 0; expected 0.001 to 86400 seconds"),
            ("publish clips/goal.mp4 --title a\nb", "no control characters"),
            ("publish clips/goal.mp4 --forecast two.csv", "\"x\", \"y\""),
            ("publish clips/goal.mp4 --forecast columns.csv", "has none of the columns forecast_weight, title"),
            ("forecast two.csv", "2 clips are not in the catalog: \"x\", \"y\""),
            ("segment x y", "2 clips are not in the catalog"),
            ("publish clips", "clip \"zero\": the clip is empty"),
            ("publish large.mp4", "the clip has 68719476736 bytes; the venue's limit is"),
            ("publish absent.mp4", "absent.mp4"),
            ("publish clips --id one", "the paths hold 2 files"),
            ("publish clips/goal.mp4 --weight -1", "the forecast weight is -1; expected 0 to"),
            ("publish clips/goal.mp4 --forecast typo.csv", "\"gaol\""),
            ("forecast negative.csv", "line 2: the forecast weight is -1"),
            ("forecast total.csv", "is a totals row"),
            ("forecast header.csv", "has no rows"),
            ("forecast typo.csv", "\"gaol\""),
            ("replace goal clips/goal.mp4", "not in the catalog"),
            ("take-down gaol", "\"gaol\""),
        ])
        .await;
    for origin in editor.cluster.list_nodes(ProcessKind::Origin) {
        assert_eq!(fs::read_dir(editor.cluster.get_data_directory(origin).join("clips"))?.count(), 0);
    }
    assert_eq!(editor.list_clips().await?, json!({}));
    Ok(())
}

#[tokio::test]
async fn killed_origin_gets_the_clip_that_was_published_in_its_absence() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    let origin = editor.cluster.list_nodes(ProcessKind::Origin)[0];
    editor.cluster.kill_node(origin).await;
    editor.write_file("goal.mp4", "1")?;
    editor.assert_failures(&[("publish goal.mp4", "only one origin stored the clip")]).await;
    assert_eq!(editor.list_clips().await?, json!({}));
    editor.run_command(&["publish", "goal.mp4", "--allow-single-copy"]).await?;
    editor.cluster.recover_node(origin).await?;
    let clip_directory = editor.cluster.get_data_directory(origin).join("clips");
    let wait_for_clip = async {
        while fs::read_dir(&clip_directory)?.next().is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        Ok(())
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_clip).await?
}
