//! Section 8.3: the checks on received proposals and votes.

use std::cmp::Ordering;

use crate::block::{Block, compute_block_id};
use crate::host::Host;
use crate::message::{MAX_ROUND, Message, Proposal};
use crate::message_store::StoredProposal;
use crate::node::{Node, Step};
use crate::timers::Timer;
use crate::vote::{Subject, Support, VOTE_LENGTH, Vote, VoteKind};

const BUFFER_CAPACITY: usize = 512;

/// A message of the next height that has passed check 1.
pub(crate) enum BufferedMessage {
    Vote(Vote),
    Proposal(Box<[u8]>),
}

impl<H: Host> Node<H> {
    /// Checks 1 to 3 for a vote.
    #[inline(always)]
    pub(crate) fn receive_vote(&mut self, peer: u16, encoded: &[u8; VOTE_LENGTH]) {
        let Some(vote) = Vote::decode_verified(encoded, &self.genesis) else {
            return;
        };
        if vote.subject.round > MAX_ROUND {
            return;
        }
        match vote.subject.height.cmp(&self.get_height()) {
            Ordering::Greater => self.receive_future_message(peer, vote.subject.height, || BufferedMessage::Vote(vote)),
            Ordering::Less if self.step == Step::Pause => {
                self.last_certificate.add_vote(&vote, &self.ledger.previous_validators);
            }
            Ordering::Less => {}
            Ordering::Equal => self.store_vote(&vote),
        }
    }

    /// Checks 1 to 3 for a proposal.
    pub(crate) fn receive_proposal(&mut self, peer: u16, proposal: &Proposal) {
        if proposal.round > MAX_ROUND || !proposal.is_authentic(&self.genesis) {
            return;
        }
        match proposal.height.cmp(&self.get_height()) {
            Ordering::Greater => {
                self.receive_future_message(peer, proposal.height, || {
                    BufferedMessage::Proposal(proposal.encoded.into())
                });
            }
            Ordering::Less => {}
            Ordering::Equal => self.store_proposal(proposal),
        }
    }

    /// Check 2.
    fn receive_future_message(&mut self, peer: u16, height: u64, copy_message: impl FnOnce() -> BufferedMessage) {
        self.ahead_peer = peer;
        if !self.is_timer_running(Timer::CatchUp) {
            self.start_timer(Timer::CatchUp);
        }
        if height == self.get_height() + 1 && self.next_height_buffer.len() < BUFFER_CAPACITY {
            self.next_height_buffer.push(copy_message());
        }
    }

    /// Checks 4 and 5.
    #[inline(always)]
    pub(crate) fn store_vote(&mut self, vote: &Vote) {
        let power = self.ledger.validators.get_power(vote.signer);
        if power > 0 {
            self.store.add_vote(vote, power, &self.ledger.validators);
        }
    }

    /// Check 6, which implies check 4 because a proposer has power.
    fn store_proposal(&mut self, proposal: &Proposal) {
        let height = self.get_height();
        let validators = &self.ledger.validators;
        if proposal.signer != validators.select_proposer(self.genesis.proposer_seed, height, proposal.round) {
            return;
        }
        let block_id = compute_block_id(proposal.block);
        if let Some(valid_round) = proposal.valid_round {
            let subject = Subject { kind: VoteKind::Prevote, height, round: valid_round, block_id };
            let support = Support::collect(subject, proposal.justification, &self.genesis, validators);
            if valid_round >= proposal.round || !validators.is_quorum(support.signers.power) {
                return;
            }
        }
        let is_block_valid = Block::decode(proposal.block)
            .is_some_and(|block| block.is_valid(&self.ledger.tip, &self.genesis, validators));
        let stored = StoredProposal { block_id, valid_round: proposal.valid_round, is_block_valid };
        self.store.add_proposal(proposal.round, stored, proposal.block);
    }

    /// Takes a proposal or vote of the current height through checks 4 to 6.
    pub(crate) fn store_message(&mut self, encoded: &[u8]) {
        match Message::decode(encoded) {
            Some(Message::Proposal(proposal)) => self.store_proposal(&proposal),
            Some(Message::Vote(encoded)) => {
                if let Some(vote) = Vote::decode_verified(encoded, &self.genesis) {
                    self.store_vote(&vote);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn drain_buffer(&mut self) {
        let mut buffer = std::mem::take(&mut self.next_height_buffer);
        for message in buffer.drain(..) {
            match message {
                BufferedMessage::Vote(vote) => self.store_vote(&vote),
                BufferedMessage::Proposal(encoded) => self.store_message(&encoded),
            }
        }
        self.next_height_buffer = buffer;
    }
}
