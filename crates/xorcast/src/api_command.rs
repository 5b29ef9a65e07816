//! Arguments and output that the commands of the HTTP API share.

use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;

use comfy_table::{Table, presets};
use serde::Serialize;
use xorcast_api::{ApiClient, ApiError};
use xorcast_cluster::{ClusterSampler, SecretFile};
use xorcast_config::{CONFIG_FILE, ClusterConfig};
use xorcast_net::{ConfigFile, Token};

#[derive(clap::Args)]
pub struct ApiArguments {
    /// The cluster configuration.
    #[arg(long, global = true, value_name = "FILE", default_value = CONFIG_FILE)]
    pub config: PathBuf,
    /// The token [default: secrets/operator.token beside the configuration, or else secrets/editor.token].
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Print JSON instead of text.
    #[arg(long, global = true)]
    pub json: bool,
}

impl ApiArguments {
    /// Also resolves the servers' names.
    pub fn load_credentials(&self) -> anyhow::Result<(ClusterConfig, Token)> {
        let config = ClusterConfig::load(&self.config)?;
        let default_paths =
            [SecretFile::OperatorToken, SecretFile::EditorToken].map(|file| file.get_path(&self.config));
        let default_path = default_paths.iter().find(|path| path.exists()).unwrap_or(&default_paths[0]);
        let token = Token::load(self.token_file.as_ref().unwrap_or(default_path))?;
        // The caller can be inside a runtime, which cannot start another on its thread.
        std::thread::scope(|scope| scope.spawn(|| block_on(xorcast_net::resolve_server_names(&config))).join())
            .expect("name resolution does not panic")?;
        Ok((config, token))
    }

    /// For a command that must ask every server. The file can be from before the addition or the move of one.
    pub fn load_latest_credentials(&self) -> anyhow::Result<(ClusterConfig, Token)> {
        let (config, token) = self.load_credentials()?;
        let survey = block_on(async { anyhow::Ok(ClusterSampler::new(&config)?.fetch_survey().await) })??;
        Ok((survey.replicas.find_later_config(&config).map_or(config, Arc::unwrap_or_clone), token))
    }

    /// Runs `call` with a client of the cluster.
    pub fn call_api<T>(&self, call: impl AsyncFnOnce(ApiClient) -> Result<T, ApiError>) -> anyhow::Result<T> {
        let (config, token) = self.load_credentials()?;
        Ok(block_on(call(ApiClient::for_cluster(&config, &token)?))??)
    }

    /// Prints `value` with `--json`, and otherwise the text that `format_text` returns.
    pub fn print_result<T: Serialize>(&self, value: &T, format_text: impl FnOnce(&T) -> String) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { format_text(value) };
        match writeln!(std::io::stdout(), "{text}") {
            // A reader such as `head` has seen enough.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }
}

/// Runs `future` on a new single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = T>) -> std::io::Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}

/// Returns aligned columns without borders.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}
