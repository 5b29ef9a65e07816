//! `xorcast demo --clips`: the user's videos, and one more phone that shows them on the example fan page.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xorcast_editor::{Draft, Editor, EditorError, NewClips, Selection, count_clip_bytes, select_new_clips};
use xorcast_harness::{FanPage, LocalCluster};
use xorcast_net::Scope;
use xorcast_phone::Phone;
use xorcast_proto::PhoneId;
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Workload, generate_workload};

/// The venue keeps at least this share of its phones and clips. With less, its bus needs over 8 s for the largest video.
const MIN_VENUE_SHARE: f64 = 0.2;
/// Limit on the ratio of the largest video to the generated clips.
const MAX_SIZE_RATIO: f64 = 4.0;
/// The origin sends a highlight of the largest video's size, which no phone holds, in this time.
const HIGHLIGHT_DOWNLOAD_S: f64 = 10.0;

pub struct Videos {
    drafts: Vec<Draft>,
    max_size_bytes: u64,
}

/// Dropping it stops the phone and the page.
pub struct Feed {
    page: FanPage,
    config_path: PathBuf,
    _phone: Phone,
}

impl Feed {
    pub fn print_instructions(&self) {
        println!(
            "Fan page: {}\n\nPublish a highlight, which the page shows at once:\n\n  \
             xorcast clip publish highlight.mp4 --title \"Goal!\" --config {:?}\n",
            self.page.url, self.config_path
        );
    }
}

impl Videos {
    /// An image that is named like a video is its poster.
    pub fn select(directory: &Path, low_rendition: Option<PathBuf>) -> Result<Self> {
        for (option, path) in [("--clips", Some(directory)), ("--low-rendition", low_rendition.as_deref())] {
            if let Some(path) = path.filter(|path| !path.is_dir()) {
                anyhow::bail!("{option} is {}; expected a directory", path.display());
            }
        }
        let low_rendition = low_rendition.or_else(|| Some(directory.join("low")).filter(|path| path.is_dir()));
        let select_clips = |poster| {
            let selection = Selection { poster, low_rendition: low_rendition.clone(), ..Selection::default() };
            select_new_clips(&[directory.to_owned()], &selection)
        };
        let NewClips { drafts, skipped_files, .. } = match select_clips(Some(directory.to_owned())) {
            // The directory may have no image.
            Err(EditorError::NoFiles(_)) => select_clips(None),
            result => result,
        }?;
        if !skipped_files.is_empty() {
            eprintln!("warning: these files are in no clip: {skipped_files:?}");
        }
        let mut max_size_bytes = 0;
        for path in drafts.iter().filter_map(|draft| draft.file.as_ref()) {
            max_size_bytes = max_size_bytes.max(count_clip_bytes(path)?);
        }
        Ok(Self { drafts, max_size_bytes })
    }

    /// Returns a venue whose cell is fully loaded and still admits the largest video.
    ///
    /// The generated clips grow with that video. Fewer phones and clips keep the disk use constant, as far as
    /// [`MIN_VENUE_SHARE`] permits. An overloaded cell refuses its largest clips first, so the bus gets the rate of the
    /// generated requests, and the caches and XORs make room for the fan page (journal/streaming-gateway.md).
    pub fn fit_venue(&self, options: GeneratorOptions) -> Result<GeneratorOptions> {
        let video_mb = self.max_size_bytes as f64 * 1e-6 * DEFAULT_SCALE as f64;
        let size_factor = (video_mb / MAX_SIZE_RATIO / options.max_clip_mb).max(1.0);
        let share = size_factor.powf(-0.5).max(MIN_VENUE_SHARE);
        let reduce_count = |count: u32| (f64::from(count) * share).round() as u32;
        let options = GeneratorOptions {
            cell_size: reduce_count(options.cell_size),
            clip_count: reduce_count(options.clip_count),
            min_clip_mb: options.min_clip_mb * size_factor,
            max_clip_mb: options.max_clip_mb * size_factor,
            storage_mb: options.storage_mb * size_factor * share,
            ..options
        };
        let workload = generate_workload(&options)?;
        let requested_bytes: u64 = workload.list_requests().map(|(.., clip)| workload.clips[clip].size_bytes).sum();
        let bus_mbit_s = requested_bytes as f64 * 8e-6 / options.burst_s;
        let origin_mbit_s = workload.scenario.origin_mbit_s + video_mb * 8.0 / HIGHLIGHT_DOWNLOAD_S;
        Ok(GeneratorOptions { bus_mbit_s, origin_mbit_s: Some(origin_mbit_s), ..options })
    }

    /// Publishes the videos with twice the mean weight of the generated clips, so that phones cache them.
    pub async fn start_feed(mut self, cluster: &LocalCluster, workload: &Workload) -> Result<Feed> {
        let total_weight: f64 = workload.clips.iter().map(|clip| clip.forecast_weight).sum();
        let weight = 2.0 * total_weight / workload.clips.len() as f64;
        self.drafts.iter_mut().for_each(|draft| draft.forecast_weight = Some(weight));
        let editor = Editor::new(&cluster.setup.config, &cluster.setup.issue_token(Scope::Operator))?;
        let batch = editor.check_drafts(self.drafts, false).await?;
        batch.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        editor.commit_batch(batch, drop).await?;

        let id = PhoneId(workload.phones.iter().map(|phone| phone.id.0 + 1).max().unwrap_or_default());
        let phone = Phone::start(cluster.build_app_options(id, workload.phones[0].storage_bytes)).await?;
        phone.set_fill_allowed(true);
        Ok(Feed { page: FanPage::start(&phone).await?, config_path: cluster.get_config_path(), _phone: phone })
    }
}
