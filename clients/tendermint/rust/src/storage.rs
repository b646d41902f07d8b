//! The files, and the encoding of the write-ahead log.

use malachite_consensus::{Input, ProposedValue};
use malachite_types::{Timeout, TimeoutKind, Validity, ValueOrigin};

use crate::abi::{SYNC, TRUNCATE, WRITE, emit_record};
use crate::context::{Address, Context, Height};
use crate::wire::{self, Header};

pub const CHAIN_FILE: u16 = 0;
pub const WAL_FILE: u16 = 1;

// Votes and proposals are logged as messages. The other entries have a header with one of these kinds.
const TIMEOUT: u8 = 16;
const VALUE: u8 = 17;
const POLKA: u8 = 18;

/// The timeouts of the consensus steps, by timer id.
pub const TIMEOUT_KINDS: [TimeoutKind; 3] = [TimeoutKind::Propose, TimeoutKind::Prevote, TimeoutKind::Precommit];

/// An append-only file of length-prefixed frames. Appends are buffered until the next sync.
pub struct FrameFile {
    number: u16,
    size: u64,
    buffer: Vec<u8>,
}

impl FrameFile {
    /// Also returns the complete frames of `content`, after it has removed a torn one and synced the rest.
    pub fn open(number: u16, content: &[u8]) -> (Self, Vec<&[u8]>) {
        let (mut frames, mut rest) = (Vec::new(), content);
        while let Some((length, tail)) = rest.split_first_chunk()
            && let Some((frame, tail)) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            frames.push(frame);
            rest = tail;
        }
        let size = (content.len() - rest.len()) as u64;
        if !content.is_empty() {
            emit_record(TRUNCATE, number, &[size], &[]);
            emit_record(SYNC, number, &[], &[]);
        }
        (Self { number, size, buffer: Vec::new() }, frames)
    }

    pub fn append_frame(&mut self, frame: &[u8]) {
        self.buffer.extend((frame.len() as u32).to_le_bytes());
        self.buffer.extend(frame);
    }

    pub fn sync(&mut self) {
        if !self.buffer.is_empty() {
            emit_record(WRITE, self.number, &[self.size], &self.buffer);
            emit_record(SYNC, self.number, &[], &[]);
            self.size += self.buffer.len() as u64;
            self.buffer.clear();
        }
    }

    pub fn clear(&mut self) {
        emit_record(TRUNCATE, self.number, &[0], &[]);
        self.size = 0;
        self.buffer.clear();
    }
}

pub fn encode_entry(context: &Context, height: Height, input: &Input<Context>) -> Vec<u8> {
    let encode_header = |kind, round, signer| Header { kind, height, round, signer }.encode();
    match input {
        Input::Vote(vote) => wire::encode_vote(vote),
        Input::Proposal(proposal) => wire::encode_proposal(proposal, &[]),
        Input::TimeoutElapsed(timeout) => {
            let timer = TIMEOUT_KINDS.iter().position(|kind| *kind == timeout.kind).unwrap();
            [encode_header(TIMEOUT, timeout.round, Address(0)), vec![timer as u8]].concat()
        }
        Input::ProposedValue(value, origin) => {
            let mut data = encode_header(VALUE, value.round, value.proposer);
            data.extend(value.value.0.to_le_bytes());
            wire::write_round(&mut data, value.valid_round);
            data.extend([u8::from(value.validity.is_valid()), u8::from(origin.is_sync())]);
            data
        }
        Input::PolkaCertificate(polka) => {
            let mut data = encode_header(POLKA, polka.round, Address(0));
            data.extend(polka.value_id.0.to_le_bytes());
            data.extend(polka.votes(context).flat_map(|vote| wire::encode_vote(&vote)));
            data
        }
        _ => panic!("the write-ahead log has no encoding for {input:?}"),
    }
}

pub fn decode_entry(frame: &[u8]) -> Option<(Height, Input<Context>)> {
    let mut data = frame;
    let Header { kind, height, round, signer } = Header::read(&mut data)?;
    let input = match kind {
        wire::PROPOSAL => Input::Proposal(wire::decode_proposal(frame)?.0),
        TIMEOUT => Input::TimeoutElapsed(Timeout::new(round, TIMEOUT_KINDS[usize::from(data[0])])),
        VALUE => {
            let (value, valid_round) = (wire::read_value(&mut data)?, wire::read_round(&mut data)?);
            let validity = Validity::from_bool(data[0] != 0);
            let origin = if data[1] != 0 { ValueOrigin::Sync } else { ValueOrigin::Consensus };
            Input::ProposedValue(
                ProposedValue { height, round, valid_round, proposer: signer, value, validity },
                origin,
            )
        }
        POLKA => Input::PolkaCertificate(wire::create_polka(height, round, wire::read_value(&mut data)?, data)),
        _ => Input::Vote(wire::decode_vote(frame)?),
    };
    Some((height, input))
}
