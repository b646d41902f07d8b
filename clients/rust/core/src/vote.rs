//! Section 5: votes, vote lists and support.

use crate::codec::{Id, Reader, Writer, decode_exact};
use crate::genesis::{Genesis, MAX_NODES};
use crate::hash::hash64;
use crate::message::{PRECOMMIT, PREVOTE};
use crate::validators::ValidatorSet;

pub const VOTE_LENGTH: usize = 38;
const SIGNED_LENGTH: usize = VOTE_LENGTH - 8;

/// Unverified entries, as they appear in a message or block.
pub type VoteList<'a> = &'a [[u8; VOTE_LENGTH]];

pub fn read_vote_list<'a>(reader: &mut Reader<'a>) -> Option<VoteList<'a>> {
    let count = reader.read_count(0..=128)?;
    Some(reader.read_slice(count * VOTE_LENGTH)?.as_chunks().0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum VoteKind {
    Prevote = PREVOTE,
    Precommit = PRECOMMIT,
}

/// The four fields that a vote supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject {
    pub kind: VoteKind,
    pub height: u64,
    pub round: u32,
    pub block_id: Id,
}

#[derive(Clone, Copy, Debug)]
pub struct Vote {
    pub subject: Subject,
    pub signer: u8,
    pub signature: u64,
}

impl Vote {
    pub fn sign(subject: Subject, signer: u8, key: u64) -> Self {
        let mut vote = Self { subject, signer, signature: 0 };
        vote.signature = hash64(key, &vote.encode()[..SIGNED_LENGTH]);
        vote
    }

    /// Returns `None` if `encoded` is no vote, its signer is no node index or its signature is wrong.
    #[inline(always)]
    pub fn decode_verified(encoded: &[u8; VOTE_LENGTH], genesis: &Genesis) -> Option<Self> {
        let vote = decode_exact(encoded, |reader| {
            let kind = match reader.read_u8()? {
                PREVOTE => VoteKind::Prevote,
                PRECOMMIT => VoteKind::Precommit,
                _ => return None,
            };
            let (height, round) = (reader.read_u64()?, reader.read_u32()?);
            let (signer, block_id) = (reader.read_u8()?, reader.read_id()?);
            Some(Self { subject: Subject { kind, height, round, block_id }, signer, signature: reader.read_u64()? })
        })?;
        let key = genesis.get_key(vote.signer)?;
        (vote.signature == hash64(key, &encoded[..SIGNED_LENGTH])).then_some(vote)
    }

    #[inline]
    pub fn encode(&self) -> [u8; VOTE_LENGTH] {
        let mut encoded = [0; VOTE_LENGTH];
        encoded[0] = self.subject.kind as u8;
        encoded[1..9].copy_from_slice(&self.subject.height.to_le_bytes());
        encoded[9..13].copy_from_slice(&self.subject.round.to_le_bytes());
        encoded[13] = self.signer;
        encoded[14..22].copy_from_slice(&self.subject.block_id.0[0].to_le_bytes());
        encoded[22..30].copy_from_slice(&self.subject.block_id.0[1].to_le_bytes());
        encoded[30..].copy_from_slice(&self.signature.to_le_bytes());
        encoded
    }
}

/// Distinct signers, with the running sum of their power.
#[derive(Clone, Copy, Default)]
pub struct SignerSet {
    mask: u64,
    pub power: u64,
}

impl SignerSet {
    #[inline]
    pub fn contains(&self, signer: u8) -> bool {
        self.mask & (1 << signer) != 0
    }

    /// Returns whether `signer` was absent.
    #[inline]
    pub fn insert(&mut self, signer: u8, power: u64) -> bool {
        if self.contains(signer) {
            return false;
        }
        self.mask |= 1 << signer;
        self.power += power;
        true
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u8> {
        let mut mask = self.mask;
        std::iter::from_fn(move || {
            let signer = mask.trailing_zeros() as u8;
            mask &= mask.checked_sub(1)?;
            Some(signer)
        })
    }
}

/// Verified votes for one subject, at most one per signer.
pub struct Support {
    pub subject: Subject,
    pub signers: SignerSet,
    /// Indexed by signer. Only the entries of `signers` are meaningful.
    pub signatures: [u64; MAX_NODES],
}

impl Support {
    pub fn new(subject: Subject) -> Self {
        Self { subject, signers: SignerSet::default(), signatures: [0; MAX_NODES] }
    }

    /// Collects the entries of `votes` that support `subject`. `validators` is the set of its height.
    pub fn collect(subject: Subject, votes: VoteList, genesis: &Genesis, validators: &ValidatorSet) -> Self {
        let mut support = Self::new(subject);
        for entry in votes {
            if let Some(vote) = Vote::decode_verified(entry, genesis) {
                support.add_vote(&vote, validators);
            }
        }
        support
    }

    /// Adds a verified `vote` if it supports the subject and its signer is new.
    #[inline]
    pub fn add_vote(&mut self, vote: &Vote, validators: &ValidatorSet) {
        let power = validators.get_power(vote.signer);
        if vote.subject == self.subject && power > 0 && self.signers.insert(vote.signer, power) {
            self.signatures[usize::from(vote.signer)] = vote.signature;
        }
    }

    pub fn encode_votes(&self, output: &mut Vec<u8>) {
        let count = self.signers.mask.count_ones() as usize;
        output.put_count(count);
        output.reserve(count * VOTE_LENGTH);
        for signer in self.signers.iter() {
            let signature = self.signatures[usize::from(signer)];
            output.extend_from_slice(&Vote { subject: self.subject, signer, signature }.encode());
        }
    }

    pub fn encode_certificate(&self, output: &mut Vec<u8>) {
        output.put_u32(self.subject.round);
        self.encode_votes(output);
    }
}
