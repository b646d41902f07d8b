//! One node with scripted peers.

use nerova_core::block::{ChainTip, compute_block_id, encode_block};
use nerova_core::codec::Id;
use nerova_core::genesis::Genesis;
use nerova_core::ledger::Ledger;
use nerova_core::message::{Header, Message, PROPOSAL, encode_proposal};
use nerova_core::storage::FILE_COUNT;
use nerova_core::vote::VoteKind::{self, Precommit, Prevote};
use nerova_core::vote::{Subject, Support, Vote};
use nerova_core::{Node, StateReport};

use crate::fixtures::{Effect, RecordingHost, encode_genesis};

const PAUSE_TIMER: u16 = 3;
const RESEND_TIMER: u16 = 4;
/// Nodes 1 to 3 have almost all the power, so they propose. Two are no quorum, and two are a third.
const NODES: [(&str, u64); 4] = [("a", 1), ("b", 1 << 60), ("c", 1 << 60), ("d", 1 << 60)];

struct Script {
    genesis: Genesis,
    ledger: Ledger,
    files: [Vec<u8>; FILE_COUNT],
    node: Node<RecordingHost>,
}

fn start_node(files: &[Vec<u8>; FILE_COUNT]) -> Node<RecordingHost> {
    Node::start(RecordingHost::default(), 0, &encode_genesis(0, 4, &NODES, &[]), files).unwrap()
}

impl Script {
    fn new() -> Self {
        let genesis = Genesis::decode(&encode_genesis(0, 4, &NODES, &[])).unwrap();
        let files = Default::default();
        let mut node = start_node(&files);
        node.handle_timer(PAUSE_TIMER);
        Self { ledger: Ledger::new(&genesis, 0), genesis, files, node }
    }

    fn build_block(&self, timestamp_increment: u64) -> Vec<u8> {
        let tip: &ChainTip = &self.ledger.tip;
        let certificate = Support::new(Subject { kind: Precommit, height: 0, round: 0, block_id: tip.id });
        encode_block(
            tip,
            tip.timestamp + timestamp_increment,
            self.genesis.get_address(1),
            &certificate,
            [].into_iter(),
        )
    }

    fn sign_vote(&self, kind: VoteKind, round: u32, block_id: Id, signer: u8) -> Vote {
        Vote::sign(Subject { kind, height: 1, round, block_id }, signer, self.genesis.get_key(signer).unwrap())
    }

    fn deliver_votes(&mut self, kind: VoteKind, round: u32, block_id: Id, signers: &[u8]) {
        for &signer in signers {
            self.node.handle_message(1, &self.sign_vote(kind, round, block_id, signer).encode());
        }
    }

    /// `justification` holds `valid_round` and the signers of its prevotes.
    fn deliver_proposal(&mut self, round: u32, block: &[u8], justification: Option<(u32, &[u8])>) {
        let support = justification.map(|(valid_round, signers)| {
            let sign_vote = |&signer| self.sign_vote(Prevote, valid_round, compute_block_id(block), signer);
            let votes: Vec<_> = signers.iter().map(|signer| sign_vote(signer).encode()).collect();
            Support::collect(sign_vote(&0).subject, &votes, &self.genesis, &self.ledger.validators)
        });
        let signer = self.ledger.validators.select_proposer(self.genesis.proposer_seed, 1, round);
        let header = Header { kind: PROPOSAL, height: 1, round };
        let key = self.genesis.get_key(signer).unwrap();
        self.node.handle_message(1, &encode_proposal(header, signer, key, support.as_ref(), block));
    }

    /// Consumes the effects, and returns the kind, round and block id of each vote that was sent.
    fn take_votes(&mut self) -> Vec<(VoteKind, u32, Id)> {
        let mut votes = Vec::new();
        for effect in self.node.host.effects.drain(..) {
            match effect {
                Effect::File(file, operation) => operation.apply_to(&mut self.files[file]),
                Effect::Send(_, message) => {
                    if let Some(Message::Vote(encoded)) = Message::decode(&message) {
                        let subject = Vote::decode_verified(encoded, &self.genesis).unwrap().subject;
                        votes.push((subject.kind, subject.round, subject.block_id));
                    }
                }
                _ => {}
            }
        }
        votes
    }

    fn has_finalized(&self) -> bool {
        self.node.host.effects.iter().any(|effect| matches!(effect, Effect::Finalize { .. }))
    }
}

#[test]
fn lock_survives_a_restart_and_yields_only_to_a_justified_proposal() {
    let mut script = Script::new();
    let (first, second) = (script.build_block(1), script.build_block(2));
    let (first_id, second_id) = (compute_block_id(&first), compute_block_id(&second));
    script.deliver_proposal(0, &first, None);
    script.deliver_votes(Prevote, 0, first_id, &[1, 2, 3]);
    let published = [(Prevote, 0, first_id), (Precommit, 0, first_id)];
    assert_eq!(script.take_votes(), published);

    script.node = start_node(&script.files);
    assert_eq!(script.node.host.effects.last(), Some(&Effect::State(StateReport { height: 1, round: 0, code: 19 })));
    script.node.handle_timer(RESEND_TIMER);
    assert_eq!(script.take_votes(), published);

    script.deliver_votes(Precommit, 1, Id::NIL, &[1, 2]);
    script.deliver_proposal(1, &second, None);
    assert_eq!(script.take_votes(), [(Prevote, 1, Id::NIL)]);

    script.deliver_votes(Precommit, 2, Id::NIL, &[1, 2]);
    script.deliver_proposal(2, &second, Some((1, &[1, 2])));
    script.deliver_proposal(2, &second, Some((2, &[1, 2, 3])));
    assert_eq!(script.take_votes(), []);
    script.deliver_proposal(2, &second, Some((1, &[1, 2, 3])));
    assert_eq!(script.take_votes(), [(Prevote, 2, second_id)]);
}

#[test]
fn only_the_first_vote_of_a_signer_counts() {
    let mut script = Script::new();
    let block = script.build_block(1);
    script.deliver_proposal(0, &block, None);
    script.deliver_votes(Precommit, 0, Id::NIL, &[3]);
    script.deliver_votes(Precommit, 0, compute_block_id(&block), &[1, 1, 2, 2, 3]);
    assert!(!script.has_finalized());
}

#[test]
fn late_proposal_of_another_round_completes_a_decision_if_its_block_is_valid() {
    for (timestamp_increment, is_valid) in [(0, false), (1, true), (3_600_000, true), (3_600_001, false)] {
        let mut script = Script::new();
        let block = script.build_block(timestamp_increment);
        script.deliver_votes(Precommit, 1023, compute_block_id(&block), &[1, 2, 3]);
        assert!(!script.has_finalized());
        script.deliver_proposal(5, &block, None);
        assert_eq!(script.has_finalized(), is_valid, "timestamp_increment {timestamp_increment}");
    }
}

#[test]
fn fifth_proposal_of_a_round_is_dropped() {
    let mut script = Script::new();
    for timestamp_increment in 1..=5 {
        script.deliver_proposal(0, &script.build_block(timestamp_increment), None);
    }
    script.deliver_votes(Precommit, 0, compute_block_id(&script.build_block(5)), &[1, 2, 3]);
    assert!(!script.has_finalized());
}
