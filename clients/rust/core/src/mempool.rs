//! Section 7: the mempool.

use crate::block::MAX_BLOCK_TRANSACTIONS;
use crate::hash::hash64;
use crate::ledger::Ledger;
use crate::transaction::{MAX_TRANSACTION_LENGTH, Transaction};

const CAPACITY: usize = 256;

struct Entry {
    /// A hash of `encoded`, which avoids most byte comparisons.
    fingerprint: u64,
    encoded: Box<[u8]>,
}

#[derive(Default)]
pub struct Mempool {
    entries: Vec<Entry>,
}

impl Mempool {
    /// Returns whether the transaction was admitted.
    pub fn admit_transaction(&mut self, encoded: &[u8], ledger: &Ledger) -> bool {
        if encoded.len() > MAX_TRANSACTION_LENGTH || self.entries.len() >= CAPACITY {
            return false;
        }
        let Some(transaction) = Transaction::decode(encoded) else {
            return false;
        };
        let fingerprint = hash64(0, encoded);
        let is_admitted = self.find_entry(fingerprint, encoded).is_none()
            && transaction.expiry >= ledger.tip.timestamp
            && ledger.accounts.get(&transaction.sender).is_none_or(|account| transaction.nonce >= account.nonce);
        if is_admitted {
            self.entries.push(Entry { fingerprint, encoded: encoded.into() });
        }
        is_admitted
    }

    pub fn remove_transactions(&mut self, transactions: &[&[u8]]) {
        for encoded in transactions {
            if let Some(index) = self.find_entry(hash64(0, encoded), encoded) {
                self.entries.remove(index);
            }
        }
    }

    /// Returns the transactions for a new block.
    pub fn select_transactions(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.entries.iter().take(MAX_BLOCK_TRANSACTIONS).map(|entry| &*entry.encoded)
    }

    fn find_entry(&self, fingerprint: u64, encoded: &[u8]) -> Option<usize> {
        self.entries.iter().position(|entry| entry.fingerprint == fingerprint && *entry.encoded == *encoded)
    }
}
