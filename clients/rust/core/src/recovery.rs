//! Section 9: steps 2 to 4 of starting.

use crate::block::{Certificate, ChainTip, compute_block_id};
use crate::codec::Reader;
use crate::genesis::Genesis;
use crate::host::Host;
use crate::ledger::Ledger;
use crate::message::{Header, MAX_ROUND, PRECOMMIT, PREVOTE, PROPOSAL};
use crate::message_store::SharedBlock;
use crate::node::{Lock, Node, Step, ValidBlock};
use crate::storage::{FILE_COUNT, LogRecord, SNAPSHOT_FILES, Storage, decode_commit, read_frames};
use crate::timers::Timer;
use crate::vote::{Subject, Support, VoteKind, VoteList};

/// Step 2. Returns the ledger after the last commit, and that commit's certificate.
pub(crate) fn restore_ledger(
    host: &mut impl Host,
    genesis: &Genesis,
    storage: &mut Storage,
    files: &[Vec<u8>; FILE_COUNT],
) -> (Ledger, Support) {
    let hasher_seed = host.draw_random();
    let mut ledger = match load_highest_snapshot(genesis, storage, files, hasher_seed) {
        Some((file, ledger)) => {
            storage.newest_snapshot = Some((file, ledger.tip.height));
            ledger
        }
        None => Ledger::new(genesis, hasher_seed),
    };
    while let Some((commit, block)) = storage.get_commit(ledger.tip.height + 1).and_then(decode_commit) {
        host.report_finalization(&ledger.execute_block(genesis, &block, compute_block_id(commit.block)));
    }
    storage.write_snapshot_if_due(host, &ledger);

    let certificate = match storage.get_commit(ledger.tip.height).and_then(decode_commit) {
        Some((commit, _)) => commit.certificate,
        None => Certificate { round: 0, votes: &[] },
    };
    let support = certificate.collect_support(ledger.tip.height, ledger.tip.id, genesis, &ledger.previous_validators);
    (ledger, support)
}

fn load_highest_snapshot(
    genesis: &Genesis,
    storage: &Storage,
    files: &[Vec<u8>; FILE_COUNT],
    hasher_seed: u64,
) -> Option<(usize, Ledger)> {
    let find_tip = |height| {
        let (commit, block) = decode_commit(storage.get_commit(height)?)?;
        Some(ChainTip { height, id: compute_block_id(commit.block), timestamp: block.timestamp })
    };
    let snapshots = SNAPSHOT_FILES.into_iter().filter_map(|file| {
        let payload = read_frames(&files[file]).next()?;
        Some((file, Ledger::decode_snapshot(payload, genesis, hasher_seed, find_tip)?))
    });
    snapshots.max_by_key(|(_, ledger)| ledger.tip.height)
}

impl<H: Host> Node<H> {
    /// Step 3, and the round and step of step 4.
    pub(crate) fn replay_log(&mut self, log: &[u8]) {
        for record in read_frames(log).filter_map(LogRecord::decode) {
            match record {
                LogRecord::Message(message) => self.restore_message(message),
                LogRecord::Lock { height, round, justification, block } => {
                    if height == self.get_height() {
                        self.restore_lock(round, justification, block);
                    }
                }
            }
        }
    }

    fn restore_message(&mut self, message: &[u8]) {
        let Some(header) = Header::read(&mut Reader { remaining: message }) else {
            return;
        };
        if header.height != self.get_height() || header.round > MAX_ROUND {
            return;
        }
        self.step = match header.kind {
            PROPOSAL => Step::Propose,
            PREVOTE => Step::Prevote,
            PRECOMMIT => Step::Precommit,
            _ => return,
        };
        self.round = header.round;
        self.store_message(message);
        self.published.push((header, message.to_vec()));
    }

    fn restore_lock(&mut self, round: u32, justification: VoteList, block: &[u8]) {
        let block_id = compute_block_id(block);
        let subject = Subject { kind: VoteKind::Prevote, height: self.get_height(), round, block_id };
        self.lock = Some(Lock { round, block_id });
        self.valid_block = Some(ValidBlock {
            block: SharedBlock { id: block_id, encoded: block.into() },
            justification: Support::collect(subject, justification, &self.genesis, &self.ledger.validators),
        });
    }

    /// The timers and rules of step 4.
    pub(crate) fn resume_consensus(&mut self) {
        if self.step == Step::Pause {
            self.start_timer(Timer::Pause);
            return;
        }
        if self.step == Step::Propose {
            self.start_timer(Timer::Propose);
        }
        self.start_timer(Timer::Resend);
        self.apply_rules();
    }
}
