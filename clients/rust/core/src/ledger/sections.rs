//! Sections 6.5 and 9: the encoded state, as the input of the state root and as a snapshot.

use std::rc::Rc;

use super::transactions::MAX_QUEUE_LENGTH;
use super::{Buffers, Ledger, StakeChange, StakeChangeKind};
use crate::accounts::{Accounts, read_account};
use crate::block::ChainTip;
use crate::codec::{Reader, Writer, decode_exact};
use crate::genesis::Genesis;
use crate::hash::hash;
use crate::host::Finalization;
use crate::transaction::{BOND, UNBOND};
use crate::validators::ValidatorSet;

impl Ledger {
    pub(super) fn build_finalization(&mut self) -> Finalization<'_> {
        let Buffers { results, section, value, detail, .. } = &mut self.buffers;
        detail.clear();
        let mut append_digest = |key: u64, encode_section: &dyn Fn(&mut Vec<u8>)| {
            section.clear();
            encode_section(section);
            detail.put_id(hash(key, section));
        };
        append_digest(1, &|output| self.accounts.encode(output));
        append_digest(2, &|output| output.put_bytes(results));
        append_digest(3, &|output| encode_stakes(&self.stakes, output));
        append_digest(4, &|output| encode_queue(&self.queue, output));
        append_digest(5, &|output| self.validators.encode(output));

        value.clear();
        value.put_id(self.tip.id);
        value.put_id(hash(6, detail));
        detail.put_bytes(results);
        Finalization { height: self.tip.height, value, weights: &self.validators.powers, detail }
    }

    pub fn encode_snapshot(&self, output: &mut Vec<u8>) {
        output.put_u64(self.tip.height);
        self.accounts.encode(output);
        encode_stakes(&self.stakes, output);
        encode_queue(&self.queue, output);
        self.validators.encode(output);
        self.previous_validators.encode(output);
    }

    /// `find_tip` looks up the snapshot's height in the block file.
    pub fn decode_snapshot(
        payload: &[u8],
        genesis: &Genesis,
        hasher_seed: u64,
        find_tip: impl FnOnce(u64) -> Option<ChainTip>,
    ) -> Option<Self> {
        let node_count = genesis.nodes.len();
        let ledger = decode_exact(payload, |reader| {
            Some(Self {
                tip: find_tip(reader.read_u64()?)?,
                accounts: Accounts::new(&reader.read_list(0..=usize::MAX, read_account)?, hasher_seed),
                stakes: reader.read_list(node_count..=node_count, Reader::read_u64)?,
                queue: reader.read_list(0..=MAX_QUEUE_LENGTH, |reader| read_stake_change(reader, node_count))?,
                validators: Rc::new(ValidatorSet::read(reader, node_count)?),
                previous_validators: Rc::new(ValidatorSet::read(reader, node_count)?),
                buffers: Buffers::default(),
            })
        })?;
        (ledger.sum_stakes_and_bonds() <= u64::MAX.into()).then_some(ledger)
    }
}

fn encode_stakes(stakes: &[u64], output: &mut Vec<u8>) {
    output.put_count(stakes.len());
    stakes.iter().for_each(|&stake| output.put_u64(stake));
}

fn encode_queue(queue: &[StakeChange], output: &mut Vec<u8>) {
    output.put_count(queue.len());
    for change in queue {
        output.put_u64(change.due_height);
        output.push(change.node);
        output.push(change.kind as u8);
        output.put_u64(change.amount);
    }
}

fn read_stake_change(reader: &mut Reader, node_count: usize) -> Option<StakeChange> {
    Some(StakeChange {
        due_height: reader.read_u64()?,
        node: reader.read_u8().filter(|&node| usize::from(node) < node_count)?,
        kind: match reader.read_u8()? {
            BOND => StakeChangeKind::Bond,
            UNBOND => StakeChangeKind::Unbond,
            _ => return None,
        },
        amount: reader.read_u64()?,
    })
}
