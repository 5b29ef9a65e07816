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
    for cell_count in [0, 1, 2, 21, 40, 1000] {
        let view = VenueView {
            title: text.into(),
            badges: vec![text.into()],
            cells: vec![CellView { detail: Some(text.into()), ..CellView::default() }; cell_count],
            tables: vec![("Table", vec![Row::new(text, text, Indicator::Progress { part: 0, total: 0 })])],
            ..VenueView::default()
        };
        let page = view.render_page();
        assert!(!page.contains("<script") && !page.contains("NaN") && page.contains("&lt;script&gt;&quot;&amp;"));
        assert_eq!(page.matches("class=\"cell\"").count(), cell_count);
    }
}

#[test]
fn totals_survive_missed_samples_and_restarts() {
    let mut history = History::new(1);
    // Each sample is a process start time and a counter.
    let samples = [Some((1, 10)), Some((1, 15)), None, Some((1, 45)), Some((2, 3)), Some((2, 4))];
    for (second, sample) in (0..).zip(samples) {
        let replica = sample.map(|(process_start_us, served_count)| {
            let counts = RequestCounts { served_count, ..RequestCounts::default() };
            ReplicaSample { process_start_us, cells: vec![CellSample { counts, planner: None }] }
        });
        history.add_samples(second.into(), &[replica.as_ref()], &[sample.map(|(_, count)| count)]);
    }
    assert_eq!(history.get_cells()[0].counts.served_count, 49);
    let rates: Vec<_> = history
        .list_intervals()
        .iter()
        .map(|interval| (interval.counts.served_count, interval.origin_bytes_per_second))
        .collect();
    assert_eq!(rates, [(5, Some(5.0)), (0, None), (0, Some(15.0)), (0, None), (1, Some(1.0))]);
}
