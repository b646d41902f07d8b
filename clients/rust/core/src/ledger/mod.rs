//! Section 6: the ledger state and block execution.

mod rewards;
mod sections;
mod transactions;

use std::rc::Rc;

use crate::accounts::{Account, Accounts};
use crate::block::{Block, ChainTip};
use crate::codec::{Address, Id};
use crate::genesis::Genesis;
use crate::host::Finalization;
use crate::transaction::{BOND, UNBOND};
use crate::validators::ValidatorSet;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum StakeChangeKind {
    Bond = BOND,
    Unbond = UNBOND,
}

struct StakeChange {
    due_height: u64,
    node: u8,
    kind: StakeChangeKind,
    amount: u64,
}

pub struct Ledger {
    pub tip: ChainTip,
    pub accounts: Accounts,
    /// The set of the height after `tip`.
    pub validators: Rc<ValidatorSet>,
    /// The set of the height of `tip`.
    pub previous_validators: Rc<ValidatorSet>,
    stakes: Vec<u64>,
    queue: Vec<StakeChange>,
    buffers: Buffers,
}

/// Allocations that are reused between blocks.
#[derive(Default)]
struct Buffers {
    /// The earlier value of each account that the current transaction's steps changed.
    undo_log: Vec<(Address, Option<Account>)>,
    results: Vec<u8>,
    section: Vec<u8>,
    value: Vec<u8>,
    detail: Vec<u8>,
}

impl Ledger {
    pub fn new(genesis: &Genesis, hasher_seed: u64) -> Self {
        let stakes: Vec<u64> = genesis.nodes.iter().map(|node| node.stake).collect();
        let validators = ValidatorSet::choose(genesis, &stakes).expect("the total genesis stake is above 0");
        Self {
            tip: ChainTip { height: 0, id: genesis.id, timestamp: genesis.timestamp },
            accounts: Accounts::new(&genesis.accounts, hasher_seed),
            validators: Rc::new(validators),
            previous_validators: Rc::default(),
            stakes,
            queue: Vec::new(),
            buffers: Buffers::default(),
        }
    }

    /// Executes the block after `tip`.
    pub fn execute_block(&mut self, genesis: &Genesis, block: &Block, block_id: Id) -> Finalization<'_> {
        let pool = self.execute_transactions(genesis, block);
        self.distribute_rewards(genesis, block, pool);
        let stakes_changed = self.apply_stake_changes(genesis, block.height);
        self.choose_next_validators(genesis, stakes_changed);
        self.tip = ChainTip { height: block.height, id: block_id, timestamp: block.timestamp };
        self.build_finalization()
    }

    /// Section 6.3. Returns whether any entry was due.
    fn apply_stake_changes(&mut self, genesis: &Genesis, height: u64) -> bool {
        let mut stakes_changed = false;
        for change in self.queue.extract_if(.., |change| change.due_height == height) {
            let stake = &mut self.stakes[usize::from(change.node)];
            match change.kind {
                StakeChangeKind::Bond => *stake = stake.saturating_add(change.amount),
                StakeChangeKind::Unbond => {
                    *stake = stake.saturating_sub(change.amount);
                    self.accounts.credit(genesis.get_address(change.node), change.amount);
                }
            }
            stakes_changed = true;
        }
        stakes_changed
    }

    /// Section 6.4. Unchanged stakes give an unchanged ranking, so most heights skip the sort.
    fn choose_next_validators(&mut self, genesis: &Genesis, stakes_changed: bool) {
        self.previous_validators = Rc::clone(&self.validators);
        if stakes_changed && let Some(validators) = ValidatorSet::choose(genesis, &self.stakes) {
            self.validators = Rc::new(validators);
        }
    }
}
