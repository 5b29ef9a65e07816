//! Fills the cache, requests one clip, writes it to a file, and prints the byte counts from the cache and the origin.

use std::error::Error;

use xorcast_phone::{CellId, ClusterConfig, Phone, PhoneOptions};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config_path, token, data_directory, quota_bytes, clip_id, output_path] = &arguments[..] else {
        return Err("usage: fetch_clip CONFIG_FILE TOKEN DATA_DIRECTORY QUOTA_BYTES CLIP_ID OUTPUT_FILE".into());
    };
    let cluster = ClusterConfig::parse(&std::fs::read_to_string(config_path)?)?;
    let options =
        PhoneOptions::new(cluster, token.as_str().into(), data_directory.into(), CellId(0), quota_bytes.parse()?);
    let phone = Phone::start(options).await?;
    phone.set_fill_allowed(true);
    phone.watch_status().wait_for(|status| status.fill.is_complete).await?;

    let clip = phone.request_clip(clip_id).wait_for_clip().await?;
    std::fs::write(output_path, clip.read_bytes(0, usize::MAX)?)?;
    println!("{} {}", clip.source_bytes.cache, clip.source_bytes.origin);
    Ok(phone.stop().await?)
}
