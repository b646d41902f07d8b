//! The account table.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hasher};

use crate::codec::{Address, Reader, Writer};
use crate::hash::mix;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub balance: u64,
    pub nonce: u64,
}

pub fn read_account(reader: &mut Reader) -> Option<(Address, Account)> {
    Some((reader.read_address()?, Account { balance: reader.read_u64()?, nonce: reader.read_u64()? }))
}

/// `RandomState` has no source of randomness on `wasm32-unknown-unknown`, so the host supplies a seed.
#[derive(Clone, Copy)]
struct SeededHasher(u64);

impl BuildHasher for SeededHasher {
    type Hasher = Self;

    fn build_hasher(&self) -> Self {
        *self
    }
}

impl Hasher for SeededHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
    }

    fn finish(&self) -> u64 {
        mix(self.0)
    }
}

pub struct Accounts {
    by_address: HashMap<Address, Account, SeededHasher>,
    /// The keys of `by_address`, kept sorted because every state root needs them in order.
    sorted_addresses: Vec<Address>,
}

impl Accounts {
    pub fn new(entries: &[(Address, Account)], hasher_seed: u64) -> Self {
        let mut by_address = HashMap::with_hasher(SeededHasher(hasher_seed));
        by_address.extend(entries.iter().copied());
        let mut sorted_addresses: Vec<Address> = entries.iter().map(|(address, _)| *address).collect();
        sorted_addresses.sort_unstable();
        sorted_addresses.dedup();
        Self { by_address, sorted_addresses }
    }

    pub fn get(&self, address: &Address) -> Option<Account> {
        self.by_address.get(address).copied()
    }

    /// Returns 0 for an address without an account.
    pub fn get_balance(&self, address: &Address) -> u64 {
        self.get(address).map_or(0, |account| account.balance)
    }

    pub fn get_or_create(&mut self, address: &Address) -> &mut Account {
        self.by_address.entry(*address).or_insert_with(|| {
            let index = self.sorted_addresses.partition_point(|other| other < address);
            self.sorted_addresses.insert(index, *address);
            Account::default()
        })
    }

    /// Creates the account if necessary. The balance stops at `u64::MAX`.
    pub fn credit(&mut self, address: &Address, amount: u64) {
        let account = self.get_or_create(address);
        account.balance = account.balance.saturating_add(amount);
    }

    pub fn remove(&mut self, address: &Address) {
        self.by_address.remove(address);
        if let Ok(index) = self.sorted_addresses.binary_search(address) {
            self.sorted_addresses.remove(index);
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_count(self.sorted_addresses.len());
        for address in &self.sorted_addresses {
            let account = &self.by_address[address];
            output.put_address(address);
            output.put_u64(account.balance);
            output.put_u64(account.nonce);
        }
    }
}
