//! An idle cell refuses nothing that it could deliver, because no retry would find it less loaded.

mod support;

use std::time::Duration;

use support::{MockCell, create_reference_parameters};
use xorcast_proto::*;

#[test]
fn clip_that_an_idle_bus_cannot_stream_is_delivered_without_playback_times() {
    let mut cell = MockCell::new(create_reference_parameters(), Default::default(), 600, 2233, 1);
    let segments = &mut cell.playback.as_mut().unwrap().segments;
    segments.iter_mut().for_each(|segment| segment.start_time = Duration::ZERO);
    assert!(cell.request_clip(PhoneId(0), ContentId(300)));
    cell.run_for(20.0, 0.0);
    assert!(cell.finished[0].is_served());
}
