//! Sections 8.2 and 8.4: timer expiries, the consensus rules and their actions.

use crate::block::{Block, encode_block};
use crate::codec::Id;
use crate::host::{Destination, Host};
use crate::message::{Header, MAX_ROUND, PROPOSAL, encode_proposal};
use crate::message_store::{SharedBlock, StoredProposal};
use crate::node::{Lock, Node, Step, ValidBlock};
use crate::timers::Timer;
use crate::vote::{Subject, Support, Vote, VoteKind};

/// A rule whose condition holds.
enum Rule {
    Decide(u32, SharedBlock),
    Skip(u32),
    Prevote(Id),
    Lock(SharedBlock),
    Nil,
    PrevoteTimer,
    PrecommitTimer,
}

impl<H: Host> Node<H> {
    pub(crate) fn handle_expiry(&mut self, timer: Timer) {
        match timer {
            Timer::Pause => self.start_round(0),
            Timer::Propose if self.step == Step::Propose => self.cast_prevote(Id::NIL),
            Timer::Prevote if self.step == Step::Prevote => self.cast_precommit(Id::NIL),
            Timer::Precommit if self.round < MAX_ROUND => self.start_round(self.round + 1),
            Timer::Propose | Timer::Prevote | Timer::Precommit => {}
            Timer::Resend => self.resend_messages(),
            Timer::CatchUp => self.send_status(self.ahead_peer),
        }
    }

    #[inline(always)]
    pub(crate) fn apply_rules(&mut self) {
        while self.step != Step::Pause
            && let Some(rule) = self.find_first_rule()
        {
            self.apply_rule(rule);
        }
    }

    /// The conditions of rules 1 to 7, in order. This runs after every vote, so it reads only tallies.
    #[inline(always)]
    fn find_first_rule(&self) -> Option<Rule> {
        if let Some((round, block)) = &self.store.decision {
            return Some(Rule::Decide(*round, block.clone()));
        }
        if self.store.highest_round_with_third > self.round {
            return Some(Rule::Skip(self.store.highest_round_with_third));
        }
        let messages = self.store.get_round(self.round)?;
        if self.step == Step::Propose
            && let Some(proposal) = messages.proposals.first()
        {
            return Some(Rule::Prevote(self.choose_prevote(proposal)));
        }
        if matches!(self.step, Step::Prevote | Step::Precommit)
            && self.get_valid_round() != Some(self.round)
            && let Some(block_id) = messages.prevotes.quorum_id
            && let Some(block) = self.store.find_known_block(block_id)
        {
            return Some(Rule::Lock(block.clone()));
        }
        if self.step == Step::Prevote && messages.prevotes.quorum_id == Some(Id::NIL) {
            return Some(Rule::Nil);
        }
        let validators = &self.ledger.validators;
        if self.step == Step::Prevote
            && !self.has_run_prevote_timer_rule
            && validators.is_quorum(messages.prevotes.signers.power)
        {
            return Some(Rule::PrevoteTimer);
        }
        if !self.has_run_precommit_timer_rule && validators.is_quorum(messages.precommits.signers.power) {
            return Some(Rule::PrecommitTimer);
        }
        None
    }

    #[inline(never)]
    fn apply_rule(&mut self, rule: Rule) {
        match rule {
            Rule::Decide(round, block) => self.decide_block(round, &block),
            Rule::Skip(round) => self.start_round(round),
            Rule::Prevote(block_id) => self.cast_prevote(block_id),
            Rule::Lock(block) => self.lock_block(block),
            Rule::Nil => self.cast_precommit(Id::NIL),
            Rule::PrevoteTimer => {
                self.has_run_prevote_timer_rule = true;
                self.start_timer(Timer::Prevote);
            }
            Rule::PrecommitTimer => {
                self.has_run_precommit_timer_rule = true;
                self.start_timer(Timer::Precommit);
            }
        }
    }

    /// Rule 1.
    fn decide_block(&mut self, round: u32, block: &SharedBlock) {
        let subject = Subject { kind: VoteKind::Precommit, height: self.get_height(), round, block_id: block.id };
        let certificate = self.store.collect_support(subject);
        let decoded = Block::decode(&block.encoded).expect("a known block decodes");
        self.finalize_block(&block.encoded, &decoded, certificate);
    }

    /// Rule 3.
    fn choose_prevote(&self, proposal: &StoredProposal) -> Id {
        let is_allowed_by_lock = self.lock.is_none_or(|lock| {
            lock.block_id == proposal.block_id || proposal.valid_round.is_some_and(|round| round >= lock.round)
        });
        if proposal.is_block_valid && is_allowed_by_lock { proposal.block_id } else { Id::NIL }
    }

    /// Rule 4.
    fn lock_block(&mut self, block: SharedBlock) {
        let block_id = block.id;
        let justification = self.store.collect_support(self.build_subject(VoteKind::Prevote, block_id));
        if self.step == Step::Prevote {
            self.lock = Some(Lock { round: self.round, block_id });
            if self.has_power() {
                self.storage.append_lock(&mut self.host, &justification, &block.encoded);
            }
            self.cast_precommit(block_id);
        }
        self.valid_block = Some(ValidBlock { block, justification });
    }

    fn start_round(&mut self, round: u32) {
        self.round = round;
        self.step = Step::Propose;
        self.has_run_prevote_timer_rule = false;
        self.has_run_precommit_timer_rule = false;
        self.cancel_timer(Timer::Prevote);
        self.cancel_timer(Timer::Precommit);
        self.start_timer(Timer::Propose);
        self.start_timer(Timer::Resend);
        if self.ledger.validators.select_proposer(self.genesis.proposer_seed, self.get_height(), round) == self.index {
            self.propose_block();
        }
    }

    fn propose_block(&mut self) {
        let header = Header { kind: PROPOSAL, height: self.get_height(), round: self.round };
        let key = self.get_own_key();
        let message = match &self.valid_block {
            Some(valid) => encode_proposal(header, self.index, key, Some(&valid.justification), &valid.block.encoded),
            None => encode_proposal(header, self.index, key, None, &self.build_block()),
        };
        self.publish_message(header, message);
    }

    fn build_block(&mut self) -> Vec<u8> {
        let parent = &self.ledger.tip;
        let timestamp = parent.clamp_timestamp(self.host.read_wall_clock());
        let proposer = self.genesis.get_address(self.index);
        encode_block(parent, timestamp, proposer, &self.last_certificate, self.mempool.select_transactions())
    }

    fn cast_prevote(&mut self, block_id: Id) {
        self.step = Step::Prevote;
        self.cancel_timer(Timer::Propose);
        self.publish_vote(VoteKind::Prevote, block_id);
    }

    fn cast_precommit(&mut self, block_id: Id) {
        self.step = Step::Precommit;
        self.cancel_timer(Timer::Prevote);
        self.publish_vote(VoteKind::Precommit, block_id);
    }

    fn publish_vote(&mut self, kind: VoteKind, block_id: Id) {
        let vote = Vote::sign(self.build_subject(kind, block_id), self.index, self.get_own_key());
        let header = Header { kind: kind as u8, height: self.get_height(), round: self.round };
        self.publish_message(header, vote.encode().to_vec());
    }

    fn publish_message(&mut self, header: Header, message: Vec<u8>) {
        if !self.has_power() {
            return;
        }
        self.storage.append_message(&mut self.host, &message);
        self.storage.sync_log(&mut self.host);
        self.host.send_message(Destination::AllPeers, &message);
        self.store_message(&message);
        self.published.push((header, message));
    }

    fn resend_messages(&mut self) {
        for (header, message) in &self.published {
            if header.round == self.round || (header.round + 1 == self.round && header.kind != PROPOSAL) {
                self.host.send_message(Destination::AllPeers, message);
            }
        }
        self.start_timer(Timer::Resend);
    }

    /// `block` is the decoded form of `encoded_block`, and `certificate` names its id.
    pub(crate) fn finalize_block(&mut self, encoded_block: &[u8], block: &Block, certificate: Support) {
        self.storage.append_commit(&mut self.host, encoded_block, &certificate);
        let finalization = self.ledger.execute_block(&self.genesis, block, certificate.subject.block_id);
        self.host.report_finalization(&finalization);
        self.mempool.remove_transactions(&block.transactions);
        self.storage.truncate_log(&mut self.host);
        self.storage.write_snapshot_if_due(&mut self.host, &self.ledger);

        self.round = 0;
        self.step = Step::Pause;
        self.last_certificate = certificate;
        self.lock = None;
        self.valid_block = None;
        self.store.clear();
        self.published.clear();
        for timer in Timer::ALL {
            self.cancel_timer(timer);
        }
        self.start_timer(Timer::Pause);
        self.drain_buffer();
    }

    fn build_subject(&self, kind: VoteKind, block_id: Id) -> Subject {
        Subject { kind, height: self.get_height(), round: self.round, block_id }
    }

    fn has_power(&self) -> bool {
        self.ledger.validators.get_power(self.index) > 0
    }

    fn get_own_key(&self) -> u64 {
        self.genesis.nodes[usize::from(self.index)].key
    }
}
