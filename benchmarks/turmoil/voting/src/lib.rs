//! The traffic of both simulators: at each height, every host sends two votes to all other hosts.
//!
//! A host sends its next vote when it has the current one of every peer, so no message is optional.

pub const HOST_COUNT: usize = 64;
pub const VOTE_SIZE: usize = 48;

/// `type u8, height u64, round u32`, as in a Nerova header, then padding.
pub type Vote = [u8; VOTE_SIZE];

const PREVOTE: u8 = 2;
const PRECOMMIT: u8 = 3;

/// Phase `2 * (height - 1)` is a height's prevote, and the next phase is its precommit.
pub struct Voter {
    phase: u64,
    /// By the parity of the phase, because a peer is at most one phase ahead.
    vote_counts: [usize; 2],
}

impl Voter {
    #[allow(clippy::new_without_default)]
    pub const fn new() -> Self {
        Self { phase: 0, vote_counts: [0; 2] }
    }

    pub fn get_finalized_height(&self) -> u64 {
        self.phase / 2
    }

    pub fn create_vote(&self) -> Vote {
        let mut vote = [0; VOTE_SIZE];
        vote[0] = if self.phase.is_multiple_of(2) { PREVOTE } else { PRECOMMIT };
        vote[1..9].copy_from_slice(&(self.phase / 2 + 1).to_le_bytes());
        vote
    }

    pub fn count_vote(&mut self, vote: &[u8]) {
        let height = u64::from_le_bytes(vote[1..9].try_into().unwrap());
        let phase = 2 * (height - 1) + u64::from(vote[0] == PRECOMMIT);
        assert!(phase == self.phase || phase == self.phase + 1);
        self.vote_counts[phase as usize % 2] += 1;
    }

    /// Enters the next phase, and returns true, if all votes of the current one have arrived.
    pub fn advance_phase(&mut self) -> bool {
        let vote_count = &mut self.vote_counts[self.phase as usize % 2];
        let is_complete = *vote_count == HOST_COUNT - 1;
        if is_complete {
            *vote_count = 0;
            self.phase += 1;
        }
        is_complete
    }
}
