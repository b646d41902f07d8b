//! `Voter` as a forkhunt build (spec/abi.md).

use std::cell::RefCell;

use voting::Voter;

const INBOX_CAPACITY: usize = 131_072;
const START: u16 = 2;
const MESSAGE: u16 = 3;
const SEND: u16 = 16;
const FINALIZE: u16 = 22;
const BROADCAST: u16 = 0xFFFF;

struct Node {
    inbox: [u8; INBOX_CAPACITY],
    outbox: Vec<u8>,
    voter: Voter,
}

thread_local! {
    static NODE: RefCell<Node> =
        const { RefCell::new(Node { inbox: [0; INBOX_CAPACITY], outbox: Vec::new(), voter: Voter::new() }) };
}

/// The length of `payload` must be a multiple of 8.
fn write_record(outbox: &mut Vec<u8>, kind: u16, argument: u16, payload: &[u8]) {
    let header = u64::from(kind) | u64::from(argument) << 16 | (payload.len() as u64) << 32;
    outbox.extend(header.to_le_bytes());
    outbox.extend(payload);
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_inbox() -> u32 {
    NODE.with_borrow(|node| node.inbox.as_ptr() as u32)
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_step(length: u32) -> u64 {
    NODE.with_borrow_mut(|Node { inbox, outbox, voter }| {
        outbox.clear();
        let mut records = &inbox[..length as usize];
        while let Some((header, rest)) = records.split_first_chunk() {
            let header = u64::from_le_bytes(*header);
            let (kind, payload) = (header as u16, &rest[..(header >> 32) as usize]);
            records = &rest[payload.len().next_multiple_of(8)..];
            match kind {
                START => write_record(outbox, SEND, BROADCAST, &voter.create_vote()),
                MESSAGE => voter.count_vote(payload),
                _ => {}
            }
            let previous_height = voter.get_finalized_height();
            while voter.advance_phase() {
                write_record(outbox, SEND, BROADCAST, &voter.create_vote());
            }
            let height = voter.get_finalized_height();
            if height > previous_height {
                // The height, a value length of 8 with no weights, and the value.
                write_record(outbox, FINALIZE, 0, [height, 8, height].map(u64::to_le_bytes).as_flattened());
            }
        }
        (outbox.as_ptr() as u64) << 32 | outbox.len() as u64
    })
}
