//! Section 4: validator sets.

use std::cmp::Reverse;

use crate::codec::{Reader, Writer};
use crate::genesis::Genesis;
use crate::hash::hash64;

/// The default set has no members. It serves as the set of height 0.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ValidatorSet {
    /// The members' node indexes, in ranking order.
    pub ranking: Vec<u8>,
    /// The power of every node, by index.
    pub powers: Vec<u64>,
    total_power: u64,
}

impl ValidatorSet {
    /// Returns `None` if no node has stake.
    pub fn choose(genesis: &Genesis, stakes: &[u64]) -> Option<Self> {
        let get_stake = |node: u8| stakes[usize::from(node)];
        let mut ranking: Vec<u8> = (0..stakes.len() as u8).filter(|&node| get_stake(node) > 0).collect();
        ranking.sort_unstable_by_key(|&node| (Reverse(get_stake(node)), genesis.get_address(node)));
        ranking.truncate(genesis.max_validators);
        Self::from_members(stakes.len(), ranking.into_iter().map(|node| (node, get_stake(node))))
    }

    fn from_members(node_count: usize, members: impl ExactSizeIterator<Item = (u8, u64)>) -> Option<Self> {
        let mut set = Self { ranking: Vec::with_capacity(members.len()), powers: vec![0; node_count], total_power: 0 };
        for (node, power) in members {
            *set.powers.get_mut(usize::from(node)).filter(|previous| **previous == 0)? = power;
            set.ranking.push(node);
            set.total_power = set.total_power.checked_add(power)?;
        }
        (set.total_power > 0).then_some(set)
    }

    #[inline]
    pub fn get_power(&self, node: u8) -> u64 {
        self.powers.get(usize::from(node)).copied().unwrap_or(0)
    }

    /// Tests `3w > 2T` as `w > 2(T - w)`, which stays within 64 bits.
    #[inline]
    pub fn is_quorum(&self, power: u64) -> bool {
        power > self.total_power.saturating_sub(power).saturating_mul(2)
    }

    /// Tests `3w > T`.
    #[inline]
    pub fn is_third(&self, power: u64) -> bool {
        power > self.total_power / 3
    }

    pub fn select_proposer(&self, proposer_seed: u64, height: u64, round: u32) -> u8 {
        let mut input = [0; 12];
        input[..8].copy_from_slice(&height.to_le_bytes());
        input[8..].copy_from_slice(&round.to_le_bytes());
        let target = hash64(proposer_seed, &input) % self.total_power;
        let mut cumulative_power = 0;
        let index = self.powers.iter().position(|power| {
            cumulative_power += power;
            cumulative_power > target
        });
        index.expect("target is below total_power") as u8
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_count(self.ranking.len());
        for &node in &self.ranking {
            output.push(node);
            output.put_u64(self.get_power(node));
        }
    }

    pub fn read(reader: &mut Reader, node_count: usize) -> Option<Self> {
        let members = reader.read_list(1..=node_count, |reader| Some((reader.read_u8()?, reader.read_u64()?)))?;
        Self::from_members(node_count, members.into_iter())
    }
}
