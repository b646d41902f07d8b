//! Section 6.1: transaction execution.

use super::{Ledger, StakeChange, StakeChangeKind};
use crate::accounts::Account;
use crate::block::Block;
use crate::codec::Address;
use crate::genesis::Genesis;
use crate::transaction::{Failure, Step, Transaction};

pub(super) const MAX_QUEUE_LENGTH: usize = 64;

fn check_condition(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}

impl Ledger {
    /// Records the result codes and returns the reward pool.
    pub(super) fn execute_transactions(&mut self, genesis: &Genesis, block: &Block) -> u64 {
        let mut pool = genesis.block_reward;
        self.buffers.results.clear();
        for encoded in &block.transactions {
            let result = self.execute_transaction(genesis, encoded, block.timestamp, &mut pool);
            self.buffers.results.push(result.err().map_or(0, |failure| failure as u8));
        }
        pool
    }

    fn execute_transaction(
        &mut self,
        genesis: &Genesis,
        encoded: &[u8],
        timestamp: u64,
        pool: &mut u64,
    ) -> Result<(), Failure> {
        let transaction = Transaction::decode(encoded).ok_or(Failure::Malformed)?;
        let account = self.accounts.get(&transaction.sender).ok_or(Failure::UnknownSender)?;
        check_condition(transaction.expiry >= timestamp, Failure::Expired)?;
        check_condition(transaction.nonce == account.nonce && transaction.nonce != u64::MAX, Failure::BadNonce)?;
        check_condition(account.balance >= transaction.fee, Failure::FeeUnpaid)?;

        let account = self.accounts.get_or_create(&transaction.sender);
        account.balance -= transaction.fee;
        account.nonce += 1;
        *pool = pool.saturating_add(transaction.fee);

        self.buffers.undo_log.clear();
        let queue_length = self.queue.len();
        let result =
            transaction.steps.iter().try_for_each(|step| self.execute_step(genesis, &transaction.sender, step));
        if result.is_err() {
            self.undo_steps(queue_length);
        }
        result
    }

    fn execute_step(&mut self, genesis: &Genesis, sender: &Address, step: &Step) -> Result<(), Failure> {
        // Only an earlier CLOSE of this transaction can have deleted the sender's account.
        let balance = self.accounts.get(sender).ok_or(Failure::SenderClosed)?.balance;
        match *step {
            Step::Transfer { recipient, amount } => {
                check_condition(balance >= amount, Failure::InsufficientFunds)?;
                check_condition(recipient == *sender || self.can_credit(&recipient, amount), Failure::Overflow)?;
                self.edit_account(sender).balance -= amount;
                self.edit_account(&recipient).balance += amount;
            }
            Step::Bond { validator, amount } => {
                let node = genesis.find_node(&validator).ok_or(Failure::NotANode)?;
                check_condition(balance >= amount, Failure::InsufficientFunds)?;
                check_condition(
                    self.sum_stakes_and_bonds() + u128::from(amount) <= u64::MAX.into(),
                    Failure::Overflow,
                )?;
                self.enqueue_stake_change(node, StakeChangeKind::Bond, amount)?;
                self.edit_account(sender).balance -= amount;
            }
            Step::Unbond { amount } => {
                let node = genesis.find_node(sender).ok_or(Failure::NotANode)?;
                let total = self.sum_queued_unbonds(node) + u128::from(amount);
                check_condition(total <= self.stakes[usize::from(node)].into(), Failure::InsufficientStake)?;
                self.enqueue_stake_change(node, StakeChangeKind::Unbond, amount)?;
            }
            Step::Close { beneficiary } => {
                check_condition(beneficiary != *sender, Failure::BadBeneficiary)?;
                check_condition(self.can_credit(&beneficiary, balance), Failure::Overflow)?;
                self.edit_account(&beneficiary).balance += balance;
                self.record_undo(sender);
                self.accounts.remove(sender);
            }
        }
        Ok(())
    }

    fn can_credit(&self, address: &Address, amount: u64) -> bool {
        self.accounts.get_balance(address).checked_add(amount).is_some()
    }

    pub(super) fn sum_stakes_and_bonds(&self) -> u128 {
        let bonds = self.queue.iter().filter(|change| change.kind == StakeChangeKind::Bond);
        self.stakes.iter().copied().chain(bonds.map(|change| change.amount)).map(u128::from).sum()
    }

    fn sum_queued_unbonds(&self, node: u8) -> u128 {
        let unbonds = self.queue.iter().filter(|change| change.kind == StakeChangeKind::Unbond && change.node == node);
        unbonds.map(|change| u128::from(change.amount)).sum()
    }

    fn enqueue_stake_change(&mut self, node: u8, kind: StakeChangeKind, amount: u64) -> Result<(), Failure> {
        check_condition(self.queue.len() < MAX_QUEUE_LENGTH, Failure::QueueFull)?;
        let block_height = self.tip.height + 1;
        self.queue.push(StakeChange { due_height: block_height + 1, node, kind, amount });
        Ok(())
    }

    fn record_undo(&mut self, address: &Address) {
        self.buffers.undo_log.push((*address, self.accounts.get(address)));
    }

    /// Returns the account, created if necessary, for a change that `undo_steps` can revert.
    fn edit_account(&mut self, address: &Address) -> &mut Account {
        self.record_undo(address);
        self.accounts.get_or_create(address)
    }

    fn undo_steps(&mut self, queue_length: usize) {
        self.queue.truncate(queue_length);
        for (address, previous) in self.buffers.undo_log.drain(..).rev() {
            match previous {
                Some(account) => *self.accounts.get_or_create(&address) = account,
                None => self.accounts.remove(&address),
            }
        }
    }
}
