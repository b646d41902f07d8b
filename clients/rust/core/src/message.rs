//! Section 5: messages.

use crate::block::{Commit, MAX_BLOCK_LENGTH};
use crate::codec::{Reader, Writer, decode_exact};
use crate::genesis::Genesis;
use crate::hash::hash64;
use crate::transaction::MAX_TRANSACTION_LENGTH;
use crate::vote::{Support, VOTE_LENGTH, VoteList, read_vote_list};

pub const MAX_MESSAGE_LENGTH: usize = 65_536;
pub const HEADER_LENGTH: usize = 13;
pub const MAX_COMMITS_PER_MESSAGE: usize = 8;
pub const NO_ROUND: u32 = u32::MAX;
pub const MAX_ROUND: u32 = 1023;

pub const PROPOSAL: u8 = 1;
pub const PREVOTE: u8 = 2;
pub const PRECOMMIT: u8 = 3;
pub const TRANSACTION: u8 = 4;
pub const STATUS: u8 = 5;
pub const BLOCKS: u8 = 6;

#[derive(Clone, Copy)]
pub struct Header {
    pub kind: u8,
    pub height: u64,
    pub round: u32,
}

impl Header {
    pub fn read(reader: &mut Reader) -> Option<Self> {
        Some(Self { kind: reader.read_u8()?, height: reader.read_u64()?, round: reader.read_u32()? })
    }

    /// Returns the encoded header, in a buffer with capacity for `body_length` more bytes.
    pub fn begin_message(&self, body_length: usize) -> Vec<u8> {
        let mut message = Vec::with_capacity(HEADER_LENGTH + body_length);
        message.push(self.kind);
        message.put_u64(self.height);
        message.put_u32(self.round);
        message
    }
}

pub struct Proposal<'a> {
    pub height: u64,
    pub round: u32,
    pub signer: u8,
    pub valid_round: Option<u32>,
    pub justification: VoteList<'a>,
    pub block: &'a [u8],
    pub signature: u64,
    /// The whole message.
    pub encoded: &'a [u8],
}

impl Proposal<'_> {
    /// Tests that the signer is a node index and the signature is correct.
    pub fn is_authentic(&self, genesis: &Genesis) -> bool {
        let signed = &self.encoded[..self.encoded.len() - 8];
        genesis.get_key(self.signer).is_some_and(|key| self.signature == hash64(key, signed))
    }
}

/// The round of `justification` becomes the proposal's `valid_round`.
pub fn encode_proposal(header: Header, signer: u8, key: u64, justification: Option<&Support>, block: &[u8]) -> Vec<u8> {
    let mut message = header.begin_message(block.len() + 20);
    message.push(signer);
    if let Some(justification) = justification {
        message.put_u32(justification.subject.round);
        justification.encode_votes(&mut message);
    } else {
        message.put_u32(NO_ROUND);
        message.put_count(0);
    }
    message.put_bytes(block);
    message.put_u64(hash64(key, &message));
    message
}

pub enum Message<'a> {
    Proposal(Proposal<'a>),
    Vote(&'a [u8; VOTE_LENGTH]),
    Transaction(&'a [u8]),
    Status { height: u64 },
    Blocks(Vec<Commit<'a>>),
}

impl<'a> Message<'a> {
    /// Inlined because most messages are votes, which need only a length check here.
    #[inline(always)]
    pub fn decode(encoded: &'a [u8]) -> Option<Self> {
        match *encoded.first()? {
            PREVOTE | PRECOMMIT => encoded.try_into().ok().map(Self::Vote),
            _ => Self::decode_variable_length(encoded),
        }
    }

    fn decode_variable_length(encoded: &'a [u8]) -> Option<Self> {
        if encoded.len() > MAX_MESSAGE_LENGTH {
            return None;
        }
        decode_exact(encoded, |reader| {
            let Header { kind, height, round } = Header::read(reader)?;
            Some(match kind {
                PROPOSAL => Self::Proposal(Proposal {
                    height,
                    round,
                    signer: reader.read_u8()?,
                    valid_round: Some(reader.read_u32()?).filter(|&round| round != NO_ROUND),
                    justification: read_vote_list(reader)?,
                    block: reader.read_bytes(MAX_BLOCK_LENGTH)?,
                    signature: reader.read_u64()?,
                    encoded,
                }),
                TRANSACTION => Self::Transaction(reader.read_bytes(MAX_TRANSACTION_LENGTH)?),
                STATUS => Self::Status { height },
                BLOCKS => Self::Blocks(reader.read_list(1..=MAX_COMMITS_PER_MESSAGE, Commit::read)?),
                _ => return None,
            })
        })
    }
}
