//! Charts with unusual data, and the accumulation of samples.

use xorcast_dashboard::*;

#[test]
fn chart_of_degenerate_data_has_only_finite_coordinates() {
    for points in [
        vec![],
        vec![(0.0, 0.0)],
        vec![(-5.0, 1.0)],
        vec![(1.0, f64::NAN), (2.0, 1e18)],
        vec![(1e-9, 0.0), (1e9, 1e-9)],
    ] {
        for is_enabled in [false, true] {
            let series = vec![Series { points: points.clone(), ..Series::default() }; 2];
            let svg =
                LineChart { series, is_stacked: is_enabled, is_x_logarithmic: is_enabled, ..LineChart::default() }
                    .render_svg();
            assert!(!svg.contains("NaN") && !svg.contains("inf"), "{svg}");
        }
    }
}

#[test]
fn page_escapes_text_and_draws_every_cell() {
    let text = "<script>\"&";
    let rows = vec![Row::new(text, text, Indicator::Progress { part: 0, total: 0 })];
    for cell_count in [0, 1, 2, 21, 40, 1000] {
        let view = VenueView {
            title: text.into(),
            badges: vec![text.into()],
            alerts: vec![Alert::new(Severity::Critical, text, format!("{text}`{text}`"))],
            cells: vec![CellView { details: rows.clone(), ..CellView::default() }; cell_count],
            clips: vec![ClipView { clip_id: text.into(), ..ClipView::default() }],
            tables: vec![("Table", rows.clone())],
            ..VenueView::default()
        };
        let page = view.render_page();
        assert!(!page.contains("<script") && !page.contains("NaN") && page.contains("&lt;script&gt;&quot;&amp;"));
        assert_eq!(page.matches("class=\"cell\"").count(), cell_count);
    }
}

#[test]
fn cells_are_listed_worst_first_and_clips_by_requests_and_by_failures() {
    let counts = [[9, 0, 0, 0], [0, 0, 0, 0], [5, 4, 0, 0], [90, 0, 10, 0], [1, 0, 2, 0], [99, 0, 0, 1], [9, 0, 0, 0]]
        .map(|[served_count, low_count, refused_count, late_count]| RequestCounts {
            accepted_count: served_count + low_count + late_count,
            served_count,
            low_count,
            refused_count,
            late_count,
            ..RequestCounts::default()
        });
    let mut view = VenueView::default();
    for (index, counts) in counts.into_iter().enumerate() {
        view.clips.push(ClipView { clip_id: format!("Clip {index}"), counts: counts.clone(), ..ClipView::default() });
        view.cells.push(CellView { counts, fault: (index == 6).then_some("no radio"), ..CellView::default() });
    }
    let page = view.render_page();
    let list_order = |prefix| page.split(prefix).skip(1).map(|row: &str| &row[..1]).collect::<String>();
    assert_eq!([list_order("<bdi>Cell "), list_order("<bdi>Clip ")], ["6543201", "3502641345"]);
}

#[test]
fn rates_survive_missed_samples_and_counter_resets() {
    let mut history = History::default();
    let samples = [(10, Some(10)), (15, Some(15)), (15, None), (45, Some(45)), (3, Some(3)), (4, Some(4))];
    for (second, (accepted_count, origin_bytes)) in (0..).zip(samples) {
        let totals = RequestCounts { accepted_count, ..RequestCounts::default() };
        history.add_sample(second.into(), totals, PhoneCounts::default(), &[origin_bytes]);
    }
    let get_rates = |interval: &Interval| (interval.counts.accepted_count, interval.origin_bytes_per_second);
    let rates: Vec<_> = history.list_intervals().iter().map(get_rates).collect();
    assert_eq!(rates, [(5, Some(5.0)), (0, None), (30, Some(15.0)), (0, None), (1, Some(1.0))]);
}

#[test]
fn charts_draw_nothing_while_an_origin_is_down_or_samples_are_missing() {
    let mut history = History::default();
    for second in (0..20_u32).chain(30..40) {
        let origin_bytes = (!(5..10).contains(&second)).then_some(u64::from(second) * 1000);
        history.add_sample(second.into(), RequestCounts::default(), PhoneCounts::default(), &[origin_bytes]);
    }
    let page = VenueView { intervals: history.list_intervals(), ..VenueView::default() }.render_page();
    let count_points = |title: &str, element: &str| -> Vec<usize> {
        let chart = page.split_once(&format!("aria-label=\"{title}\"")).unwrap().1.split_once("</svg>").unwrap().0;
        let runs = chart.split(element).skip(1);
        runs.map(|run| run.split('"').nth(1).unwrap().split(' ').count()).collect()
    };
    // Seconds 1 to 4, 11 to 19 and 31 to 39 have a rate. An area has two points for each.
    assert_eq!(count_points("Origin load", "<polygon"), [8, 18, 18]);
    assert_eq!(count_points("Sharers", "<polyline"), [19, 9, 19, 9]);
}

#[test]
fn share_is_rounded_to_neither_none_nor_all() {
    assert_eq!([0, 1, 99_999, 100_000].map(|part| format_share(part, 100_000)), ["0.0%", "0.1%", "99.9%", "100.0%"]);
    assert_eq!([0.001, 0.5, 0.999, 1.0 - 1e-12].map(|share| format_percentage(share, 0)), ["1%", "50%", "99%", "100%"]);
}

/// journal/bugs/abandoned-requests-appear-nowhere.md
#[test]
fn abandoned_requests_appear_with_their_wait_in_the_figures_and_the_rows() {
    let mut counts = RequestCounts::default();
    for wait_ms in [200, 15_000] {
        counts.record_stage(xorcast_proto::RequestStage::Abandoned(std::time::Duration::from_millis(wait_ms)));
    }
    let page =
        VenueView { cells: vec![CellView { counts, ..CellView::default() }], ..VenueView::default() }.render_page();
    for text in ["Abandoned</dt><dd>2<small>waited 0.2 s; p99 15 s<", "2 abandoned", "0.2 s, 15 s"] {
        assert!(page.contains(text), "{text}");
    }
}

#[test]
fn live_page_of_a_large_venue_lists_the_worst_and_finds_any_cell_or_channel() {
    let counts = RequestCounts { accepted_count: 9, served_count: 9, ..RequestCounts::default() };
    let create_channel = |channel| ChannelView {
        channel,
        configured_mbit_s: 100.0,
        measured_mbit_s: (channel == 3).then_some(0.0),
        booked_mbit_s: channel as f64 / 20.0,
        refused_count: (channel == 5).into(),
        ..ChannelView::default()
    };
    let mut view = VenueView {
        is_live: true,
        cells: vec![CellView { counts, ..CellView::default() }; 1000],
        channels: Some((0..1000).map(create_channel).collect()),
        ..VenueView::default()
    };
    view.cells[777].fault = Some("no radio");
    let list_numbers = |page: &str, prefix: &str| -> Vec<u32> {
        page.split(prefix).skip(1).filter_map(|text| text.split_once('<')?.0.trim().parse().ok()).collect()
    };
    let page = view.render_page();
    let (cells, channels) = (list_numbers(&page, "<bdi>Cell "), list_numbers(&page, "row\">Channel "));
    assert_eq!((cells.len(), &cells[..2], channels.len(), &channels[..3]), (50, &[777, 0][..], 20, &[3, 5, 999][..]));
    assert!(page.contains("Cell 777: 100.0% served, no radio") && page.contains("Overbooked Wi-Fi channels: 1<"));
    assert!(page.len() < 300_000, "{}", page.len());

    (view.cell_query, view.channel_query) = (Some(" 900".into()), Some("<i>".into()));
    let page = view.render_page();
    assert_eq!(list_numbers(&page, "<bdi>Cell ")[..2], [900, 777]);
    assert!(page.contains("No channel “&lt;i&gt;” has figures"));
}

#[test]
fn matches_page_compares_any_two_matches_and_names_an_unknown_one() {
    let create_match = |(number, served_count)| MatchView {
        number,
        counts: RequestCounts { served_count, refused_count: 10 - served_count, ..RequestCounts::default() },
        ..MatchView::default()
    };
    let matches = [(1, 5), (2, 9), (4, 8)].map(create_match);
    for (queries, expected) in [
        ([None, None], "<td>80.0%</td><td>90.0%</td><td class=\"failed\">−10.0 pt"),
        ([Some("2"), Some("1")], "<td>90.0%</td><td>50.0%</td><td class=\"better\">+40.0 pt"),
        ([Some("<3"), None], "No figures of match “&lt;3” are kept"),
    ] {
        let page = render_matches_page(&matches, queries);
        assert!(page.replace("=\" ", "=\"").contains(expected) && !page.contains("NaN"), "{expected}");
    }
    assert!(render_matches_page(&[], [None, None]).contains("No match yet"));
}
