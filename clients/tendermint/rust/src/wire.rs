//! The encodings of docs/tendermint.md. Decoders return `None` for malformed bytes.

use malachite_types::{
    CommitCertificate, CommitSignature, NilOrVal, PolkaCertificate, PolkaSignature, Round, SignedMessage,
    SignedProposal, SignedVote, VoteType,
};

use crate::context::{Address, Context, Height, Proposal, Value, Vote};

pub const PROPOSAL: u8 = 1;
pub const PREVOTE: u8 = 2;
pub const PRECOMMIT: u8 = 3;
pub const STATUS: u8 = 4;
pub const VOTES: u8 = 5;
pub const BLOCKS: u8 = 6;

pub const VOTE_SIZE: usize = 30;
pub const MAX_COMMIT_COUNT: usize = 8;

const SIGNER_OFFSET: usize = 13;
/// Finding a round's proposer takes time in proportion to the round.
const MAX_ROUND: u32 = 1000;

pub struct Genesis {
    pub last_height: u64,
    pub rotation_offset: usize,
    pub powers: Vec<u64>,
}

impl Genesis {
    pub fn decode(data: &[u8]) -> Self {
        let words: Vec<u64> = data.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        Self { last_height: words[0], rotation_offset: words[1] as usize, powers: words[2..].to_vec() }
    }
}

fn read_bytes<const SIZE: usize>(data: &mut &[u8]) -> Option<[u8; SIZE]> {
    data.split_off(..SIZE)?.try_into().ok()
}

pub fn read_round(data: &mut &[u8]) -> Option<Round> {
    match u32::from_le_bytes(read_bytes(data)?) {
        u32::MAX => Some(Round::Nil),
        number => (number <= MAX_ROUND).then_some(Round::new(number)),
    }
}

pub fn read_value(data: &mut &[u8]) -> Option<Value> {
    Some(Value(u64::from_le_bytes(read_bytes(data)?))).filter(|value| value.0 != 0)
}

pub fn write_round(data: &mut Vec<u8>, round: Round) {
    data.extend((round.as_i64() as u32).to_le_bytes());
}

pub struct Header {
    pub kind: u8,
    pub height: Height,
    pub round: Round,
    pub signer: Address,
}

impl Header {
    pub fn read(data: &mut &[u8]) -> Option<Self> {
        let [kind] = read_bytes(data)?;
        let height = Height(u64::from_le_bytes(read_bytes(data)?));
        let round = read_round(data)?;
        let [signer] = read_bytes(data)?;
        (height.0 >= 1 && round.is_defined()).then_some(Self { kind, height, round, signer: Address(signer) })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut data = Vec::with_capacity(40);
        data.push(self.kind);
        data.extend(self.height.0.to_le_bytes());
        write_round(&mut data, self.round);
        data.push(self.signer.0);
        data
    }
}

pub fn encode_unsigned_vote(vote: &Vote) -> Vec<u8> {
    let kind = if vote.vote_type == VoteType::Prevote { PREVOTE } else { PRECOMMIT };
    let mut data = Header { kind, height: vote.height, round: vote.round, signer: vote.signer }.encode();
    data.extend(vote.value.value_or_default().0.to_le_bytes());
    data
}

pub fn encode_vote(vote: &SignedVote<Context>) -> Vec<u8> {
    let mut data = encode_unsigned_vote(vote);
    data.extend(vote.signature.to_le_bytes());
    data
}

pub fn decode_vote(mut data: &[u8]) -> Option<SignedVote<Context>> {
    if data.len() != VOTE_SIZE {
        return None;
    }
    let Header { kind, height, round, signer } = Header::read(&mut data)?;
    let vote_type = match kind {
        PREVOTE => VoteType::Prevote,
        PRECOMMIT => VoteType::Precommit,
        _ => return None,
    };
    let value = read_value(&mut data).map_or(NilOrVal::Nil, NilOrVal::Val);
    let signature = u64::from_le_bytes(data.try_into().ok()?);
    Some(SignedMessage::new(Vote { vote_type, height, round, signer, value }, signature))
}

/// The signers and signatures of a vote list. Malachite verifies them against the certificate's own fields.
fn list_signatures(votes: &[u8]) -> impl Iterator<Item = (Address, u64)> {
    let votes = votes.as_chunks::<VOTE_SIZE>().0.iter();
    votes.map(|vote| (Address(vote[SIGNER_OFFSET]), u64::from_le_bytes(*vote.last_chunk().unwrap())))
}

/// Returns the part of a proposal that its signature covers.
pub fn encode_unsigned_proposal(proposal: &Proposal) -> Vec<u8> {
    let &Proposal { height, round, signer, value, valid_round } = proposal;
    let mut data = Header { kind: PROPOSAL, height, round, signer }.encode();
    data.extend(value.0.to_le_bytes());
    write_round(&mut data, valid_round);
    data
}

pub fn encode_proposal(proposal: &SignedProposal<Context>, justification: &[u8]) -> Vec<u8> {
    [&encode_unsigned_proposal(proposal), justification, &proposal.signature.to_le_bytes()].concat()
}

/// Also returns the justification.
pub fn decode_proposal(mut data: &[u8]) -> Option<(SignedProposal<Context>, &[u8])> {
    let Header { height, round, signer, .. } = Header::read(&mut data)?;
    let proposal =
        Proposal { height, round, signer, value: read_value(&mut data)?, valid_round: read_round(&mut data)? };
    let (justification, signature) = data.split_last_chunk()?;
    let signed = SignedMessage::new(proposal, u64::from_le_bytes(*signature));
    justification.len().is_multiple_of(VOTE_SIZE).then_some((signed, justification))
}

pub fn create_polka(height: Height, round: Round, value_id: Value, votes: &[u8]) -> PolkaCertificate<Context> {
    let signatures = list_signatures(votes).map(|(signer, signature)| PolkaSignature::new(signer, signature));
    PolkaCertificate { height, round, value_id, polka_signatures: signatures.collect() }
}

pub fn encode_commit(certificate: &CommitCertificate<Context>) -> Vec<u8> {
    let (height, round, value) = (certificate.height, certificate.round, NilOrVal::Val(certificate.value_id));
    let mut data = Vec::new();
    write_round(&mut data, round);
    data.extend(certificate.value_id.0.to_le_bytes());
    data.extend((certificate.commit_signatures.len() as u16).to_le_bytes());
    for entry in &certificate.commit_signatures {
        let vote = Vote { vote_type: VoteType::Precommit, height, round, signer: entry.address, value };
        data.extend(encode_vote(&SignedMessage::new(vote, entry.signature)));
    }
    data
}

pub fn read_commit(data: &mut &[u8], height: Height) -> Option<CommitCertificate<Context>> {
    let (round, value_id) = (read_round(data).filter(Round::is_defined)?, read_value(data)?);
    let size = VOTE_SIZE * usize::from(u16::from_le_bytes(read_bytes(data)?));
    let signatures = list_signatures(data.split_off(..size)?);
    let commit_signatures = signatures.map(|(signer, signature)| CommitSignature::new(signer, signature)).collect();
    Some(CommitCertificate { height, round, value_id, commit_signatures })
}
