//! `xorcast simulate`.

use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::ParsedPhoneId;

use crate::replay_command::{ReplayArguments, print_report};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    /// Log this phone's messages to standard error; repeatable.
    #[arg(long = "trace-phone", value_name = "PHONE_ID", allow_negative_numbers = true)]
    traced_phones: Vec<ParsedPhoneId>,
    /// Charge planning its typical CPU time, with this many cores for each cell [default: planning takes no time].
    #[arg(long, value_name = "CORES")]
    planner_cores: Option<f64>,
}

pub fn run(Arguments { replay, traced_phones, planner_cores }: Arguments) -> anyhow::Result<()> {
    if let Some(cores) = planner_cores.filter(|cores| !(0.001..=1.0).contains(cores)) {
        anyhow::bail!("--planner-cores is {cores}; expected a number from 0.001 to 1");
    }
    let options = SimulationOptions {
        scheme: replay.scheme,
        is_tracing_frames: replay.trace_frames,
        traced_phones: traced_phones.into_iter().map(|ParsedPhoneId(id)| id).collect(),
        planner_cores,
    };
    let workload = replay.load_workload()?;
    if let Some(&id) = options.traced_phones.iter().find(|&&id| workload.phones.iter().all(|phone| phone.id != id)) {
        anyhow::bail!("--trace-phone is {id}; expected a phone_id of phones.csv");
    }
    // A window has one task for each cell and one for the origins. Further threads would only spin.
    let thread_count = rayon::current_num_threads().min(workload.scenario.cell_count as usize + 1);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    print_report(&pool.install(|| simulate(&workload, &options, &replay.output))?)
}
