//! The state of a node (section 8.1), its inputs, and its state reports (section 10).

use std::fmt;

use crate::codec::{Id, Writer};
use crate::genesis::Genesis;
use crate::host::{Destination, Host, StateReport};
use crate::ledger::Ledger;
use crate::mempool::Mempool;
use crate::message::{Header, Message, TRANSACTION};
use crate::message_store::{MessageStore, SharedBlock};
use crate::receive::BufferedMessage;
use crate::recovery::restore_ledger;
use crate::storage::{FILE_COUNT, LOG_FILE, Storage};
use crate::timers::Timer;
use crate::vote::Support;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Pause,
    Propose,
    Prevote,
    Precommit,
}

#[derive(Clone, Copy)]
pub(crate) struct Lock {
    pub round: u32,
    pub block_id: Id,
}

pub(crate) struct ValidBlock {
    pub block: SharedBlock,
    /// The round of its subject is `valid_round`.
    pub justification: Support,
}

#[derive(Debug, PartialEq, Eq)]
pub enum StartError {
    InvalidGenesis,
    IndexOutOfRange { index: usize, node_count: usize },
}

impl fmt::Display for StartError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::InvalidGenesis => formatter.write_str("genesis is malformed or its total stake is out of range"),
            Self::IndexOutOfRange { index, node_count } => {
                write!(formatter, "index {index} is out of range for a genesis with {node_count} nodes")
            }
        }
    }
}

impl std::error::Error for StartError {}

pub struct Node<H> {
    pub host: H,
    pub(crate) index: u8,
    pub(crate) genesis: Genesis,
    pub(crate) ledger: Ledger,
    pub(crate) mempool: Mempool,
    pub(crate) storage: Storage,
    pub(crate) round: u32,
    pub(crate) step: Step,
    pub(crate) lock: Option<Lock>,
    pub(crate) valid_block: Option<ValidBlock>,
    pub(crate) last_certificate: Support,
    pub(crate) store: MessageStore,
    pub(crate) next_height_buffer: Vec<BufferedMessage>,
    /// The messages that this node published at this height, in order.
    pub(crate) published: Vec<(Header, Vec<u8>)>,
    pub(crate) has_run_prevote_timer_rule: bool,
    pub(crate) has_run_precommit_timer_rule: bool,
    pub(crate) running_timers: [bool; Timer::ALL.len()],
    pub(crate) ahead_peer: u16,
    reported_state: Option<StateReport>,
}

impl<H: Host> Node<H> {
    /// Starts node `index` from the contents of its four files (section 9).
    pub fn start(mut host: H, index: usize, genesis: &[u8], files: &[Vec<u8>; FILE_COUNT]) -> Result<Self, StartError> {
        let genesis = Genesis::decode(genesis).ok_or(StartError::InvalidGenesis)?;
        let node_count = genesis.nodes.len();
        if index >= node_count {
            return Err(StartError::IndexOutOfRange { index, node_count });
        }
        let mut storage = Storage::open(&mut host, files);
        let (ledger, last_certificate) = restore_ledger(&mut host, &genesis, &mut storage, files);
        let mut node = Self {
            host,
            index: index as u8,
            genesis,
            ledger,
            mempool: Mempool::default(),
            storage,
            round: 0,
            step: Step::Pause,
            lock: None,
            valid_block: None,
            last_certificate,
            store: MessageStore::default(),
            next_height_buffer: Vec::new(),
            published: Vec::new(),
            has_run_prevote_timer_rule: false,
            has_run_precommit_timer_rule: false,
            running_timers: Default::default(),
            ahead_peer: 0,
            reported_state: None,
        };
        node.replay_log(&files[LOG_FILE]);
        node.resume_consensus();
        node.report_state();
        Ok(node)
    }

    #[inline]
    pub fn handle_message(&mut self, peer: u16, encoded: &[u8]) {
        match Message::decode(encoded) {
            Some(Message::Vote(vote)) => self.receive_vote(peer, vote),
            Some(Message::Proposal(proposal)) => self.receive_proposal(peer, &proposal),
            Some(Message::Transaction(transaction)) => {
                self.mempool.admit_transaction(transaction, &self.ledger);
            }
            Some(Message::Status { height }) => self.receive_status(peer, height),
            Some(Message::Blocks(commits)) => self.receive_blocks(peer, &commits),
            None => return,
        }
        self.apply_rules();
        self.report_state();
    }

    pub fn handle_timer(&mut self, timer_id: u16) {
        if let Some(&timer) = Timer::ALL.get(usize::from(timer_id))
            && self.clear_timer(timer)
        {
            self.handle_expiry(timer);
            self.apply_rules();
            self.report_state();
        }
    }

    pub fn submit_transaction(&mut self, transaction: &[u8]) {
        if self.mempool.admit_transaction(transaction, &self.ledger) {
            let header = Header { kind: TRANSACTION, height: self.get_height(), round: 0 };
            let mut message = header.begin_message(transaction.len() + 2);
            message.put_bytes(transaction);
            self.host.send_message(Destination::AllPeers, &message);
        }
    }

    pub(crate) fn get_height(&self) -> u64 {
        self.ledger.tip.height + 1
    }

    pub(crate) fn get_valid_round(&self) -> Option<u32> {
        self.valid_block.as_ref().map(|valid| valid.justification.subject.round)
    }

    #[inline(always)]
    fn report_state(&mut self) {
        let get_relation = |round: Option<u32>| match round {
            None => 0,
            Some(round) if round == self.round => 1,
            Some(_) => 2,
        };
        let code = self.step as u32
            + 4 * get_relation(self.lock.map(|lock| lock.round))
            + 12 * get_relation(self.get_valid_round());
        let state = StateReport { height: self.get_height(), round: self.round, code };
        if self.reported_state != Some(state) {
            self.reported_state = Some(state);
            self.host.report_state(state);
        }
    }
}
