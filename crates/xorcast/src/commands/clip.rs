//! `xorcast clip`

use std::path::PathBuf;

use anyhow::ensure;
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use xorcast_api::{ApiClient, Clip, Forecast};
use xorcast_csv::IdIndex;
use xorcast_origin_client::{ClipContent, ClipUpload, Publisher, apply_forecast, read_forecast, select_clips};

use crate::api_command::{ApiArguments, block_on, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Publish files and directories, all or none. A file with the ID of an existing clip becomes its new version.
    Publish(PublishArguments),
    /// List the catalog with each clip's placement.
    List,
    /// Publish a new version of an existing clip.
    Replace { clip_id: String, file: PathBuf },
    /// Refuse new requests for clips, and purge them from phones.
    TakeDown {
        #[arg(required = true)]
        clip_ids: Vec<String>,
    },
    /// Change forecast weights. Other clips keep theirs.
    Forecast {
        /// A CSV file with the columns clip_id and forecast_weight.
        #[arg(required_unless_present = "id", conflicts_with_all = ["id", "weight"])]
        file: Option<PathBuf>,
        /// The clip to change, instead of a file.
        #[arg(long, requires = "weight")]
        id: Option<String>,
        /// That clip's new weight.
        #[arg(long, allow_negative_numbers = true)]
        weight: Option<f64>,
    },
}

#[derive(clap::Args)]
struct PublishArguments {
    /// Files, or directories with their subdirectories. Hidden and CSV files in directories are skipped.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// The ID of a single clip [default: the file's path within the directory, without the extension]
    #[arg(long)]
    id: Option<String>,
    /// Expected popularity, on any positive scale [default: the clip's current weight, or the catalog's mean]
    #[arg(long, allow_negative_numbers = true)]
    weight: Option<f64>,
    /// A CSV file with the columns clip_id and forecast_weight. It overrides --weight.
    #[arg(long, value_name = "FILE")]
    forecast: Option<PathBuf>,
}

pub fn run(Arguments { api, action }: Arguments) -> anyhow::Result<()> {
    let list_clips = || api.call_api(async |client| client.list_clips().await);
    match action {
        Action::Publish(arguments) => publish_clips(&api, build_uploads(arguments)?),
        Action::List => api.print_result(&list_clips()?, |clips| format_catalog(clips)),
        Action::Replace { clip_id, file } => {
            let is_listed = list_clips()?.iter().any(|clip| clip.clip_id == clip_id);
            ensure!(is_listed, "clip {clip_id:?} is not in the catalog; `clip publish` adds new clips");
            publish_clips(
                &api,
                vec![ClipUpload { clip_id, content: ClipContent::File(file), playback: None, forecast_weight: None }],
            )
        }
        Action::TakeDown { clip_ids } => {
            api.call_api(async |client| client.take_down_clips(&clip_ids).await)?;
            api.print_result(&clip_ids, |ids| format_table(["TAKEN DOWN"], ids.iter().map(|id| [escape_id(id)])))
        }
        Action::Forecast { file, id, weight } => {
            let mut forecast = match file {
                Some(path) => read_forecast(&path)?,
                None => Vec::from_iter(
                    id.zip(weight).map(|(clip_id, forecast_weight)| Forecast { clip_id, forecast_weight }),
                ),
            };
            let clips = list_clips()?;
            let indexes: IdIndex = clips.iter().map(|clip| &clip.clip_id).collect();
            for Forecast { clip_id, .. } in &mut forecast {
                if let Some(index) = indexes.find_index(clip_id) {
                    clip_id.clone_from(&clips[index].clip_id);
                }
            }
            api.call_api(async |client| client.set_forecast(&forecast).await)?;
            let format_row = |entry: &Forecast| [escape_id(&entry.clip_id), format_weight(entry.forecast_weight)];
            api.print_result(&forecast, |forecast| format_table(["CLIP", "WEIGHT"], forecast.iter().map(format_row)))
        }
    }
}

fn build_uploads(
    PublishArguments { paths, id, weight, forecast }: PublishArguments,
) -> anyhow::Result<Vec<ClipUpload>> {
    let mut clips = Vec::new();
    for path in &paths {
        clips.extend(select_clips(path)?.into_iter().map(|clip| ClipUpload { forecast_weight: weight, ..clip }));
    }
    if let Some(clip_id) = id {
        ensure!(clips.len() == 1, "--id names one clip, but the paths hold {} files", clips.len());
        clips[0].clip_id = clip_id;
    }
    if let Some(path) = forecast {
        apply_forecast(&mut clips, read_forecast(&path)?)?;
        for clip in clips.iter().filter(|clip| clip.forecast_weight.is_none()) {
            eprintln!("warning: {} has no row for {:?}, which gets the default weight", path.display(), clip.clip_id);
        }
    }
    Ok(clips)
}

fn publish_clips(api: &ApiArguments, uploads: Vec<ClipUpload>) -> anyhow::Result<()> {
    let (config, token) = api.load_credentials()?;
    let (publisher, client) = (Publisher::new(&config, &token)?, ApiClient::for_cluster(&config, &token)?);
    let progress = ProgressBar::new(publisher.validate_clips(&uploads)?)
        .with_style(ProgressStyle::with_template(
            "Uploading {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left",
        )?)
        .with_finish(ProgressFinish::AndClear);
    progress.tick();
    let clips = block_on(publisher.publish_clips(&client, uploads, move |size_bytes| progress.inc(size_bytes)))??;
    for (address, cause) in publisher.list_failed_origins() {
        eprintln!("warning: origin {address} missed the upload ({cause}); it copies the clips when it recovers");
    }
    api.print_result(&clips, |clips| format_catalog(clips))
}

fn format_catalog(clips: &[Clip]) -> String {
    let format_row = |clip: &Clip| {
        [
            escape_id(&clip.clip_id),
            clip.version.to_string(),
            DecimalBytes(clip.size_bytes).to_string(),
            format_weight(clip.forecast_weight),
            format!("{:.1}%", 100.0 * clip.stored_fraction),
            clip.holder_count.to_string(),
        ]
    };
    format_table(["CLIP", "VERSION", "SIZE", "WEIGHT", "PER PHONE", "PLACED ON"], clips.iter().map(format_row))
}

fn format_weight(weight: f64) -> String {
    (weight as f32).to_string()
}

/// Keeps control characters from acting on the terminal.
fn escape_id(clip_id: &str) -> String {
    if clip_id.contains(char::is_control) { format!("{clip_id:?}") } else { clip_id.to_owned() }
}
