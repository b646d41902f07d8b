//! Section 6.2: rewards.

use super::Ledger;
use crate::accounts::Accounts;
use crate::block::Block;
use crate::codec::Address;
use crate::genesis::Genesis;
use crate::vote::SignerSet;

impl Ledger {
    pub(super) fn distribute_rewards(&mut self, genesis: &Genesis, block: &Block, pool: u64) {
        let eligible = self.find_eligible_nodes(genesis, block);
        let validators = &self.previous_validators;
        // The ranking is by highest power, then lowest address.
        let Some(&remainder_recipient) = validators.ranking.iter().find(|&&node| eligible.contains(node)) else {
            credit_reward(&mut self.accounts, &block.proposer, pool);
            return;
        };
        let proposer_reward = pool / 4;
        credit_reward(&mut self.accounts, &block.proposer, proposer_reward);
        let rest = pool - proposer_reward;
        let mut remainder = rest;
        for node in eligible.iter() {
            let share = compute_share(rest, validators.get_power(node), eligible.power);
            credit_reward(&mut self.accounts, genesis.get_address(node), share);
            remainder -= share;
        }
        credit_reward(&mut self.accounts, genesis.get_address(remainder_recipient), remainder);
    }

    /// At height 1 `previous_validators` is empty, so no node is eligible.
    fn find_eligible_nodes(&self, genesis: &Genesis, block: &Block) -> SignerSet {
        let validators = &self.previous_validators;
        let support = block.parent_certificate.collect_support(block.height - 1, block.parent_id, genesis, validators);
        let mut eligible = SignerSet::default();
        for node in support.signers.iter() {
            if self.accounts.get(genesis.get_address(node)).is_some() {
                eligible.insert(node, validators.get_power(node));
            }
        }
        eligible
    }
}

/// Returns `floor(rest * power / eligible_power)`.
fn compute_share(rest: u64, power: u64, eligible_power: u64) -> u64 {
    // WebAssembly has no 128-bit multiplication or division.
    if (rest | power) >> 32 == 0 {
        return rest * power / eligible_power;
    }
    (u128::from(rest) * u128::from(power) / u128::from(eligible_power)) as u64
}

fn credit_reward(accounts: &mut Accounts, address: &Address, reward: u64) {
    if reward > 0 {
        accounts.credit(address, reward);
    }
}
