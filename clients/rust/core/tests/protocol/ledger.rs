//! Edge cases of block execution.

use nerova_core::accounts::Account;
use nerova_core::block::{Block, Certificate};
use nerova_core::codec::{Address, Id};
use nerova_core::genesis::Genesis;
use nerova_core::ledger::Ledger;
use nerova_core::vote::{Subject, Vote, VoteKind};

use crate::fixtures::Step::{self, Bond, Close, Transfer, Unbond};
use crate::fixtures::{GENESIS_TIMESTAMP, encode_genesis, encode_transaction};

const MAX: u64 = u64::MAX;

struct Chain {
    genesis: Genesis,
    ledger: Ledger,
}

impl Chain {
    fn new(block_reward: u64, max_validators: u64, nodes: &[(&str, u64)], accounts: &[(&str, u64)]) -> Self {
        let genesis = Genesis::decode(&encode_genesis(block_reward, max_validators, nodes, accounts)).unwrap();
        Self { ledger: Ledger::new(&genesis, 1), genesis }
    }

    /// Executes a block of node 0 whose parent certificate has `signers`, and returns the result codes.
    fn execute_block(&mut self, signers: &[u8], transactions: &[Vec<u8>]) -> Vec<u8> {
        let tip = self.ledger.tip;
        let subject = Subject { kind: VoteKind::Precommit, height: tip.height, round: 0, block_id: tip.id };
        let sign_vote = |&signer| Vote::sign(subject, signer, self.genesis.get_key(signer).unwrap()).encode();
        let votes: Vec<_> = signers.iter().map(sign_vote).collect();
        let block = Block {
            height: tip.height + 1,
            parent_id: tip.id,
            timestamp: tip.timestamp + 1,
            proposer: *self.genesis.get_address(0),
            parent_certificate: Certificate { round: 0, votes: &votes },
            transactions: transactions.iter().map(Vec::as_slice).collect(),
        };
        let finalization = self.ledger.execute_block(&self.genesis, &block, Id([block.height, 1]));
        // The codes follow five digests and a one-byte count.
        finalization.detail[81..].to_vec()
    }

    fn get_account(&self, address: &str) -> Option<Account> {
        self.ledger.accounts.get(&Address::new(address.as_bytes()).unwrap())
    }

    fn get_balance(&self, address: &str) -> Option<u64> {
        self.get_account(address).map(|account| account.balance)
    }
}

fn encode_steps(sender: &str, nonce: u64, steps: &[Step]) -> Vec<u8> {
    encode_transaction(sender, nonce, 0, MAX, steps)
}

#[test]
fn failed_checks_do_not_spend_the_nonce() {
    let mut chain = Chain::new(0, 1, &[("n", 1)], &[("a", 10)]);
    let steps = [Transfer("b", 0)];
    let transactions = [
        vec![0xFF],
        encode_transaction("unknown", 1, 11, 0, &steps),
        encode_transaction("a", 1, 11, GENESIS_TIMESTAMP, &steps),
        encode_transaction("a", 1, 11, MAX, &steps),
        encode_transaction("a", 0, 11, MAX, &steps),
        encode_transaction("a", 0, 10, GENESIS_TIMESTAMP + 1, &steps),
    ];
    assert_eq!(chain.execute_block(&[], &transactions), [1, 2, 3, 4, 5, 0]);
    assert_eq!(chain.get_account("a"), Some(Account { balance: 0, nonce: 1 }));
    assert_eq!([chain.get_balance("b"), chain.get_balance("n")], [Some(0), Some(10)]);
}

#[test]
fn failed_step_reverts_everything_except_fee_and_nonce() {
    let mut chain = Chain::new(0, 1, &[("n", 1)], &[("a", 10)]);
    let steps = [Transfer("b", 2), Bond("n", 3), Close("c"), Unbond(0)];
    assert_eq!(chain.execute_block(&[], &[encode_transaction("a", 0, 1, MAX, &steps)]), [6]);
    chain.execute_block(&[], &[]);
    assert_eq!(chain.get_account("a"), Some(Account { balance: 9, nonce: 1 }));
    assert_eq!([chain.get_account("b"), chain.get_account("c")], [None, None]);
    assert_eq!(chain.ledger.validators.powers, [1]);
}

#[test]
fn step_checks_hold_at_the_maximum() {
    let mut chain = Chain::new(0, 1, &[("n", 1)], &[("a", MAX), ("n", 1)]);
    let transactions = [
        encode_steps("a", 0, &[Transfer("a", MAX)]),
        encode_steps("a", 1, &[Transfer("n", MAX)]),
        encode_steps("a", 2, &[Close("n")]),
        encode_steps("a", 3, &[Close("a")]),
        encode_steps("a", 4, &[Bond("n", MAX - 1), Bond("n", 1)]),
        encode_steps("a", 5, &[Bond("a", 0)]),
        encode_steps("n", 0, &[Unbond(1), Unbond(MAX)]),
        encode_steps("n", 1, &[Transfer("a", 2)]),
    ];
    assert_eq!(chain.execute_block(&[], &transactions), [0, 8, 8, 12, 8, 9, 10, 7]);
}

#[test]
fn closed_account_restarts_from_nonce_zero() {
    let mut chain = Chain::new(0, 1, &[("n", 1)], &[("a", 5)]);
    let close = encode_steps("a", 0, &[Close("b")]);
    let transactions = [close.clone(), close.clone(), encode_steps("b", 0, &[Transfer("a", 1)]), close];
    assert_eq!(chain.execute_block(&[], &transactions), [0, 2, 0, 0]);
    assert_eq!([chain.get_balance("a"), chain.get_balance("b"), chain.get_balance("n")], [None, Some(5), None]);
}

#[test]
fn queue_holds_64_entries_until_after_the_transactions_of_their_due_height() {
    let mut chain = Chain::new(0, 1, &[("n", 1)], &[("a", 100)]);
    let encode_bonds = |nonce| encode_steps("a", nonce, &[Bond("n", 1); 8]);
    assert_eq!(chain.execute_block(&[], &(0..9).map(encode_bonds).collect::<Vec<_>>()), [0, 0, 0, 0, 0, 0, 0, 0, 11]);
    assert_eq!(chain.ledger.validators.powers, [1]);
    assert_eq!(chain.execute_block(&[], &[encode_bonds(9)]), [11]);
    assert_eq!(chain.ledger.validators.powers, [65]);
    assert_eq!(chain.execute_block(&[], &[encode_bonds(10)]), [0]);
}

#[test]
fn validator_set_survives_the_loss_of_all_stake() {
    let mut chain = Chain::new(0, 1, &[("n", 5)], &[("n", MAX - 1)]);
    chain.execute_block(&[], &[encode_steps("n", 0, &[Unbond(5)])]);
    chain.execute_block(&[], &[]);
    assert_eq!(chain.ledger.validators.powers, [5]);
    assert_eq!(chain.get_balance("n"), Some(MAX));
}

#[test]
fn ranking_breaks_ties_by_address_content() {
    let chain = Chain::new(0, 4, &[("b", 5), ("aa", 5), ("a\0", 5), ("a", 5), ("z", 6)], &[]);
    assert_eq!(chain.ledger.validators.ranking, [4, 3, 2, 1]);
}

#[test]
fn thresholds_match_unbounded_arithmetic() {
    for total in [1, 2, 3, 4, 6, MAX - 2, MAX - 1, MAX] {
        let validators = Chain::new(0, 1, &[("n", total)], &[]).ledger.validators;
        for power in [0, total / 3, total / 3 + 1, total / 3 * 2, total / 3 * 2 + 1, total - total / 3, total] {
            assert_eq!(validators.is_quorum(power), 3 * u128::from(power) > 2 * u128::from(total));
            assert_eq!(validators.is_third(power), 3 * u128::from(power) > u128::from(total));
        }
    }
}

#[test]
fn rewards_go_to_distinct_signers_with_accounts() {
    for scale in [1, 1 << 59] {
        let nodes = [("p", scale), ("y", 3 * scale), ("x", 3 * scale), ("z", scale), ("absent", 9 * scale)];
        let mut chain = Chain::new(100, 5, &nodes, &[("x", 0), ("y", 0), ("z", 0)]);
        chain.execute_block(&[1, 2], &[]);
        assert_eq!([chain.get_balance("p"), chain.get_balance("x")], [Some(100), Some(0)]);
        chain.execute_block(&[3, 1, 1, 2, 4], &[]);
        let balances = ["p", "x", "y", "z", "absent"].map(|address| chain.get_balance(address));
        assert_eq!(balances, [Some(125), Some(33), Some(32), Some(10), None]);
    }
}

#[test]
fn pool_and_rewards_saturate() {
    let mut chain = Chain::new(MAX, 1, &[("n", 1)], &[("n", 1), ("a", 9)]);
    chain.execute_block(&[], &[encode_transaction("a", 0, 9, MAX, &[Transfer("a", 0)])]);
    assert_eq!(chain.get_balance("n"), Some(MAX));
}
