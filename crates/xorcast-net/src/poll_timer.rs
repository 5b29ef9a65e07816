//! The timer of an idle process's polls (journal/idle-phone-cost.md).
//!
//! Tokio's timer wheel wakes the thread once at each of its levels: twice for a sleep of 2 s. A timerfd wakes it once.

use std::time::Duration;

/// Uses Tokio's timer where the system has no timerfd, or the process no free descriptor.
pub struct PollTimer {
    #[cfg(any(target_os = "android", target_os = "linux"))]
    descriptor: std::io::Result<timerfd::TimerDescriptor>,
}

impl PollTimer {
    /// Requires a Tokio runtime.
    pub fn create_in_runtime() -> Self {
        Self {
            #[cfg(any(target_os = "android", target_os = "linux"))]
            descriptor: timerfd::TimerDescriptor::open(),
        }
    }

    /// `duration` must not be zero.
    pub async fn sleep_for(&mut self, duration: Duration) {
        #[cfg(any(target_os = "android", target_os = "linux"))]
        if let Ok(descriptor) = &self.descriptor
            && descriptor.sleep_for(duration).await.is_ok()
        {
            return;
        }
        tokio::time::sleep(duration).await;
    }
}

#[cfg(any(target_os = "android", target_os = "linux"))]
mod timerfd {
    use std::io;
    use std::os::fd::OwnedFd;
    use std::time::Duration;

    use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    pub struct TimerDescriptor(AsyncFd<OwnedFd>);

    impl TimerDescriptor {
        #[expect(unsafe_code, reason = "Tokio has no safe registration of a descriptor")]
        pub fn open() -> io::Result<Self> {
            let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
            // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it.
            Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
        }

        pub async fn sleep_for(&self, duration: Duration) -> io::Result<()> {
            let it_value = duration.try_into().map_err(io::Error::other)?;
            timerfd_settime(
                &self.0,
                TimerfdTimerFlags::empty(),
                &Itimerspec { it_interval: Default::default(), it_value },
            )?;
            let read_count = |descriptor: &OwnedFd| Ok(rustix::io::read(descriptor, &mut [0; 8]).map(drop)?);
            self.0.async_io(Interest::READABLE, read_count).await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_sleep_lasts_its_duration_also_after_a_cancelled_one() {
        let (mut timer, duration) = (PollTimer::create_in_runtime(), Duration::from_millis(20));
        _ = tokio::time::timeout(Duration::ZERO, timer.sleep_for(duration)).await;
        tokio::time::sleep(2 * duration).await;
        let started_at = std::time::Instant::now();
        for _ in 0..3 {
            timer.sleep_for(duration).await;
        }
        assert!(started_at.elapsed() >= 3 * duration);
    }
}
