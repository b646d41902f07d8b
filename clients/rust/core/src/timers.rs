//! Section 8.2: timer durations, and which timers are running.

use crate::host::Host;
use crate::node::Node;

#[derive(Clone, Copy)]
pub enum Timer {
    Propose,
    Prevote,
    Precommit,
    Pause,
    Resend,
    CatchUp,
}

impl Timer {
    /// Indexed by timer id.
    pub const ALL: [Self; 6] =
        [Self::Propose, Self::Prevote, Self::Precommit, Self::Pause, Self::Resend, Self::CatchUp];

    fn get_duration_ms(self, round: u32) -> u64 {
        let round = u64::from(round);
        match self {
            Self::Propose => 400 + 200 * round,
            Self::Prevote | Self::Precommit => 200 + 100 * round,
            Self::Pause => 100,
            Self::Resend => 1000,
            Self::CatchUp => 300,
        }
    }
}

impl<H: Host> Node<H> {
    pub(crate) fn is_timer_running(&self, timer: Timer) -> bool {
        self.running_timers[timer as usize]
    }

    pub(crate) fn start_timer(&mut self, timer: Timer) {
        let duration_ms = timer.get_duration_ms(self.round);
        let jitter_ms = self.host.draw_random() % (duration_ms / 10 + 1);
        self.running_timers[timer as usize] = true;
        self.host.set_timer(timer as u16, duration_ms + jitter_ms);
    }

    pub(crate) fn cancel_timer(&mut self, timer: Timer) {
        if self.clear_timer(timer) {
            self.host.cancel_timer(timer as u16);
        }
    }

    /// Marks `timer` as not running, and returns whether it was.
    pub(crate) fn clear_timer(&mut self, timer: Timer) -> bool {
        std::mem::take(&mut self.running_timers[timer as usize])
    }
}
