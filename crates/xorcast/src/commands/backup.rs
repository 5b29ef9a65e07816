//! `xorcast backup`

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::api_command::ApiArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create. An existing file is never overwritten.
    file: PathBuf,
    #[command(flatten)]
    api: ApiArguments,
}

pub fn run(Arguments { file, api }: Arguments) -> anyhow::Result<()> {
    anyhow::ensure!(!file.exists(), "cannot create {}: the file exists", file.display());
    anyhow::ensure!(
        file.with_file_name(".").is_dir(),
        "cannot create {}: its directory does not exist",
        file.display()
    );
    let backup = api.call_api(async |client| client.download_backup().await)?;
    let (path, byte_count) = (file.display().to_string(), backup.len());
    write_new_file(&file, &backup).with_context(|| format!("cannot create {path}"))?;
    let result = serde_json::json!({ "path": path, "byte_count": byte_count });
    api.print_result(&result, |_| format!("Wrote {byte_count} bytes to {path}."))
}

fn write_new_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(bytes).and_then(|()| file.sync_all()).inspect_err(|_| drop(std::fs::remove_file(path)))?;
    File::open(path.with_file_name("."))?.sync_all()
}
