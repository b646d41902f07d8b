//! Turns messages and timers into Malachite's inputs, and retransmits.

use malachite_consensus::{Error, Input, Params, PeerId, State, ValuePayload, process};
use malachite_types::{ExtendedCommitCertificate, Round, ValueResponse, VoteExtensionPolicy, VoteExtensions};

use crate::abi::{ALL_NODES, CANCEL_TIMER, SEND, SET_TIMER, STATE, emit_record};
use crate::context::{Address, Context, Height, ValidatorSet};
use crate::effects::{COMMIT_TIMER, GOSSIP_TIMER, Host, report_decision};
use crate::storage::{self, CHAIN_FILE, FrameFile, WAL_FILE};
use crate::wire::{self, Genesis, Header, MAX_COMMIT_COUNT, VOTE_SIZE};

const GOSSIP_INTERVAL_MS: u64 = 300;
/// Malachite buffers the inputs of this many later heights, and this many of each.
const BUFFERED_HEIGHT_COUNT: usize = 10;
const BUFFERED_INPUT_COUNT: usize = 512;
/// Malachite ignores votes more than 10 rounds ahead.
const MAX_ROUND_SKIP: u32 = 8;

pub struct Node {
    state: State<Context>,
    host: Host,
    last_height: u64,
    reported_state: [u64; 2],
}

impl Node {
    pub fn start(index: u8, genesis: Genesis, files: &[Vec<u8>; 2]) -> Self {
        let (chain_file, commits) = FrameFile::open(CHAIN_FILE, &files[usize::from(CHAIN_FILE)]);
        let (wal_file, frames) = FrameFile::open(WAL_FILE, &files[usize::from(WAL_FILE)]);
        for (height, mut commit) in (1..).zip(commits.iter().copied()) {
            report_decision(height, wire::read_commit(&mut commit, Height(height)).unwrap().value_id);
        }
        let (address, height) = (Address(index), Height(commits.len() as u64 + 1));
        let (context, validators) = (Context::new(genesis.rotation_offset), ValidatorSet::new(&genesis.powers));
        let value_payload = ValuePayload::ProposalAndParts;
        let params = Params { address, threshold_params: Default::default(), value_payload, enabled: true };
        let state = State::new(
            context.clone(),
            height,
            validators.clone(),
            params,
            BUFFERED_HEIGHT_COUNT,
            BUFFERED_INPUT_COUNT,
        );
        let host = Host {
            context,
            address,
            validators,
            chain_file,
            wal_file,
            commits: commits.into_iter().map(Vec::from).collect(),
            pending_inputs: Default::default(),
            timeouts: Default::default(),
            is_recovering: false,
            votes: Vec::new(),
            own_proposal: None,
            justification: Vec::new(),
        };
        let mut node = Self { state, host, last_height: genesis.last_height, reported_state: [0; 2] };
        let entries = frames.into_iter().map(|frame| storage::decode_entry(frame).unwrap());
        node.start_height(entries.filter(|entry| entry.0 == height).map(|entry| entry.1).collect());
        node
    }

    /// The first undecided height.
    fn get_height(&self) -> Height {
        Height(self.host.commits.len() as u64 + 1)
    }

    fn is_finished(&self) -> bool {
        self.get_height().0 > self.last_height
    }

    /// Starts the first undecided height, and replays its `entries` as Malachite's engine does.
    fn start_height(&mut self, entries: Vec<Input<Context>>) {
        if self.is_finished() {
            return;
        }
        if entries.is_empty() {
            self.host.wal_file.clear();
        }
        self.host.votes.clear();
        self.host.own_proposal = None;
        emit_record(SET_TIMER, GOSSIP_TIMER, &[GOSSIP_INTERVAL_MS], &[]);
        let validators = self.host.validators.clone();
        self.run_input(Input::StartHeight(self.get_height(), validators, false, None, VoteExtensionPolicy::Disabled));
        if !entries.is_empty() {
            self.host.is_recovering = true;
            self.state.index_wal_entries(&entries);
            entries.into_iter().for_each(|entry| self.run_input(entry));
            self.state.reset_entries_index();
            self.host.is_recovering = false;
        }
        self.run_pending_inputs();
    }

    /// The engine stops after an error, so an error is a client failure.
    fn run_input(&mut self, input: Input<Context>) {
        let result: Result<(), Error<Context>> = process!(
            input: input,
            state: &mut self.state,
            metrics: &(),
            with: effect => Ok::<_, ()>(self.host.perform_effect(effect))
        );
        result.unwrap_or_else(|error| panic!("{error}"));
    }

    fn run_pending_inputs(&mut self) {
        while let Some(input) = self.host.pending_inputs.pop_front() {
            self.run_input(input);
        }
    }

    fn handle_input(&mut self, input: Input<Context>) {
        self.run_input(input);
        self.run_pending_inputs();
    }

    pub fn report_state(&mut self) {
        let round_state = self.state.driver.round_state();
        let get_age = |round: Option<Round>| round.map_or(0, |round| (round.as_i64() as u64 + 1).min(3));
        let locked = get_age(round_state.locked.as_ref().map(|locked| locked.round));
        let valid = get_age(round_state.valid.as_ref().map(|valid| valid.round));
        let code = round_state.step as u64 | locked << 4 | valid << 6;
        let state = [self.state.height().0, code << 32 | u64::from(self.state.round().as_u32().unwrap_or(0))];
        if state != self.reported_state {
            self.reported_state = state;
            emit_record(STATE, 0, &state, &[]);
        }
    }

    pub fn handle_timer(&mut self, timer: u16) {
        match timer {
            _ if self.is_finished() => {}
            COMMIT_TIMER => self.start_height(Vec::new()),
            GOSSIP_TIMER => self.send_gossip(),
            _ => {
                if let Some(timeout) = self.host.timeouts[usize::from(timer)].take() {
                    self.handle_input(Input::TimeoutElapsed(timeout));
                }
            }
        }
    }

    pub fn handle_message(&mut self, peer: u16, message: &[u8]) {
        let mut body = message;
        let Some(header) = Header::read(&mut body) else { return };
        match header.kind {
            wire::STATUS => self.handle_status(peer, &header),
            _ if self.is_finished() => {}
            wire::BLOCKS => self.handle_blocks(peer, header.height, body),
            wire::PROPOSAL => self.handle_proposal(message),
            wire::VOTES => body.chunks(VOTE_SIZE).for_each(|vote| self.handle_vote(vote)),
            _ => self.handle_vote(message),
        }
    }

    /// Drops a vote in the node's own name, as does `handle_proposal`. Malachite would log it as its own,
    /// and if the adversary signed it, refuse to recover.
    fn handle_vote(&mut self, data: &[u8]) {
        if let Some(vote) = wire::decode_vote(data).filter(|vote| vote.signer != self.host.address) {
            self.handle_input(Input::Vote(vote));
        }
    }

    fn handle_proposal(&mut self, data: &[u8]) {
        let Some((proposal, justification)) = wire::decode_proposal(data) else { return };
        if proposal.signer == self.host.address {
            return;
        }
        if proposal.valid_round.is_defined() && !justification.is_empty() {
            let polka = wire::create_polka(proposal.height, proposal.valid_round, proposal.value, justification);
            self.handle_input(Input::PolkaCertificate(polka));
        }
        self.handle_input(Input::Proposal(proposal));
    }

    fn handle_blocks(&mut self, peer: u16, first_height: Height, mut data: &[u8]) {
        let previous_height = self.get_height();
        for height in (first_height.0..=self.last_height).take(MAX_COMMIT_COUNT).map(Height) {
            let Some(certificate) = wire::read_commit(&mut data, height) else { break };
            // Malachite would enter the certificate's round without logging it, and forget its votes there after
            // a restart. Within the fault budget, no quorum signs an invalid block.
            if !self.host.validators.is_valid_value(certificate.value_id) {
                break;
            }
            if height == self.get_height() && self.state.height() < height {
                emit_record(CANCEL_TIMER, COMMIT_TIMER, &[], &[]);
                self.start_height(Vec::new());
            }
            if height == self.get_height() {
                let extensions = VoteExtensions::new(Vec::new());
                let certificate =
                    ExtendedCommitCertificate::from_commit_certificate_and_extensions(certificate, extensions);
                // An identity multihash of one byte.
                let peer_id = PeerId::from_bytes(&[0, 1, peer as u8]).unwrap();
                self.handle_input(Input::SyncValueResponse(ValueResponse::new(
                    peer_id,
                    Default::default(),
                    certificate,
                )));
            }
        }
        if self.get_height() > previous_height && !self.is_finished() {
            self.send_status(peer);
        }
    }

    /// The round at the first undecided height.
    fn get_round(&self) -> u32 {
        self.state.round().as_u32().filter(|_| self.state.height() == self.get_height()).unwrap_or(0)
    }

    fn encode_header(&self, kind: u8, height: Height, round: u32) -> Vec<u8> {
        Header { kind, height, round: Round::new(round), signer: self.host.address }.encode()
    }

    fn send_status(&self, receiver: u16) {
        emit_record(SEND, receiver, &[], &self.encode_header(wire::STATUS, self.get_height(), self.get_round()));
    }

    /// Repeats the node's messages of its round, and asks for what it is missing.
    fn send_gossip(&mut self) {
        emit_record(SET_TIMER, GOSSIP_TIMER, &[GOSSIP_INTERVAL_MS], &[]);
        let round = self.state.round();
        if let Some((_, proposal)) = self.host.own_proposal.as_ref().filter(|proposal| proposal.0 == round) {
            emit_record(SEND, ALL_NODES, &[], proposal);
        }
        for vote in self.host.votes.iter().filter(|vote| vote.signer == self.host.address && vote.round == round) {
            emit_record(SEND, ALL_NODES, &[], &wire::encode_vote(vote));
        }
        self.send_status(ALL_NODES);
    }

    fn handle_status(&self, peer: u16, status: &Header) {
        let peer_round = status.round.as_u32().unwrap();
        if status.height < self.get_height() {
            let mut reply = self.encode_header(wire::BLOCKS, status.height, 0);
            reply.extend(self.host.commits[status.height.0 as usize - 1..].iter().take(MAX_COMMIT_COUNT).flatten());
            emit_record(SEND, peer, &[], &reply);
        } else if status.height == self.get_height() && peer_round < self.get_round() {
            let round = self.get_round().min(peer_round + MAX_ROUND_SKIP);
            let votes = self.host.votes.iter().filter(|vote| [round - 1, round].map(Round::new).contains(&vote.round));
            let mut reply = self.encode_header(wire::VOTES, status.height, round);
            reply.extend(votes.flat_map(wire::encode_vote));
            emit_record(SEND, peer, &[], &reply);
        }
    }
}
