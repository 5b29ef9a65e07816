# Pins of different kinds counted one clip several times

State: fixed

An independent model tester (clients) requested four clips and read them at their listed URLs. The URL of a fifth, paused and replaced clip then answered 404.

**Cause.** The [earlier fix](replays-evict-other-pins.md) counted only the streams of one version once.

**Fix.** Pins with the same buffer count once against the size limit, and against the limit on downloads without a reader.

**Cost.** None.

**Test.** `phone::current_version::clip_with_pins_of_several_kinds_counts_once_against_the_size_limit` lost four of eight pins without the fix. The tester's script passes.
