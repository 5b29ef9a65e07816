//! `xorcast demo --clips`: the user's videos, and one more phone that shows them on the example fan page.

use std::path::Path;

use anyhow::Result;
use xorcast_editor::{Draft, Editor, Selection, count_clip_bytes, select_new_clips};
use xorcast_harness::{FanPage, LocalCluster};
use xorcast_net::Scope;
use xorcast_phone::Phone;
use xorcast_proto::PhoneId;
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Workload};

/// The venue keeps at least this share of its phones and clips. With less, its bus needs over 6 s for one clip.
const MIN_VENUE_SHARE: f64 = 0.2;

pub struct Videos {
    drafts: Vec<Draft>,
    max_size_bytes: u64,
}

/// Dropping it stops the phone and the page.
pub struct Feed {
    pub page: FanPage,
    _phone: Phone,
}

impl Videos {
    /// An image that is named like a video is its poster.
    pub fn select(directory: &Path) -> Result<Self> {
        anyhow::ensure!(directory.is_dir(), "--clips is {}; expected a directory", directory.display());
        let selection = Selection { poster: Some(directory.to_owned()), ..Selection::default() };
        let (drafts, mut max_size_bytes) = (select_new_clips(&[directory.to_owned()], &selection)?.drafts, 0);
        for path in drafts.iter().filter_map(|draft| draft.file.as_ref()) {
            max_size_bytes = max_size_bytes.max(count_clip_bytes(path)?);
        }
        Ok(Self { drafts, max_size_bytes })
    }

    /// Grows the generated clips to the largest video's size. Fewer phones and clips keep the disk use constant, as
    /// far as [`MIN_VENUE_SHARE`] permits, and the bus has the same load.
    pub fn fit_venue(&self, options: GeneratorOptions) -> GeneratorOptions {
        let size_factor = (self.max_size_bytes as f64 * 1e-6 * DEFAULT_SCALE as f64 / options.max_clip_mb).max(1.0);
        let share = size_factor.powf(-0.5).max(MIN_VENUE_SHARE);
        let reduce_count = |count: u32| (f64::from(count) * share).round() as u32;
        GeneratorOptions {
            cell_size: reduce_count(options.cell_size),
            clip_count: reduce_count(options.clip_count),
            min_clip_mb: options.min_clip_mb * size_factor,
            max_clip_mb: options.max_clip_mb * size_factor,
            storage_mb: options.storage_mb * size_factor * share,
            bus_mbit_s: options.bus_mbit_s * size_factor * share,
            ..options
        }
    }

    /// Publishes the videos with twice the mean weight of the generated clips, so that phones cache them.
    pub async fn start_feed(mut self, cluster: &LocalCluster, workload: &Workload) -> Result<Feed> {
        let total_weight: f64 = workload.clips.iter().map(|clip| clip.forecast_weight).sum();
        let weight = 2.0 * total_weight / workload.clips.len() as f64;
        self.drafts.iter_mut().for_each(|draft| draft.forecast_weight = Some(weight));
        let editor = Editor::new(&cluster.setup.config, &cluster.setup.issue_token(Scope::Operator))?;
        editor.commit_batch(editor.check_drafts(self.drafts, false).await?, drop).await?;

        let id = PhoneId(workload.phones.iter().map(|phone| phone.id.0 + 1).max().unwrap_or_default());
        let phone = Phone::start(cluster.build_app_options(id, workload.phones[0].storage_bytes)).await?;
        phone.set_fill_allowed(true);
        Ok(Feed { page: FanPage::start(&phone).await?, _phone: phone })
    }
}
