//! Damage in the temporary file of a completed clip (journal/bugs/replay-serves-damaged-clip.md).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use xorcast_net::build_loopback_client;
use xorcast_phone::Phone;

use super::*;

/// Opens the unlinked files of this process that hold `pattern`, each with its offset there.
fn open_clip_files(cluster: &LocalCluster, pattern: &[u8]) -> Result<Vec<(File, u64)>> {
    let directory = cluster.phone_launcher.get_data_directory(PHONE).canonicalize()?;
    let paths = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.path());
    let paths =
        paths.filter(|path| path.read_link().is_ok_and(|target| target.starts_with(&directory) && !target.exists()));
    let matches = Vec::from_iter(paths.filter_map(|path| {
        let offset = fs::read(&path).ok()?.windows(pattern.len()).position(|bytes| bytes == pattern)?;
        Some((path, offset as u64))
    }));
    anyhow::ensure!(!matches.is_empty(), "no temporary file holds the clip's bytes");
    matches.iter().map(|(path, offset)| Ok((File::options().write(true).open(path)?, *offset))).collect()
}

#[tokio::test]
async fn pinned_urls_serve_the_published_bytes_after_damage_to_their_file() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, client) = (start_cluster(0).await?, build_loopback_client());
    let content = [0, 1].map(|seed| generate_clip("", seed).content).concat();
    cluster.operator.publish_clips([ClipContent { content: content.clone().into(), ..generate_clip("0", 0) }]).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    // No buffer is closed while the test opens its descriptor.
    let mut clips = vec![phone.fetch_clip("0", TIMEOUT).await?];
    let listed_url = phone.get_catalog().find_clip("0").context("the clip is not listed")?.url;
    assert!(client.get(&listed_url).send().await?.bytes().await? == content);
    for (url, is_truncated) in [(listed_url, false), (clips[0].url.clone(), true)] {
        for (file, offset) in open_clip_files(&cluster, &content[1 << 20..][..512])? {
            if is_truncated { file.set_len(offset)? } else { file.write_all_at(&[0; 512], offset)? }
        }
        assert!(clips[0].read_bytes(1 << 20, 1).is_err(), "a read has returned damaged bytes");
        assert!(client.get(&url).send().await?.bytes().await? == content);
        clips.push(phone.fetch_clip("0", TIMEOUT).await?);
    }
    Ok(())
}
