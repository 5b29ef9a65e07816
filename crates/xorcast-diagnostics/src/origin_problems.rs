//! The problems that follow from which origins run, and which clips they hold.

use xorcast_api::Problem;
use xorcast_control::VenueState;

const MAX_NAMED_CLIPS: usize = 5;

/// Returns the most severe first.
pub fn list_origin_problems(state: &VenueState) -> Vec<Problem> {
    let (origins, lost_clips, mut problems) = (state.list_origin_statuses(), state.list_lost_clips(), Vec::new());
    let mut add_problem = |summary: String, remedy: &str| problems.push(Problem { summary, remedy: remedy.to_owned() });
    if !origins.is_empty() && !origins.iter().any(|origin| origin.is_alive) {
        let summary = "No origin is running, so requests that need one are refused";
        add_problem(summary.to_owned(), "Start an origin: `xorcast origin --index 0`");
    }
    if !lost_clips.is_empty() {
        let names = Vec::from_iter(lost_clips.iter().take(MAX_NAMED_CLIPS).map(|clip_id| format!("{clip_id:?}")));
        let others = match lost_clips.len() - names.len() {
            0 => String::new(),
            count => format!(" and {count} other clips"),
        };
        add_problem(
            format!(
                "No running origin has an intact copy of {}{others}; requests that need one are refused",
                names.join(", ")
            ),
            "Start an origin that has the files, or publish them again: `xorcast clip publish FILE --id ID`",
        );
    }
    for (index, origin) in origins.iter().enumerate() {
        if !origin.is_alive {
            let remedy =
                format!("Start it with `xorcast origin --index {index}`, or restore its connection to the replicas");
            add_problem(format!("Origin {index} is down"), &remedy);
        } else if origin.missing_clip_count > 0 {
            let summary = format!("Origin {index} lacks {} of the clips", origin.missing_clip_count);
            let remedy = format!(
                "Keep the other origins running while it copies them. If this lasts, read the log of \
                 `xorcast origin --index {index}`"
            );
            add_problem(summary, &remedy);
        }
    }
    problems
}
