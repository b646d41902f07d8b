//! Section 3: the genesis.

use crate::accounts::{Account, read_account};
use crate::codec::{Address, Id, decode_exact};
use crate::hash::{hash, hash64};

pub const MAX_NODES: usize = 64;

pub struct Genesis {
    pub id: Id,
    pub proposer_seed: u64,
    pub timestamp: u64,
    pub block_reward: u64,
    pub max_validators: usize,
    pub nodes: Vec<GenesisNode>,
    pub accounts: Vec<(Address, Account)>,
}

pub struct GenesisNode {
    pub address: Address,
    pub key: u64,
    pub stake: u64,
}

impl Genesis {
    /// Returns `None` if `encoded` is malformed or its total stake is not from 1 to `u64::MAX`.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        let genesis = decode_exact(encoded, |reader| {
            let chain_id = reader.read_u64()?;
            Some(Self {
                id: hash(0, encoded),
                proposer_seed: reader.read_u64()?,
                timestamp: reader.read_u64()?,
                block_reward: reader.read_varint()?,
                max_validators: reader.read_count(1..=MAX_NODES)?,
                nodes: reader.read_list(1..=MAX_NODES, |reader| {
                    let content = reader.read_bytes(32)?;
                    Some(GenesisNode {
                        address: Address::new(content)?,
                        key: hash64(chain_id, content),
                        stake: reader.read_u64()?,
                    })
                })?,
                accounts: reader.read_list(0..=1024, read_account)?,
            })
        })?;
        let total_stake = genesis.nodes.iter().try_fold(0u64, |sum, node| sum.checked_add(node.stake))?;
        (total_stake > 0).then_some(genesis)
    }

    pub fn find_node(&self, address: &Address) -> Option<u8> {
        let index = self.nodes.iter().position(|node| node.address == *address)?;
        Some(index as u8)
    }

    pub fn get_address(&self, node: u8) -> &Address {
        &self.nodes[usize::from(node)].address
    }

    /// Returns `None` if `signer` is no node index.
    #[inline]
    pub fn get_key(&self, signer: u8) -> Option<u64> {
        self.nodes.get(usize::from(signer)).map(|node| node.key)
    }
}
