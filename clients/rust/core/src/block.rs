//! Section 5: blocks, certificates and commits.

use crate::codec::{Address, Id, Reader, Writer, decode_exact};
use crate::genesis::Genesis;
use crate::hash::hash;
use crate::transaction::MAX_TRANSACTION_LENGTH;
use crate::validators::ValidatorSet;
use crate::vote::{Subject, Support, VoteKind, VoteList, read_vote_list};

pub const MAX_BLOCK_LENGTH: usize = 40_000;
pub const MAX_BLOCK_TRANSACTIONS: usize = 32;
const MAX_TIMESTAMP_INCREMENT: u64 = 3_600_000;

pub fn compute_block_id(encoded_block: &[u8]) -> Id {
    hash(0, encoded_block)
}

/// The last finalized block, or the genesis.
#[derive(Clone, Copy)]
pub struct ChainTip {
    pub height: u64,
    pub id: Id,
    pub timestamp: u64,
}

impl ChainTip {
    /// Returns the nearest timestamp that is valid for the next block.
    pub fn clamp_timestamp(&self, timestamp: u64) -> u64 {
        timestamp.clamp(self.timestamp.saturating_add(1), self.timestamp.saturating_add(MAX_TIMESTAMP_INCREMENT))
    }
}

pub struct Certificate<'a> {
    pub round: u32,
    pub votes: VoteList<'a>,
}

impl<'a> Certificate<'a> {
    fn read(reader: &mut Reader<'a>) -> Option<Self> {
        Some(Self { round: reader.read_u32()?, votes: read_vote_list(reader)? })
    }

    /// Collects the precommits for `block_id`. `validators` is the set of `height`.
    pub fn collect_support(&self, height: u64, block_id: Id, genesis: &Genesis, validators: &ValidatorSet) -> Support {
        let subject = Subject { kind: VoteKind::Precommit, height, round: self.round, block_id };
        Support::collect(subject, self.votes, genesis, validators)
    }
}

pub struct Commit<'a> {
    pub block: &'a [u8],
    pub certificate: Certificate<'a>,
}

impl<'a> Commit<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        Some(Self { block: reader.read_bytes(MAX_BLOCK_LENGTH)?, certificate: Certificate::read(reader)? })
    }
}

pub struct Block<'a> {
    pub height: u64,
    pub parent_id: Id,
    pub timestamp: u64,
    pub proposer: Address,
    pub parent_certificate: Certificate<'a>,
    pub transactions: Vec<&'a [u8]>,
}

impl<'a> Block<'a> {
    pub fn decode(encoded: &'a [u8]) -> Option<Self> {
        decode_exact(encoded, |reader| {
            Some(Self {
                height: reader.read_u64()?,
                parent_id: reader.read_id()?,
                timestamp: reader.read_u64()?,
                proposer: reader.read_address()?,
                parent_certificate: Certificate::read(reader)?,
                transactions: reader
                    .read_list(0..=MAX_BLOCK_TRANSACTIONS, |reader| reader.read_bytes(MAX_TRANSACTION_LENGTH))?,
            })
        })
    }

    /// Tests validity at the height after `parent`. `validators` is the set of that height.
    pub fn is_valid(&self, parent: &ChainTip, genesis: &Genesis, validators: &ValidatorSet) -> bool {
        self.height == parent.height + 1
            && self.parent_id == parent.id
            && self.timestamp > parent.timestamp
            && self.timestamp - parent.timestamp <= MAX_TIMESTAMP_INCREMENT
            && genesis.find_node(&self.proposer).is_some_and(|node| validators.get_power(node) > 0)
    }
}

pub fn encode_block<'a>(
    parent: &ChainTip,
    timestamp: u64,
    proposer: &Address,
    parent_certificate: &Support,
    transactions: impl ExactSizeIterator<Item = &'a [u8]>,
) -> Vec<u8> {
    let mut block = Vec::with_capacity(1024);
    block.put_u64(parent.height + 1);
    block.put_id(parent.id);
    block.put_u64(timestamp);
    block.put_address(proposer);
    parent_certificate.encode_certificate(&mut block);
    block.put_count(transactions.len());
    transactions.for_each(|transaction| block.put_bytes(transaction));
    block
}
