//! The proposals and votes of the current height, with running tallies for the rules of section 8.4.

use std::rc::Rc;

use crate::codec::Id;
use crate::genesis::MAX_NODES;
use crate::validators::ValidatorSet;
use crate::vote::{SignerSet, Subject, Support, Vote, VoteKind};

const MAX_PROPOSALS_PER_ROUND: usize = 4;

/// An encoded block and its id.
#[derive(Clone)]
pub struct SharedBlock {
    pub id: Id,
    pub encoded: Rc<[u8]>,
}

pub struct StoredProposal {
    pub block_id: Id,
    pub valid_round: Option<u32>,
    pub is_block_valid: bool,
}

/// The votes of one type in one round.
pub struct VoteSet {
    /// The signers of votes for any value.
    pub signers: SignerSet,
    /// The value that has a quorum. Each signer counts once, so there is at most one.
    pub quorum_id: Option<Id>,
    tallies: Vec<(Id, SignerSet)>,
    signatures: [u64; MAX_NODES],
}

impl Default for VoteSet {
    fn default() -> Self {
        Self { signers: SignerSet::default(), quorum_id: None, tallies: Vec::new(), signatures: [0; MAX_NODES] }
    }
}

impl VoteSet {
    /// Section 8.3, check 5. Returns whether `vote` completed a quorum for its value.
    #[inline]
    fn add_vote(&mut self, vote: &Vote, power: u64, validators: &ValidatorSet) -> bool {
        if !self.signers.insert(vote.signer, power) {
            return false;
        }
        self.signatures[usize::from(vote.signer)] = vote.signature;
        let block_id = vote.subject.block_id;
        let index = self.tallies.iter().position(|(id, _)| *id == block_id).unwrap_or_else(|| {
            self.tallies.push((block_id, SignerSet::default()));
            self.tallies.len() - 1
        });
        let (_, tally) = &mut self.tallies[index];
        tally.insert(vote.signer, power);
        let completes_quorum = self.quorum_id.is_none() && validators.is_quorum(tally.power);
        if completes_quorum {
            self.quorum_id = Some(block_id);
        }
        completes_quorum
    }
}

#[derive(Default)]
pub struct RoundMessages {
    pub proposals: Vec<StoredProposal>,
    pub prevotes: VoteSet,
    pub precommits: VoteSet,
    /// The signers of votes of either type.
    voters: SignerSet,
}

#[derive(Default)]
pub struct MessageStore {
    /// Indexed by round, and boxed so that a vote for a distant round allocates little.
    rounds: Vec<Option<Box<RoundMessages>>>,
    known_blocks: Vec<SharedBlock>,
    /// The lowest round with a quorum of precommits for a known block, and that block.
    pub decision: Option<(u32, SharedBlock)>,
    /// The highest round whose voters have a third, or 0 if there is none.
    pub highest_round_with_third: u32,
}

impl MessageStore {
    pub fn clear(&mut self) {
        self.rounds.clear();
        self.known_blocks.clear();
        self.decision = None;
        self.highest_round_with_third = 0;
    }

    #[inline]
    pub fn get_round(&self, round: u32) -> Option<&RoundMessages> {
        self.rounds.get(round as usize)?.as_deref()
    }

    #[inline]
    fn get_or_create_round(&mut self, round: u32) -> &mut RoundMessages {
        let index = round as usize;
        if index >= self.rounds.len() {
            self.rounds.resize_with(index + 1, || None);
        }
        self.rounds[index].get_or_insert_default()
    }

    pub fn find_known_block(&self, block_id: Id) -> Option<&SharedBlock> {
        self.known_blocks.iter().find(|block| block.id == block_id)
    }

    #[inline(always)]
    pub fn add_vote(&mut self, vote: &Vote, power: u64, validators: &ValidatorSet) {
        let Subject { kind, round, .. } = vote.subject;
        let messages = self.get_or_create_round(round);
        let votes = match kind {
            VoteKind::Prevote => &mut messages.prevotes,
            VoteKind::Precommit => &mut messages.precommits,
        };
        let completes_quorum = votes.add_vote(vote, power, validators);
        messages.voters.insert(vote.signer, power);
        if validators.is_third(messages.voters.power) {
            self.highest_round_with_third = self.highest_round_with_third.max(round);
        }
        if completes_quorum && kind == VoteKind::Precommit {
            self.update_decision(vote.subject.block_id);
        }
    }

    /// The last part of section 8.3, check 6.
    pub fn add_proposal(&mut self, round: u32, proposal: StoredProposal, block: &[u8]) {
        let StoredProposal { block_id, is_block_valid, .. } = proposal;
        let proposals = &mut self.get_or_create_round(round).proposals;
        if proposals.len() >= MAX_PROPOSALS_PER_ROUND || proposals.iter().any(|stored| stored.block_id == block_id) {
            return;
        }
        proposals.push(proposal);
        if is_block_valid && self.find_known_block(block_id).is_none() {
            self.known_blocks.push(SharedBlock { id: block_id, encoded: block.into() });
            self.update_decision(block_id);
        }
    }

    /// Called when `block_id` becomes known or gains a quorum of precommits.
    fn update_decision(&mut self, block_id: Id) {
        let has_quorum = |&round: &u32| {
            self.get_round(round).is_some_and(|messages| messages.precommits.quorum_id == Some(block_id))
        };
        if let Some(round) = (0..self.rounds.len() as u32).find(has_quorum)
            && let Some(block) = self.find_known_block(block_id)
            && self.decision.as_ref().is_none_or(|(decided_round, _)| round < *decided_round)
        {
            self.decision = Some((round, block.clone()));
        }
    }

    /// Returns all the stored votes for `subject`.
    pub fn collect_support(&self, subject: Subject) -> Support {
        let stored = self.get_round(subject.round).and_then(|messages| {
            let votes = match subject.kind {
                VoteKind::Prevote => &messages.prevotes,
                VoteKind::Precommit => &messages.precommits,
            };
            let &(_, signers) = votes.tallies.iter().find(|(id, _)| *id == subject.block_id)?;
            Some(Support { subject, signers, signatures: votes.signatures })
        });
        stored.unwrap_or_else(|| Support::new(subject))
    }
}
