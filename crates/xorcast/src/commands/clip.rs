//! `xorcast clip`

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use xorcast_api::{Clip, ClipMetadata, ClipTime, Forecast};
use xorcast_editor::{
    Draft, Editor, EditorError, InitialCatalog, LocalCopies, NewClips, PublicationEvent, STANDARD_INPUT, Selection,
    SubtitleFile, TimeZone, list_similar_id_warnings, parse_clip_time, parse_clock_duration, read_forecasts,
    select_new_clips_with_known_ids, select_stored_clips,
};
use xorcast_proto::validate_weight;

use crate::api_command::{ApiArguments, block_on, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    /// Commit files that only one of several origins has stored. Keep them until another origin has copied them.
    #[arg(long, global = true)]
    allow_single_copy: bool,
    /// Do not generate a video's missing poster and low rendition with ffmpeg.
    #[arg(long, global = true)]
    no_generate: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Publish files and directories. A file with the ID of an existing clip becomes its new version.
    Publish {
        /// Files, directories with their subdirectories, URLs, or - for standard input. An HLS video is one clip. Hidden and CSV files are skipped.
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// The ID of a single clip [default: the file's path within the directory, without the extension; for an
        /// HLS video, the name of its directory]
        #[arg(long, allow_hyphen_values = true)]
        id: Option<String>,
        /// Expected popularity, on any scale from 0 [default: the clip's last weight, or the catalog's mean]
        #[arg(long, allow_negative_numbers = true, value_parser = parse_weight_option)]
        weight: Option<f64>,
        #[command(flatten)]
        options: FileOptions,
    },
    /// List the catalog with each clip's placement.
    List,
    /// Publish a new version of an existing clip.
    Replace {
        clip_id: String,
        /// A file, the directory of an HLS video, a URL, or - for standard input.
        file: PathBuf,
        #[command(flatten)]
        options: FileOptions,
    },
    /// Change the details of stored versions, such as a title, a low rendition or an expiry.
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["title", "poster", "low_rendition", "csv", "subtitles", "metadata", "available_from", "expires_at"]))]
    Update {
        /// The one clip to change [default: every clip that the directories or the CSV file name]
        clip_id: Option<String>,
        #[command(flatten)]
        details: DetailOptions,
    },
    /// Divide stored clips into segments, so that they play before their download ends. Phones download them again.
    Segment {
        /// [default: every clip without a duration]
        clip_ids: Vec<String>,
        /// The duration of files that state none.
        #[arg(long, value_name = "SECONDS", allow_negative_numbers = true, value_parser = parse_clock_duration)]
        duration: Option<Duration>,
    },
    /// Refuse new requests for clips, and purge them from phones.
    TakeDown {
        #[arg(required = true)]
        clip_ids: Vec<String>,
    },
    /// Change forecast weights. Other clips keep theirs.
    Forecast {
        /// A CSV file with the columns clip_id and forecast_weight. With a column cell, the rows that name one replace
        /// the weights of all cells.
        #[arg(required_unless_present = "id", conflicts_with_all = ["id", "weight"])]
        file: Option<PathBuf>,
        /// The clip to change, instead of a file.
        #[arg(long, requires = "weight", allow_hyphen_values = true)]
        id: Option<String>,
        /// That clip's new weight.
        #[arg(long, allow_negative_numbers = true, value_parser = parse_weight_option)]
        weight: Option<f64>,
    },
}

#[derive(clap::Args)]
struct DetailOptions {
    /// The title of a single clip.
    #[arg(long, allow_hyphen_values = true)]
    title: Option<String>,
    /// An image for a single clip, or a directory of images that are named like their clips.
    #[arg(long, value_name = "PATH")]
    poster: Option<PathBuf>,
    /// A smaller file of the same duration for a single clip, or a directory of files that are named like their clips.
    #[arg(long, value_name = "PATH")]
    low_rendition: Option<PathBuf>,
    /// A CSV file with clip_id and any of forecast_weight, title, poster, low_rendition, duration_s,
    /// allow_shorter, subtitles, metadata, available_from and expires_at. It overrides the other options.
    #[arg(long, visible_alias = "forecast", value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Let a file that does not prove its end, such as an MPEG-TS or piped WebM file, replace a longer one.
    #[arg(long)]
    allow_shorter: bool,
    /// A WebVTT or SubRip file for a single clip, such as goal.en.vtt or en=goal.srt, or `none`. Repeatable.
    #[arg(long, value_name = "[LANGUAGE=]FILE")]
    subtitles: Option<Vec<String>>,
    /// A JSON object that the app gets with the clip. {} removes it.
    #[arg(long, value_name = "JSON")]
    metadata: Option<ClipMetadata>,
    /// Until this time, phones store the clip, but neither list nor play it. Such as 2030-05-31T18:00+02:00, or `none`.
    #[arg(long, value_name = "TIME")]
    available_from: Option<String>,
    /// At this time, the clip is taken down, and phones delete it. `none` removes the time.
    #[arg(long, value_name = "TIME")]
    expires_at: Option<String>,
    /// The zone of times without a UTC offset, such as Europe/Berlin.
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,
}

#[derive(clap::Args)]
struct FileOptions {
    #[command(flatten)]
    details: DetailOptions,
    /// The duration of files that state none. MP4, MOV, WebM, MKV, MPEG-TS and HLS videos have theirs.
    #[arg(long, value_name = "SECONDS", allow_negative_numbers = true, value_parser = parse_clock_duration)]
    duration: Option<Duration>,
    /// Let a file replace another kind of content, such as an image that replaces a video.
    #[arg(long)]
    allow_type_change: bool,
}

impl DetailOptions {
    async fn build_selection(self, clip_id: Option<String>, copies: &mut LocalCopies) -> anyhow::Result<Selection> {
        let Self { title, mut poster, mut low_rendition, csv, allow_shorter, subtitles, metadata, time_zone, .. } =
            self;
        let parse_time = |option: &str, text: Option<String>| {
            let time = text.map(|text| parse_clip_time(&text, time_zone.as_ref())).transpose();
            time.map_err(|cause| anyhow!("{option}: {cause}"))
        };
        let available_from = parse_time("--available-from", self.available_from)?;
        let expires_at = parse_time("--expires-at", self.expires_at)?;
        let mut subtitles =
            subtitles.map(|texts| Vec::from_iter(texts.iter().filter_map(|text| SubtitleFile::parse_argument(text))));
        for source in
            poster.iter_mut().chain(&mut low_rendition).chain(subtitles.iter_mut().flatten().map(|file| &mut file.path))
        {
            copies.fetch_source(source).await?;
        }
        Ok(Selection {
            subtitles,
            metadata,
            available_from,
            expires_at,
            time_zone,
            clip_id,
            title,
            poster,
            low_rendition,
            table: csv,
            allows_shorter: allow_shorter,
            ..Selection::default()
        })
    }
}

fn parse_weight_option(text: &str) -> anyhow::Result<f64> {
    let weight = text.parse()?;
    Ok(validate_weight(weight).map(|()| weight)?)
}

pub fn run(Arguments { api, allow_single_copy, no_generate, action }: Arguments) -> anyhow::Result<()> {
    let (config, token) = api.load_credentials()?;
    let mut editor = Editor::new(&config, &token)?;
    editor.generates_files = !no_generate;
    let (mut copies, editor) =
        (editor.create_local_copies(), if allow_single_copy { editor.allow_single_copy() } else { editor });
    let result = block_on(run_action(&api, &editor, &mut copies, action))?;
    result.map_err(|error| anyhow!(copies.remove_directory_names(&format!("{error:#}"))))
}

async fn run_action(
    api: &ApiArguments,
    editor: &Editor,
    copies: &mut LocalCopies,
    action: Action,
) -> anyhow::Result<()> {
    let clips = match action {
        Action::Publish { paths, id, weight, options } => {
            publish_files(editor, copies, paths, id, weight, options, BTreeSet::new()).await?
        }
        Action::List => editor.api.list_clips().await?,
        Action::Replace { mut clip_id, file, options } => {
            editor.resolve_clip_ids([&mut clip_id]).await?;
            let is_listed = editor.api.list_clips().await?.iter().any(|clip| clip.clip_id == clip_id);
            ensure!(is_listed, "clip {clip_id:?} is not in the catalog; `clip publish` adds new clips");
            publish_files(editor, copies, vec![file], Some(clip_id.clone()), None, options, [clip_id].into()).await?
        }
        Action::Update { clip_id, details } => {
            let (catalog, known_ids) = (editor.api.list_clips().await?, editor.api.list_known_clip_ids().await?);
            let drafts = select_stored_clips(&catalog, &known_ids, &details.build_selection(clip_id, copies).await?)?;
            ensure!(
                !drafts.is_empty(),
                "the options give no selected clip a title, a poster, a low rendition or another detail"
            );
            if drafts.iter().any(|draft| draft.forecast_weight.is_some() || draft.duration.is_some()) {
                eprintln!(
                    "warning: `clip update` changes no weight or duration; `clip forecast` and `clip segment` do"
                );
            }
            commit_drafts(editor, copies, drafts, &[], false, InitialCatalog::default()).await?
        }
        Action::Segment { clip_ids, duration } => segment_clips(editor, clip_ids, duration).await?,
        Action::TakeDown { mut clip_ids } => {
            editor.resolve_clip_ids(&mut clip_ids).await?;
            let catalog = editor.api.list_clips().await?;
            let clip_ids = editor.take_down_clips(&clip_ids).await?;
            let removed_ids = BTreeSet::from_iter(&clip_ids);
            let remaining_ids = catalog.iter().map(|clip| &clip.clip_id).filter(|id| !removed_ids.contains(id));
            print_warnings(&list_similar_id_warnings(clip_ids.iter(), remaining_ids));
            return api.print_result(&clip_ids, |ids| format_table(["TAKEN DOWN"], ids.iter().map(|id| [id.clone()])));
        }
        Action::Forecast { file, id, weight } => {
            let (forecast, cell_forecasts) = match file {
                Some(path) => {
                    read_forecasts(&path, &editor.api.list_clips().await?, &editor.api.list_known_clip_ids().await?)?
                }
                None => (
                    Vec::from_iter(
                        id.zip(weight).map(|(clip_id, forecast_weight)| Forecast { clip_id, forecast_weight }),
                    ),
                    None,
                ),
            };
            if let Some(cell_forecasts) = cell_forecasts {
                // The two lists are separate writes, so an unknown clip of the second must not follow the first.
                let known_ids = BTreeSet::from_iter(editor.api.list_known_clip_ids().await?);
                let mut unknown_ids = Vec::from_iter(forecast.iter().map(|clip| clip.clip_id.clone()));
                unknown_ids.retain(|clip_id| !known_ids.contains(clip_id));
                ensure!(unknown_ids.is_empty(), xorcast_proto::format_unknown_clips(&unknown_ids));
                editor.api.set_cell_forecasts(&cell_forecasts).await?;
                let cell_count = BTreeSet::from_iter(cell_forecasts.iter().map(|forecast| forecast.cell)).len();
                eprintln!("Cells with weights of their own: {cell_count}.");
            }
            editor.api.set_forecast(&forecast).await?;
            let format_row = |entry: &Forecast| [entry.clip_id.clone(), format_weight(entry.forecast_weight)];
            return api
                .print_result(&forecast, |forecast| format_table(["CLIP", "WEIGHT"], forecast.iter().map(format_row)));
        }
    };
    print_warnings(&editor.list_origin_warnings());
    api.print_result(&clips, |clips| format_catalog(clips))
}

async fn publish_files(
    editor: &Editor,
    copies: &mut LocalCopies,
    mut paths: Vec<PathBuf>,
    clip_id: Option<String>,
    forecast_weight: Option<f64>,
    FileOptions { details, duration, allow_type_change }: FileOptions,
    stored_ids: BTreeSet<String>,
) -> anyhow::Result<Vec<Clip>> {
    ensure!(
        clip_id.is_some() || !paths.iter().any(|path| path == Path::new(STANDARD_INPUT)),
        "standard input has no name; pass --id"
    );
    let initial = InitialCatalog { stored_ids, takedowns: Some(editor.api.list_takedowns().await?) };
    let selection = Selection { forecast_weight, duration, ..details.build_selection(clip_id, copies).await? };
    for path in &mut paths {
        copies.fetch_source(path).await?;
    }
    let known_ids = if selection.table.is_some() { editor.api.list_known_clip_ids().await? } else { Vec::new() };
    let NewClips { mut drafts, skipped_files, other_weights } =
        select_new_clips_with_known_ids(&paths, known_ids, &selection)?;
    for draft in drafts.iter_mut().filter(|_| selection.clip_id.is_none()) {
        draft.has_generic_id = draft.file.as_deref().is_some_and(|path| copies.has_generic_name(path));
    }
    if !skipped_files.is_empty() {
        eprintln!("warning: these files are in no clip: {skipped_files:?}");
    }
    if let Some(path) = selection.table.filter(|_| drafts.iter().any(|draft| draft.forecast_weight.is_some())) {
        for draft in drafts.iter().filter(|draft| draft.forecast_weight.is_none()) {
            eprintln!("warning: {} has no weight for {:?}, which gets the default", path.display(), draft.clip_id);
        }
    }
    commit_drafts(editor, copies, drafts, &other_weights, allow_type_change, initial).await
}

/// Shows the warnings and the progress of [`Editor::commit_drafts`].
async fn commit_drafts(
    editor: &Editor,
    copies: &LocalCopies,
    drafts: Vec<Draft>,
    other_weights: &[Forecast],
    allows_type_change: bool,
    initial: InitialCatalog,
) -> anyhow::Result<Vec<Clip>> {
    let progress = RefCell::new(ProgressBar::hidden());
    let show_event = |event| match event {
        PublicationEvent::Warning(text) => print_warnings(&[copies.remove_directory_names(&text)]),
        PublicationEvent::Notice(text) => eprintln!("{text}"),
        PublicationEvent::StageStarted { verb, total_bytes } => {
            _ = progress.replace(create_progress_bar(verb, total_bytes))
        }
        PublicationEvent::FileProcessed { size_bytes } => progress.borrow().inc(size_bytes),
        PublicationEvent::StageEnded => progress.borrow().finish_and_clear(),
    };
    Ok(editor.commit_drafts(drafts, other_weights, allows_type_change, initial, show_event).await?)
}

async fn segment_clips(
    editor: &Editor,
    mut clip_ids: Vec<String>,
    duration: Option<Duration>,
) -> anyhow::Result<Vec<Clip>> {
    editor.resolve_clip_ids(&mut clip_ids).await?;
    let mut clips = editor.api.list_clips().await?;
    let is_unknown = |clip_id: &&String| clips.iter().all(|clip| clip.clip_id != **clip_id);
    let unknown_ids: Vec<_> = clip_ids.iter().filter(is_unknown).cloned().collect();
    ensure!(unknown_ids.is_empty(), EditorError::UnknownClips(unknown_ids));
    clips.retain(|clip| if clip_ids.is_empty() { clip.duration_s.is_none() } else { clip_ids.contains(&clip.clip_id) });
    let progress = create_progress_bar("Segmenting", clips.iter().map(|clip| clip.size_bytes).sum());
    let segmentation = editor.segment_clips(&clips, duration, |size_bytes| progress.inc(size_bytes)).await?;
    progress.finish_and_clear();
    print_warnings(&segmentation.warnings);
    eprintln!("{} of {} examined clips have new segments.", segmentation.clips.len(), clips.len());
    Ok(segmentation.clips)
}

fn create_progress_bar(verb: &'static str, total_bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left")
        .expect("the template is valid");
    let progress = ProgressBar::new(total_bytes).with_style(style).with_finish(ProgressFinish::AndClear);
    progress.set_message(verb);
    progress
}

fn print_warnings(warnings: &[String]) {
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}

fn format_catalog(clips: &[Clip]) -> String {
    let format_row = |clip: &Clip| {
        let [duration, low_rendition, poster, title] = [
            clip.duration_s.map(|duration_s| format!("{duration_s:.1} s")),
            clip.low_rendition.as_ref().map(|low| DecimalBytes(low.size_bytes).to_string()),
            clip.poster_bytes.map(|size_bytes| DecimalBytes(size_bytes as u64).to_string()),
            clip.title.clone(),
        ]
        .map(|text| text.unwrap_or_else(|| "-".to_owned()));
        [
            clip.clip_id.clone(),
            clip.version.to_string(),
            DecimalBytes(clip.size_bytes).to_string(),
            format_weight(clip.forecast_weight),
            format!("{:.1}%", 100.0 * clip.stored_fraction),
            clip.holder_count.to_string(),
            duration,
            low_rendition,
            poster,
            title,
        ]
    };
    let header = ["CLIP", "VERSION", "SIZE", "WEIGHT", "PER PHONE", "PLACED ON", "DURATION", "LOW", "POSTER", "TITLE"];
    let format_times = |clip: &Clip| {
        let [available_from, expires_at] =
            [clip.available_from, clip.expires_at].map(|time| time.unwrap_or(ClipTime(None)).to_string());
        [
            clip.clip_id.clone(),
            available_from,
            expires_at,
            if clip.is_embargoed { "embargoed" } else { "available" }.to_owned(),
        ]
    };
    let time_rows =
        Vec::from_iter(clips.iter().filter(|clip| clip.available_from.or(clip.expires_at).is_some()).map(format_times));
    let mut tables = vec![format_table(header, clips.iter().map(format_row))];
    if !time_rows.is_empty() {
        tables.push(format_table(["CLIP", "AVAILABLE FROM", "EXPIRES AT", "STATE"], time_rows));
    }
    tables.join("\n\n")
}

fn format_weight(weight: f64) -> String {
    (weight as f32).to_string()
}
