//! Allocations and the assignments that follow from them.

use std::collections::BTreeMap;

use proptest::prelude::*;
use xorcast_placement::*;
use xorcast_proto::{
    ContentId, Layout, Rendition, Role, Scheme, VenueParameters, count_code_pieces, to_bytes_per_second,
};

fn build_clip(content: u32, rank: u32) -> ClipForecast {
    ClipForecast {
        content: ContentId(content),
        encoding_hash: [content as u8; 32],
        rendition: Rendition::Original,
        low_content: None,
        source_piece_count: 2000 + content * 37 % 480,
        forecast_weight: f64::from(rank).powf(-0.8),
    }
}

fn build_reference(scheme: Scheme) -> (VenueParameters, Vec<ClipForecast>, Allocation) {
    let parameters = VenueParameters { scheme, ..VenueParameters::reference(50) };
    let clips: Vec<_> = (1..=600).map(|rank| build_clip(rank, rank)).collect();
    let allocation = allocate_storage(&parameters, &clips, &[]);
    (parameters, clips, allocation)
}

fn find_clip(allocation: &Allocation, content: u32) -> &ClipAllocation {
    allocation.clips.iter().find(|clip| clip.layout.content == ContentId(content)).unwrap()
}

fn list_layouts(allocation: &Allocation) -> Vec<Layout> {
    allocation.clips.iter().map(|clip| clip.layout).collect()
}

/// Returns the top-up of `clips`, in which the contents from 700 on were published during the match.
fn compute_top_up(parameters: &VenueParameters, clips: &[ClipForecast], previous: &Allocation) -> Allocation {
    let prematch_clips = Vec::from_iter(clips.iter().copied().filter(|clip| clip.content.0 < 700));
    allocate_top_up(parameters, clips, &prematch_clips, &list_layouts(previous))
}

/// Returns the bytes that `role` downloads to follow a revision. Panics if a layout has changed.
fn count_download_bytes(old: &Allocation, new: &Allocation, role: u32, quota_bytes: u64) -> u64 {
    let old_entries: BTreeMap<_, _> =
        old.build_assignment(Role(role), quota_bytes).into_iter().map(|entry| (entry.layout.content, entry)).collect();
    let mut piece_count = 0;
    for entry in new.build_assignment(Role(role), quota_bytes) {
        let old_entry = old_entries.get(&entry.layout.content);
        assert!(old_entry.is_none_or(|old_entry| old_entry.layout == entry.layout));
        piece_count += entry.piece_count.saturating_sub(old_entry.map_or(0, |old_entry| old_entry.piece_count));
    }
    u64::from(piece_count) * (new.piece_bytes + PIECE_OVERHEAD_BYTES)
}

proptest! {
    #[test]
    fn assignments_are_valid_in_any_venue(
        scheme in prop::sample::select(&Scheme::ALL),
        phones_per_cell in prop_oneof![0..5_u32, 5..3000_u32],
        quotas in prop::array::uniform2(prop_oneof![0..20_000_u64, 0..50_000_000_u64, Just(u64::MAX)]),
        rates in prop::array::uniform2(prop_oneof![Just(0.0), 0.1..1000.0]),
        shares in prop::array::uniform3(prop_oneof![Just(0.0), Just(1.0), 0.0..1.0]),
        clips in prop::collection::vec(
            (prop_oneof![1..4_u32, 1..=32_768_u32], prop_oneof![4 => 0.0..10.0, 1 => prop::num::f64::ANY]),
            0..30,
        ),
        role: u32,
    ) {
        let parameters = VenueParameters {
            scheme,
            phones_per_cell,
            typical_quota_bytes: quotas[0],
            bus_mbit_s: rates[0],
            origin_mbit_s: rates[1],
            forecast_refusal_share: shares[0],
            tolerated_sharer_loss: shares[1],
            forecast_request_share: shares[2],
            ..VenueParameters::reference(50)
        };
        let build_forecast = |(content, (source_piece_count, forecast_weight))| {
            ClipForecast { source_piece_count, forecast_weight, ..build_clip(content, 1) }
        };
        let clips: Vec<_> = (0..).zip(clips).map(build_forecast).collect();
        let first = allocate_storage(&parameters, &clips[clips.len() / 4..], &[]);
        let layouts = list_layouts(&first);
        let top_up = allocate_top_up(&parameters, &clips, &clips[clips.len() / 4..], &layouts);
        let revisions = [allocate_storage(&parameters, &clips, &layouts), top_up];
        prop_assert!(revisions.iter().all(|allocation| allocation.clips.len() == clips.len()));
        for allocation in revisions.iter().chain([&first]) {
            for quota_bytes in quotas {
                let entries = allocation.build_assignment(Role(role), quota_bytes);
                prop_assert!(entries.is_empty() || count_cache_bytes(allocation.piece_bytes, &entries) <= quota_bytes);
                for entry in entries {
                    let source_count = entry.layout.source_piece_count;
                    prop_assert!((1..=source_count).contains(&entry.piece_count));
                    prop_assert!(entry.min_piece_count <= entry.piece_count);
                    let placed_counts = source_count..=count_code_pieces(source_count);
                    prop_assert!(placed_counts.contains(&entry.layout.placed_piece_count));
                }
            }
        }
    }
}

#[test]
fn assignments_fill_small_typical_and_large_quotas() {
    for scheme in Scheme::ALL {
        let (parameters, _, allocation) = build_reference(scheme);
        for (role, percent) in (0..).zip([1, 10, 50, 100, 100, 300]) {
            let quota_bytes = parameters.typical_quota_bytes * percent / 100;
            let used_bytes =
                count_cache_bytes(allocation.piece_bytes, &allocation.build_assignment(Role(role), quota_bytes));
            let max_free_bytes = allocation.piece_bytes + PIECE_OVERHEAD_BYTES + ENTRY_OVERHEAD_BYTES;
            assert!(quota_bytes - used_bytes < max_free_bytes, "{scheme} uses {used_bytes} of {quota_bytes} bytes");
        }
    }
}

#[test]
fn catalog_that_fits_the_quota_is_stored_as_source_pieces() {
    let (parameters, clips, _) = build_reference(Scheme::Coded);
    let allocation = allocate_storage(&parameters, &clips[..5], &[]);
    let entries = allocation.build_assignment(Role(3), parameters.typical_quota_bytes);
    assert_eq!(entries.len(), 5);
    assert!(entries.iter().all(|entry| entry.piece_count == entry.layout.placed_piece_count));
}

#[test]
fn partly_filled_phones_store_the_clips_with_the_largest_fractions_first() {
    let (parameters, _, allocation) = build_reference(Scheme::Coded);
    // For each clip, the pieces in each quarter of the entries.
    let mut piece_counts = BTreeMap::<_, [f64; 4]>::new();
    // For each clip, the pieces in a fill that ends 50 entries after the coded clips, which is a little over half.
    let mut early_counts = BTreeMap::<_, f64>::new();
    let coded_count = allocation.clips.iter().filter(|clip| clip.get_mean_piece_count() > 10.0).count();
    for role in 0..1000 {
        let entries = allocation.build_assignment(Role(role), parameters.typical_quota_bytes);
        for (index, entry) in entries.iter().enumerate() {
            piece_counts.entry(entry.layout.content).or_default()[4 * index / entries.len()] +=
                f64::from(entry.piece_count);
        }
        for entry in &entries[..coded_count + 50] {
            *early_counts.entry(entry.layout.content).or_default() += f64::from(entry.piece_count);
        }
    }
    for (rank, clip) in allocation.clips.iter().enumerate().filter(|(_, clip)| !clip.is_whole()) {
        let shares = piece_counts[&clip.layout.content].map(|count| count / (1000.0 * clip.get_mean_piece_count()));
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 0.01, "{clip:?}");
        let early_share = early_counts[&clip.layout.content] / (1000.0 * clip.get_mean_piece_count());
        assert!(shares[0] + shares[1] > 0.0, "{clip:?} is in no half-filled cache");
        match rank {
            ..100 => assert!(shares[0] + shares[1] > 0.99, "{clip:?}"),
            // The tail clips are equal, so none is missing from all partial fills.
            500.. => assert!(
                (0.05..0.5).contains(&early_share) && (0.4..0.6).contains(&shares[3]),
                "{early_share}, {shares:?} of {clip:?}"
            ),
            _ => assert!(early_share > 0.04 && shares[3] < 0.6, "{early_share}, {shares:?} of {clip:?}"),
        }
    }
}

#[test]
fn reference_cell_can_rebuild_every_clip_at_the_forecast_refusals() {
    let (parameters, _, allocation) = build_reference(Scheme::Coded);
    for clip in &allocation.clips {
        let available_count = clip.estimate_available_pieces(1000, parameters.forecast_refusal_share);
        assert!(available_count > 1.1 * f64::from(clip.layout.source_piece_count), "{clip:?}");
    }
}

#[test]
fn coded_scheme_uses_whole_clips_only_on_a_slow_radio() {
    let (parameters, clips, allocation) = build_reference(Scheme::Coded);
    let count_whole = |allocation: &Allocation| allocation.clips.iter().filter(|clip| clip.is_whole()).count();
    assert!(count_whole(&allocation) <= 2);
    let slow = VenueParameters { bus_mbit_s: parameters.bus_mbit_s / 16.0, ..parameters };
    let allocation = allocate_storage(&slow, &clips, &[]);
    assert!(count_whole(&allocation) >= 8);
    assert_eq!(allocation, allocate_storage(&VenueParameters { scheme: Scheme::Multicast, ..slow }, &clips, &[]));
}

#[test]
fn replacing_every_tenth_clip_downloads_at_most_a_fifth_of_the_quota() {
    for (scheme, batch_size) in
        [Scheme::Coded, Scheme::Multicast].into_iter().flat_map(|scheme| [(scheme, 60), (scheme, 10)])
    {
        let (parameters, mut clips, original) = build_reference(scheme);
        let mut revisions = vec![original];
        for index in 0..60 {
            clips[4 + 10 * index as usize] = build_clip(1000 + 10 * index, 5 + 10 * index);
            if (index + 1) % batch_size == 0 {
                revisions.push(allocate_storage(&parameters, &clips, &list_layouts(revisions.last().unwrap())));
            }
        }
        let quota_percents = if scheme == Scheme::Coded { [100, 100, 30, 200] } else { [100; 4] };
        for (role, percent) in (0..).zip(quota_percents) {
            let quota_bytes = parameters.typical_quota_bytes * percent / 100;
            let download_bytes: u64 =
                revisions.windows(2).map(|pair| count_download_bytes(&pair[0], &pair[1], role, quota_bytes)).sum();
            assert!(
                download_bytes <= quota_bytes / 5,
                "{scheme}, {batch_size}: {download_bytes} of {quota_bytes} bytes"
            );
        }
    }
}

/// Phones refill their caches between the two revisions.
#[test]
fn takedown_and_later_publication_of_every_tenth_clip_download_at_most_a_fifth_of_the_quota() {
    let (parameters, mut clips, original) = build_reference(Scheme::Coded);
    clips.retain(|clip| clip.content.0 % 10 != 5);
    let reduced = allocate_storage(&parameters, &clips, &list_layouts(&original));
    clips.extend((0..60).map(|index| build_clip(1000 + 10 * index, 5 + 10 * index)));
    let replaced = allocate_storage(&parameters, &clips, &list_layouts(&reduced));
    for (role, percent) in (0..).zip([100, 100, 30, 200]) {
        let quota_bytes = parameters.typical_quota_bytes * percent / 100;
        let download_bytes = count_download_bytes(&original, &reduced, role, quota_bytes)
            + count_download_bytes(&reduced, &replaced, role, quota_bytes);
        assert!(download_bytes <= quota_bytes / 5, "{download_bytes} of {quota_bytes} bytes");
    }
    let last_added = find_clip(&replaced, 1590);
    assert!(last_added.estimate_available_pieces(1000, 0.3) >= last_added.layout.source_piece_count.into());
}

#[test]
fn changed_forecast_keeps_layouts_and_as_many_rebuildable_clips_as_a_first_allocation() {
    let (parameters, mut clips, before) = build_reference(Scheme::Coded);
    clips.iter_mut().for_each(|clip| *clip = build_clip(clip.content.0, 601 - clip.content.0));
    let [after, optimum] =
        [list_layouts(&before), Vec::new()].map(|layouts| allocate_storage(&parameters, &clips, &layouts));
    assert!(before.clips.iter().all(|clip| find_clip(&after, clip.layout.content.0).layout == clip.layout));
    assert_eq!(find_clip(&after, 600).millipiece_count, find_clip(&optimum, 600).millipiece_count);
    for clip in optimum.clips.iter().filter(|clip| count_surviving_copies(clip) >= 1.0) {
        // A formerly whole clip has no redundancy, so a cell can lack a few of its pieces.
        assert!(count_surviving_copies(find_clip(&after, clip.layout.content.0)) >= 0.995, "{clip:?}");
    }
}

/// Returns the distinct pieces of a reference cell after the tolerated sharer loss, over `k`.
fn count_surviving_copies(clip: &ClipAllocation) -> f64 {
    clip.estimate_available_pieces(1000, 0.77) / f64::from(clip.layout.source_piece_count)
}

#[test]
fn top_up_places_a_highlight_with_few_distinct_pieces() {
    for (scheme, rank) in [(Scheme::Coded, 3), (Scheme::Coded, 600), (Scheme::Multicast, 3), (Scheme::Multicast, 600)] {
        let (parameters, mut clips, before) = build_reference(scheme);
        clips.push(build_clip(700, rank));
        let after = compute_top_up(&parameters, &clips, &before);
        let highlight = find_clip(&after, 700);
        let source_count = f64::from(highlight.layout.source_piece_count);
        assert!(highlight.estimate_available_pieces(1000, 0.77) >= source_count, "{scheme}, rank {rank}");
        assert!(f64::from(highlight.layout.placed_piece_count) <= (MAX_TOP_UP_EXPANSION * source_count).ceil());
    }
}

/// journal/bugs/top-up-evicts-earlier-top-up.md
#[test]
fn later_top_ups_keep_an_unpopular_clip_of_the_same_match_rebuildable() {
    for scheme in [Scheme::Coded, Scheme::Multicast] {
        let (parameters, mut clips, _) = build_reference(scheme);
        let parameters = VenueParameters { typical_quota_bytes: parameters.typical_quota_bytes / 10, ..parameters };
        let mut allocation = allocate_storage(&parameters, &clips, &[]);
        for (content, rank) in [(700, 100_000), (701, 3), (702, 3), (703, 2), (704, 1)] {
            clips.push(build_clip(content, rank));
            allocation = compute_top_up(&parameters, &clips, &allocation);
            let unpopular = find_clip(&allocation, 700);
            assert!(
                unpopular.estimate_available_pieces(1000, 0.77) >= f64::from(unpopular.layout.source_piece_count),
                "a top-up evicts an earlier top-up: {scheme}, after content {content}: {unpopular:?}"
            );
        }
    }
}

/// Returns the allocated share of a small quota after each of 7 top-ups with 10 unpopular clips.
fn list_allocated_shares() -> Vec<f64> {
    let parameters = VenueParameters { phones_per_cell: 60, ..VenueParameters::reference(50) };
    let mut clips: Vec<_> = (1..=40).map(|rank| build_clip(rank, rank)).collect();
    let piece_bytes = parameters.geometry.piece_bytes() + PIECE_OVERHEAD_BYTES;
    let quota_piece_count = 14_000;
    let parameters = VenueParameters { typical_quota_bytes: quota_piece_count * piece_bytes, ..parameters };
    let mut allocation = allocate_storage(&parameters, &clips, &[]);
    Vec::from_iter((10..17).map(|batch| {
        clips.extend((0..10).map(|index| build_clip(700 + batch * 10 + index, 100_000)));
        allocation = compute_top_up(&parameters, &clips, &allocation);
        let amount: u32 = allocation.clips.iter().map(|clip| clip.millipiece_count).sum();
        f64::from(amount) / f64::from(MILLIPIECES_PER_PIECE) / quota_piece_count as f64
    }))
}

/// journal/bugs/top-ups-overcommit-quota.md
#[test]
fn top_ups_stay_within_the_quota() {
    let shares = list_allocated_shares();
    assert!(shares.iter().all(|&share| share <= 1.0), "top-ups allocate more than the quota: {shares:?}");
}

#[test]
fn quarter_rate_radio_codes_the_popular_clips_and_a_top_up_keeps_them() {
    let (parameters, mut clips, _) = build_reference(Scheme::Coded);
    let parameters = VenueParameters { bus_mbit_s: parameters.bus_mbit_s / 4.0, ..parameters };
    let before = allocate_storage(&parameters, &clips, &[]);
    assert!(!before.prefers_whole_clips);
    // With this learned demand, a first allocation has only whole clips.
    let prematch_clips = clips.clone();
    clips.extend((700..705).map(|content| ClipForecast { forecast_weight: 100.0, ..build_clip(content, 1) }));
    assert!(allocate_storage(&parameters, &clips, &[]).prefers_whole_clips);
    let after = allocate_top_up(&parameters, &clips, &prematch_clips, &list_layouts(&before));
    assert!(!after.prefers_whole_clips);
}

#[test]
fn top_up_of_the_origin_scheme_stays_under_the_origin_cap() {
    let (parameters, mut clips, before) = build_reference(Scheme::Origin);
    clips.push(build_clip(700, 3));
    let after = compute_top_up(&parameters, &clips, &before);
    let sample_bytes: u64 =
        (0..100).map(|role| count_download_bytes(&before, &after, role, parameters.typical_quota_bytes)).sum();
    let duration_s = sample_bytes as f64 * 400.0 / to_bytes_per_second(parameters.origin_mbit_s);
    assert!((0.9..=1.02).contains(&(duration_s / TOP_UP_DURATION_S)), "{duration_s} s");
}

#[test]
fn cell_can_rebuild_every_low_rendition_after_the_tolerated_sharer_loss() {
    for scheme in [Scheme::Coded, Scheme::Multicast] {
        let (parameters, mut clips, _) = build_reference(scheme);
        let build_low_rendition =
            |rank| ClipForecast { rendition: Rendition::Low, source_piece_count: 280, ..build_clip(1000 + rank, rank) };
        clips.extend((1..=600).map(build_low_rendition));
        let allocation = allocate_storage(&parameters, &clips, &[]);
        let entries: Vec<_> = (0..1000)
            .flat_map(|role| allocation.build_assignment(Role(role), parameters.typical_quota_bytes))
            .collect();
        for content in [1001, 1300, 1600] {
            assert!(find_clip(&allocation, content).estimate_available_pieces(1000, 0.77) >= 280.0, "{scheme}");
            let stored = entries.iter().filter(|entry| entry.layout.content == ContentId(content));
            let copy_count = f64::from(stored.map(|entry| entry.piece_count).sum::<u32>()) / 280.0;
            assert!(copy_count > 4.4, "{scheme} stores {copy_count} copies of {content}");
        }
    }
}

/// Returns the share of its pieces of the clips in `new` that a phone with `quota_bytes` evicts to follow a revision.
fn get_evicted_share(old: &Allocation, new: &Allocation, quota_bytes: u64) -> f64 {
    let mut new_counts: BTreeMap<_, _> = new.clips.iter().map(|clip| (clip.layout.content, 0)).collect();
    let new_entries = new.build_assignment(Role(0), quota_bytes);
    new_counts.extend(new_entries.iter().map(|entry| (entry.layout.content, entry.piece_count)));
    let (mut stored_count, mut evicted_count) = (0, 0);
    for entry in old.build_assignment(Role(0), quota_bytes) {
        if let Some(&new_count) = new_counts.get(&entry.layout.content) {
            stored_count += entry.piece_count;
            evicted_count += entry.piece_count.saturating_sub(new_count);
        }
    }
    f64::from(evicted_count) / f64::from(stored_count)
}

/// journal/bugs/raised-typical-quota-evicts-pieces.md
#[test]
fn correcting_the_typical_quota_keeps_caches_full() {
    for scheme in [Scheme::Coded, Scheme::Multicast, Scheme::Origin] {
        let (parameters, clips, before) = build_reference(scheme);
        for percent in [200, 500, 101, 50] {
            let quota_bytes = parameters.typical_quota_bytes * percent / 100;
            let parameters = VenueParameters { typical_quota_bytes: quota_bytes, ..parameters.clone() };
            let revised = allocate_storage(&parameters, &clips, &list_layouts(&before));
            for after in [revised, compute_top_up(&parameters, &clips, &before)] {
                let used_bytes = count_cache_bytes(after.piece_bytes, &after.build_assignment(Role(0), quota_bytes));
                assert!(used_bytes >= quota_bytes / 100 * 99, "{scheme} uses {used_bytes} of {quota_bytes} bytes");
            }
        }
    }
}

/// journal/bugs/undone-quota-change-keeps-placement.md
#[test]
fn undoing_a_change_of_the_typical_quota_restores_the_stored_clips() {
    let (parameters, clips, before) = build_reference(Scheme::Coded);
    let mistaken = VenueParameters { typical_quota_bytes: 10 * parameters.typical_quota_bytes, ..parameters.clone() };
    let after = allocate_storage(
        &parameters,
        &clips,
        &list_layouts(&allocate_storage(&mistaken, &clips, &list_layouts(&before))),
    );
    let evicted_share = get_evicted_share(&before, &after, parameters.typical_quota_bytes);
    assert!(evicted_share < 0.02, "the mistaken quota's placement remains (evicted_share = {evicted_share})");
}

/// journal/bugs/takedown-evicts-other-clips.md
#[test]
fn takedown_evicts_no_other_clip_from_a_phone_with_twice_the_catalog_as_quota() {
    let (parameters, clips, before) = build_reference(Scheme::Coded);
    let catalog_bytes = count_cache_bytes(before.piece_bytes, &before.build_assignment(Role(0), u64::MAX));
    let after = allocate_storage(&parameters, &clips[60..], &list_layouts(&before));
    assert_eq!(get_evicted_share(&before, &after, 2 * catalog_bytes), 0.0);
}

/// journal/bugs/takedown-evicts-other-clips.md
#[test]
fn takedown_of_whole_clips_evicts_no_other_clip_from_a_phone_with_a_large_quota() {
    let (parameters, clips, before) = build_reference(Scheme::Multicast);
    let after = allocate_storage(&parameters, &clips[10..], &list_layouts(&before));
    let evicted_share = get_evicted_share(&before, &after, 4 * parameters.typical_quota_bytes);
    assert!(evicted_share < 0.02, "a takedown evicts other clips (evicted_share = {evicted_share})");
}

/// A minimum that followed the rounding of a full cache would cost a broadcast for each small clip after a top-up.
#[test]
fn top_up_leaves_no_earlier_clip_of_a_full_cache_below_its_minimum() {
    let (parameters, mut clips, before) = build_reference(Scheme::Coded);
    clips.push(build_clip(700, 3));
    let after = compute_top_up(&parameters, &clips, &before);
    for (role, percent) in (0..200).map(Role).zip([100, 30, 200].into_iter().cycle()) {
        let quota_bytes = parameters.typical_quota_bytes * percent / 100;
        let stored = before.build_assignment(role, quota_bytes).into_iter();
        let stored: BTreeMap<_, _> = stored.map(|entry| (entry.layout.content, entry.piece_count)).collect();
        for entry in after.build_assignment(role, quota_bytes) {
            let is_below_minimum = stored.get(&entry.layout.content).map_or(0, |&count| count) < entry.min_piece_count;
            assert_eq!(is_below_minimum, entry.layout.content == ContentId(700), "{role:?}, {entry:?}");
        }
    }
}

#[test]
fn minimums_let_the_forecast_sharers_rebuild_a_spread_clip() {
    let (parameters, _, allocation) = build_reference(Scheme::Coded);
    let layout = find_clip(&allocation, 600).layout;
    let entries = (0..1000).flat_map(|role| allocation.build_assignment(Role(role), parameters.typical_quota_bytes));
    let piece_count: u32 = entries.filter(|entry| entry.layout == layout).map(|entry| entry.min_piece_count).sum();
    let available_count = estimate_available_pieces(&layout, f64::from(piece_count) / 1000.0, 1000, 0.3);
    assert!((1.0..1.1).contains(&(available_count / f64::from(layout.source_piece_count))), "{available_count}");
}

/// In a cell of 40 phones, a layout without redundancy needs 21 copies to survive the tolerated sharer loss.
#[test]
fn frozen_layouts_without_redundancy_do_not_displace_the_popular_clips() {
    let clips: Vec<_> = (1..=40).map(|rank| build_clip(rank, rank)).collect();
    let parameters =
        VenueParameters { phones_per_cell: 40, typical_quota_bytes: 50_000_000, ..VenueParameters::reference(50) };
    let optimum = allocate_storage(&parameters, &clips, &[]);
    let remove_redundancy = |layout: Layout| Layout { placed_piece_count: layout.source_piece_count, ..layout };
    let layouts = Vec::from_iter(list_layouts(&optimum).into_iter().map(remove_redundancy));
    let allocation = allocate_storage(&parameters, &clips, &layouts);
    let [expected, actual] = [&optimum, &allocation]
        .map(|allocation| (1..=13).map(|content| find_clip(allocation, content).get_mean_piece_count()).sum::<f64>());
    assert!(actual >= 0.85 * expected, "the popular clips have {actual} of {expected} pieces");
}

/// Returns how many originals and how many low renditions a phone with `percent` of the typical quota stores whole.
fn count_whole_renditions(parameters: &VenueParameters, percent: u64) -> [usize; 2] {
    let build_renditions = |rank| {
        let low = ClipForecast { rendition: Rendition::Low, source_piece_count: 280, ..build_clip(1000 + rank, rank) };
        [ClipForecast { low_content: Some(low.content), ..build_clip(rank, rank) }, low]
    };
    let allocation = allocate_storage(parameters, &Vec::from_iter((1..=600).flat_map(build_renditions)), &[]);
    let entries = allocation.build_assignment(Role(0), parameters.typical_quota_bytes * percent / 100);
    let whole = entries.iter().filter(|entry| entry.piece_count == entry.layout.source_piece_count);
    let (originals, lows): (Vec<u32>, Vec<u32>) = whole.map(|entry| entry.layout.content.0).partition(|&id| id < 1000);
    assert!(percent < 100 || originals.iter().all(|id| !lows.contains(&(id + 1000))), "{originals:?} {lows:?}");
    [originals.len(), lows.len()]
}

#[test]
fn low_renditions_get_the_storage_that_the_origin_and_the_channels_make_necessary() {
    let build_parameters = |origin_mbit_s: f64, channel_mbit_s: f64| VenueParameters {
        bus_mbit_s: 0.0,
        origin_mbit_s: origin_mbit_s / 50.0,
        channel_mbit_s: channel_mbit_s / 50.0,
        ..VenueParameters::reference(50)
    };
    let count_renditions = |origin, channel| count_whole_renditions(&build_parameters(origin, channel), 100);
    assert!(matches!(count_renditions(10_000.0, 0.0), [0, 75..=80]));
    assert!(matches!(count_renditions(100_000.0, 0.0), [9..=10, ..=3]));
    // The 200 channels carry 10 Gbit/s.
    assert!(matches!(count_renditions(100_000.0, 50.0), [0, 75..=80]));
    let counts = count_renditions(14_000.0, 0.0);
    assert!(matches!(counts, [1..9, 10..75]), "{counts:?}");
    let small_counts = count_whole_renditions(&build_parameters(14_000.0, 0.0), 25);
    assert!(matches!(small_counts, [..=1, 8..=20]), "{small_counts:?}");
}

/// journal/bugs/spare-quota-leaves-clip-incomplete.md
#[test]
#[should_panic(expected = "known bug: a segment lacks pieces despite spare quota")]
fn phone_with_spare_quota_stores_enough_pieces_of_each_segment() {
    let (_, _, allocation) = build_reference(VenueParameters::reference(50).scheme);
    let mut pieces = Vec::new();
    for entry in allocation.build_assignment(Role(0), 1 << 40) {
        let source_counts = [40, entry.layout.source_piece_count - 40];
        let (map, mut stored_counts) = (xorcast_proto::PieceMap::new(&source_counts), [0; 2]);
        list_pieces(&entry.layout, Role(0), entry.piece_count, &mut pieces);
        pieces.iter().for_each(|&piece| stored_counts[map.locate_piece(piece).0] += 1);
        let is_complete = stored_counts.iter().zip(source_counts).all(|(&stored, source)| stored >= source);
        assert!(is_complete, "known bug: a segment lacks pieces despite spare quota");
    }
}
