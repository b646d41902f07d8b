//! The encodings that both adapters share (docs/raft.md).

use protobuf::ProtobufEnum;
use raft::eraftpb::{EntryType, Message};

const CHECKSUM_SIZE: usize = 4;
const HEADER_SIZE: usize = 13;

pub struct Genesis {
    pub voters: u64,
    pub learners: u64,
    pub last_height: u64,
    pub node_count: u64,
    pub first_candidate: u64,
    pub election_ticks: u64,
    pub window: u64,
    pub snapshot_interval: u64,
    pub max_inflight: u64,
    pub has_pre_vote: bool,
    pub checks_quorum: bool,
    pub batches_entries: bool,
}

impl Genesis {
    pub fn decode(data: &[u8]) -> Self {
        let word = |index: usize| u64::from_le_bytes(data.as_chunks().0[index]);
        Self {
            voters: word(0),
            learners: word(1),
            last_height: word(2),
            node_count: word(3),
            first_candidate: word(4),
            election_ticks: word(5),
            window: word(6),
            snapshot_interval: word(7),
            max_inflight: word(8),
            has_pre_vote: word(9) != 0,
            checks_quorum: word(10) != 0,
            batches_entries: word(11) != 0,
        }
    }
}

pub fn encode_protobuf(message: &impl protobuf::Message) -> Vec<u8> {
    message.write_to_bytes().expect("a proto3 message has no required field")
}

pub fn decode_protobuf<M: protobuf::Message>(data: &[u8]) -> M {
    let mut message = M::new();
    message.merge_from_bytes(data).expect("data has only entry types that this release supports");
    message
}

pub fn encode_envelope(message: &Message, height: u64, round: u32) -> Vec<u8> {
    let kind = [message.get_msg_type().value() as u8];
    let body = encode_protobuf(message);
    let mut data = [&[0; CHECKSUM_SIZE], &kind[..], &height.to_le_bytes(), &round.to_le_bytes(), &body].concat();
    let checksum = crc32fast::hash(&data[CHECKSUM_SIZE..]);
    data[..CHECKSUM_SIZE].copy_from_slice(&checksum.to_le_bytes());
    data
}

/// Returns `None` for corrupt data, which a real transport would not deliver.
pub fn decode_envelope(data: &[u8]) -> Option<Message> {
    let (checksum, checked) = data.split_first_chunk()?;
    let body = checked.get(HEADER_SIZE..)?;
    (u32::from_le_bytes(*checksum) == crc32fast::hash(checked)).then(|| decode_protobuf(body))
}

/// Returns the finalized value of an entry, which is also the data of a snapshot at it.
pub fn encode_value(term: u64, entry_type: EntryType, data: &[u8]) -> Vec<u8> {
    [&term.to_le_bytes()[..], &[entry_type.value() as u8], data].concat()
}

/// Returns the set of `ids`, in which bit 0 is id 1.
pub fn create_mask(ids: &[u64]) -> u64 {
    ids.iter().fold(0, |mask, id| mask | 1 << (id - 1))
}

pub fn list_ids(mask: u64) -> Vec<u64> {
    (1..=64).filter(|id| mask >> (id - 1) & 1 != 0).collect()
}

/// Sets a `bytes` field, whose Rust type depends on the release.
pub fn set_bytes(field: &mut impl From<Vec<u8>>, data: Vec<u8>) {
    *field = data.into();
}
