//! The piece cache and the download buffers on a real file system.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use tempfile::tempdir;
use xorcast_phone::cache::PieceCache;
use xorcast_phone::{create_buffer, damage_cache};
use xorcast_phone_core::PieceRead;
use xorcast_placement::{count_cache_bytes, list_pieces};
use xorcast_proto::{Assignment, AssignmentEntry, ContentId, Layout, Role, SubsetFamily, Term};

const ROLE: Role = Role(5);
const PIECE_BYTES: usize = 8;

fn build_entry(content: u32, piece_count: u32) -> AssignmentEntry {
    let family = SubsetFamily::Balanced { role_count: 100 };
    let layout = Layout { content: ContentId(content), source_piece_count: 2240, placed_piece_count: 2800, family };
    AssignmentEntry {
        layout,
        encoding_hash: blake3::hash(&content.to_le_bytes()).into(),
        piece_count,
        min_piece_count: 0,
    }
}

fn list_terms(content: u32, positions: Range<u32>) -> Vec<Term> {
    let mut pieces = Vec::new();
    list_pieces(&build_entry(content, 0).layout, ROLE, positions.end, &mut pieces);
    pieces[positions.start as usize..].iter().map(|&piece| Term { content: ContentId(content), piece }).collect()
}

fn generate_piece(term: Term) -> [u8; PIECE_BYTES] {
    (u64::from(term.content.0) << 32 | u64::from(term.piece)).to_le_bytes()
}

fn store_range(cache: &PieceCache, content: u32, positions: Range<u32>) {
    let data: Vec<_> = list_terms(content, positions.clone()).into_iter().flat_map(generate_piece).collect();
    cache.store_pieces(ROLE, &build_entry(content, positions.end), positions.start, &data).unwrap();
}

fn open_cache(directory: &Path) -> PieceCache {
    let cache = PieceCache::open(directory, PIECE_BYTES).unwrap();
    cache.scrub_pieces();
    cache
}

fn create_cache(directory: &Path, lengths: &[(u32, u32)]) -> PieceCache {
    let cache = open_cache(directory);
    lengths.iter().for_each(|&(content, length)| store_range(&cache, content, 0..length));
    cache.commit().unwrap();
    cache
}

/// Asserts that each claimed piece has the right bytes, and returns their number by content ID.
fn verify_holdings(cache: &PieceCache) -> BTreeMap<u32, u32> {
    let mut counts = BTreeMap::new();
    for holding in cache.list_holdings() {
        let terms = list_terms(holding.content.0, 0..holding.prefix_length);
        for term in terms.into_iter().filter(|term| !holding.retracted.contains(&term.piece)) {
            let mut output = [0; PIECE_BYTES];
            assert_eq!((cache.read_piece(term, &mut output), output), (PieceRead::Intact, generate_piece(term)));
            *counts.entry(holding.content.0).or_default() += 1;
        }
    }
    counts
}

fn count_directory_bytes(directory: &Path) -> u64 {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn only_committed_pieces_survive_a_restart() {
    let directory = tempdir().unwrap();
    let cache = create_cache(directory.path(), &[(1, 30), (2, 5)]);
    let committed_bytes = count_directory_bytes(directory.path());
    store_range(&cache, 1, 30..40);
    store_range(&cache, 3, 0..10);
    assert_eq!(verify_holdings(&open_cache(directory.path())), [(1, 30), (2, 5)].into());
    assert_eq!(count_directory_bytes(directory.path()), committed_bytes);
}

#[test]
fn repeated_reallocations_stay_within_the_quota() {
    let (directory, mut random) = (tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let mut cache = open_cache(directory.path());
    for round in 0..25 {
        let max_length = if round % 5 == 4 { 4 } else { 80 };
        let entries: Vec<_> = (0..300).map(|content| build_entry(content, random.u32(..max_length))).collect();
        let lengths: Vec<_> = entries.iter().map(|entry| (entry.layout.content, entry.piece_count)).collect();
        cache.evict_pieces(&lengths).unwrap();
        for &(content, length) in lengths.iter().filter(|&&(content, length)| length > cache.get_prefix_length(content))
        {
            store_range(&cache, content.0, cache.get_prefix_length(content)..length);
        }
        cache.commit().unwrap();
        cache = open_cache(directory.path());
        let expected = lengths.iter().filter(|(_, length)| *length > 0).map(|&(content, length)| (content.0, length));
        assert_eq!(verify_holdings(&cache), expected.collect());
        assert!(
            count_directory_bytes(directory.path()) <= count_cache_bytes(PIECE_BYTES as u64, &entries),
            "round {round}"
        );
    }
}

#[test]
fn scrub_finds_exactly_the_damaged_pieces_and_storing_repairs_them() {
    let directory = tempdir().unwrap();
    let cache = create_cache(directory.path(), &[(1, 200)]);
    assert_eq!(damage_cache(directory.path(), 0.05, 7).unwrap(), 10);
    cache.scrub_pieces();
    assert_eq!(verify_holdings(&cache), [(1, 190)].into());
    let mut pieces = Vec::new();
    cache.list_pieces(ContentId(1), &mut pieces);
    assert_eq!(pieces.len(), 190);

    let previous_bytes = count_directory_bytes(directory.path());
    store_range(&cache, 1, 0..200);
    assert_eq!(verify_holdings(&cache), [(1, 200)].into());
    assert_eq!(count_directory_bytes(directory.path()), previous_bytes);
}

#[test]
fn torn_index_write_keeps_the_previous_commit() {
    let directory = tempdir().unwrap();
    create_cache(directory.path(), &[(1, 30)]);
    let path = directory.path().join("index");
    let index_bytes = fs::read(&path).unwrap();
    for offset in 0..index_bytes.len() {
        let mut altered_bytes = index_bytes.clone();
        altered_bytes[offset] ^= 0x41;
        for bytes in [&altered_bytes[..], &index_bytes[..offset]] {
            fs::write(&path, bytes).unwrap();
            assert_eq!(verify_holdings(&open_cache(directory.path())), [(1, 30)].into());
        }
    }
    fs::write(directory.path().join("index.copy"), "damaged").unwrap();
    assert_eq!(open_cache(directory.path()).list_holdings(), []);
}

/// A limit on the file size tears the write. It applies to a whole process, so the test runs itself as a child.
#[test]
fn second_torn_index_write_keeps_an_intact_copy() {
    const DIRECTORY_VARIABLE: &str = "XORCAST_TEST_CACHE_DIRECTORY";
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        let error = open_cache(directory.as_ref()).evict_pieces(&[(ContentId(1), 0)]).unwrap_err();
        return assert_eq!(error.kind(), std::io::ErrorKind::FileTooLarge);
    }
    for torn_name in ["index", "index.copy"] {
        let (directory, lengths) = (tempdir().unwrap(), Vec::from_iter((1..=200).map(|content| (content, 1))));
        create_cache(directory.path(), &lengths);
        fs::write(directory.path().join(torn_name), "torn").unwrap();
        let output = std::process::Command::new("sh")
            .args(["-c", r#"trap '' XFSZ; ulimit -f 1; exec "$0" second_torn_index_write_keeps_an_intact_copy"#])
            .arg(std::env::current_exe().unwrap())
            .env(DIRECTORY_VARIABLE, directory.path())
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
        assert_eq!(verify_holdings(&open_cache(directory.path())).len(), lengths.len(), "{torn_name}");
    }
}

#[test]
fn old_index_does_not_claim_reused_or_missing_slots() {
    let directory = tempdir().unwrap();
    let cache = create_cache(directory.path(), &[(1, 30), (2, 30)]);
    let old_index_bytes = fs::read(directory.path().join("index")).unwrap();
    cache.evict_pieces(&[(ContentId(1), 10)]).unwrap();
    fs::write(directory.path().join("index"), old_index_bytes).unwrap();
    assert_eq!(verify_holdings(&open_cache(directory.path())), [(1, 10), (2, 10)].into());
}

#[test]
fn pieces_of_another_role_or_cluster_conflict() {
    let directory = tempdir().unwrap();
    let cache = create_cache(directory.path(), &[(1, 3), (2, 3)]);
    let entries = vec![build_entry(1, 9), AssignmentEntry { encoding_hash: [7; 32], ..build_entry(2, 3) }];
    let assignment = Assignment {
        role: ROLE,
        revision: 1,
        report_sequence: 0,
        entries,
        kept_lengths: Vec::new(),
        retired_contents: Vec::new(),
        fill_grant: None,
        first_live_content: None,
        enrolment_serial: 0,
    };
    assert_eq!(cache.find_conflicts(&assignment), [ContentId(2)]);
    assert_eq!(cache.find_conflicts(&Assignment { role: Role(0), ..assignment }), [ContentId(1), ContentId(2)]);
    assert_eq!(PieceCache::open(directory.path(), 2 * PIECE_BYTES).unwrap().list_holdings(), []);
}

#[test]
fn format_is_pinned_and_another_version_is_refused_unchanged() {
    let directory = tempdir().unwrap();
    let family = SubsetFamily::Complete { role_count: 3, subset_size: 3 };
    let layout = Layout { content: ContentId(9), source_piece_count: 1, placed_piece_count: 1, family };
    let cache = open_cache(directory.path());
    cache
        .store_pieces(
            ROLE,
            &AssignmentEntry { layout, encoding_hash: [b'h'; 32], piece_count: 1, min_piece_count: 0 },
            0,
            b"01234567",
        )
        .unwrap();
    cache.commit().unwrap();
    let read_file = |name| fs::read(directory.path().join(name)).unwrap();
    assert_eq!(read_file("index"), b"XCPC\xe0\xe6v\xdb\x01\x14\x08\x05\x01\t\x01\x01\x03\x03\x03hhhhhhhh\x01\x00\x01");
    assert_eq!(read_file("index.copy"), read_file("index"));

    let body = [2, 0];
    fs::write(directory.path().join("index"), [b"XCPC", &crc32fast::hash(&body).to_le_bytes(), &body[..]].concat())
        .unwrap();
    let error = PieceCache::open(directory.path(), PIECE_BYTES).err().unwrap();
    assert_eq!(error.to_string(), "the cache has format version 2; expected 1");
    assert_eq!(read_file("pieces"), b"01234567\xc222\xdb");
}

#[test]
fn large_buffer_grows_beyond_its_allocation_and_leaves_no_file() {
    let directory = tempdir().unwrap();
    let buffer = create_buffer(directory.path(), 5 << 20).unwrap();
    let offsets = [0, (5 << 20) - 3, 20 << 20];
    offsets.iter().for_each(|offset: &u64| buffer.write_at(*offset, &offset.to_le_bytes()).unwrap());
    for offset in offsets {
        let mut output = [0; 8];
        buffer.read_at(offset, &mut output).unwrap();
        assert_eq!(output, offset.to_le_bytes());
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn buffer_larger_than_the_free_space_is_refused() {
    let error = create_buffer(tempdir().unwrap().path(), 1 << 60).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
}

/// A directory at the path of the index's second copy fails the commit between the two copies.
#[test]
fn failed_compaction_keeps_every_piece_and_its_retry_releases_the_space() {
    let directory = tempdir().unwrap();
    let (cache, copy_path) = (create_cache(directory.path(), &[(1, 30), (2, 20)]), directory.path().join("index.copy"));
    let full_bytes = count_directory_bytes(directory.path());
    fs::remove_file(&copy_path).and_then(|()| fs::create_dir(&copy_path)).unwrap();
    cache.evict_pieces(&[(ContentId(1), 0)]).unwrap_err();
    store_range(&cache, 3, 0..5);
    assert_eq!((verify_holdings(&cache), cache.has_unused_slots()), ([(2, 20), (3, 5)].into(), true));

    fs::remove_dir(copy_path).unwrap();
    cache.evict_pieces(&[]).unwrap();
    assert!(!cache.has_unused_slots() && count_directory_bytes(directory.path()) < full_bytes);
    assert_eq!(verify_holdings(&open_cache(directory.path())), [(2, 20), (3, 5)].into());
}

/// The cache is on a tmpfs in a child's mount namespace, which requires `unshare` from util-linux.
#[cfg(target_os = "linux")]
#[test]
fn eviction_that_enlarges_the_index_works_on_a_full_disk() {
    use std::io::Read;
    use std::process::{Command, Stdio};

    let mount_point = tempdir().unwrap();
    let script = r#"mount -t tmpfs -o size=1m tmpfs "$0"; cd "$0"; echo; exec cat"#;
    let mut command = Command::new("unshare");
    // Root needs no user namespace, which a container can forbid.
    command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    command.args(["--mount", "sh", "-ec", script]).arg(mount_point.path());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("the tmpfs is mounted");
    let directory = Path::new("/proc").join(child.id().to_string()).join("cwd");

    // The holes in the other clips split the one extent of the last clip into 2,000.
    let cache = create_cache(&directory, &Vec::from_iter((0..2000).map(|content| (content, 2)).chain([(2000, 2000)])));
    let index_bytes = fs::metadata(directory.join("index")).unwrap().len();
    fs::write(directory.join("other"), vec![1; 1 << 20]).unwrap_err();
    cache.evict_pieces(&Vec::from_iter((0..2000).map(|content| (ContentId(content), 1)))).unwrap();
    assert!(fs::metadata(directory.join("index")).unwrap().len() > index_bytes + 4096);
    assert!(!cache.has_unused_slots());
    assert_eq!(verify_holdings(&open_cache(&directory)).values().sum::<u32>(), 4000);
    child.wait().unwrap();
}

#[test]
fn moved_pieces_survive_a_crash_between_the_truncation_and_the_index() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let [compacted, crashed] = directories.each_ref().map(|directory| directory.path());
    let caches = [compacted, crashed].map(|directory| create_cache(directory, &[(1, 30), (2, 40)]));
    caches[0].evict_pieces(&[(ContentId(1), 5)]).unwrap();
    // A directory under the second copy's name stops the eviction after the index from before the moves.
    fs::remove_file(crashed.join("index.copy")).unwrap();
    fs::create_dir(crashed.join("index.copy")).unwrap();
    caches[1].evict_pieces(&[(ContentId(1), 5)]).unwrap_err();
    fs::remove_dir(crashed.join("index.copy")).unwrap();
    fs::copy(compacted.join("pieces"), crashed.join("pieces")).unwrap();

    let cache = open_cache(crashed);
    assert_eq!(verify_holdings(&cache), [(1, 5), (2, 40)].into());
    store_range(&cache, 3, 0..10);
    assert_eq!(verify_holdings(&open_cache(crashed)), [(1, 5), (2, 40)].into());
}
