//! A `Host` that turns effects into outbox records.

use nerova_core::codec::Writer;
use nerova_core::{Destination, Finalization, Host, StateReport};

use crate::wasi;

const SEND: u16 = 16;
const SET_TIMER: u16 = 17;
const CANCEL_TIMER: u16 = 18;
const WRITE: u16 = 19;
const TRUNCATE: u16 = 20;
const SYNC: u16 = 21;
const FINALIZE: u16 = 22;
const STATE: u16 = 23;

const ALL_PEERS: u16 = 0xFFFF;
const RANDOM_BATCH_LENGTH: usize = 32;

#[derive(Default)]
pub struct OutboxHost {
    pub outbox: Vec<u8>,
    /// Fetched in batches, because a WASI call costs more than handling a vote.
    random_words: Vec<u64>,
}

impl OutboxHost {
    fn append_record(&mut self, kind: u16, argument: u16, encode_payload: impl FnOnce(&mut Vec<u8>)) {
        let start = self.outbox.len();
        self.outbox.put_u64(u64::from(kind) | u64::from(argument) << 16);
        encode_payload(&mut self.outbox);
        let end = self.outbox.len();
        let payload_length = (end - start - 8) as u32;
        self.outbox[start + 4..start + 8].copy_from_slice(&payload_length.to_le_bytes());
        self.outbox.put_u64(0);
        self.outbox.truncate(end.next_multiple_of(8));
    }
}

impl Host for OutboxHost {
    fn read_wall_clock(&mut self) -> u64 {
        wasi::read_wall_clock()
    }

    fn draw_random(&mut self) -> u64 {
        if self.random_words.is_empty() {
            self.random_words.resize(RANDOM_BATCH_LENGTH, 0);
            wasi::fill_random(&mut self.random_words);
        }
        self.random_words.pop().expect("random_words was just filled")
    }

    fn send_message(&mut self, destination: Destination, message: &[u8]) {
        let argument = match destination {
            Destination::Peer(index) => index,
            Destination::AllPeers => ALL_PEERS,
        };
        self.append_record(SEND, argument, |payload| payload.extend_from_slice(message));
    }

    fn set_timer(&mut self, timer_id: u16, delay_ms: u64) {
        self.append_record(SET_TIMER, timer_id, |payload| payload.put_u64(delay_ms));
    }

    fn cancel_timer(&mut self, timer_id: u16) {
        self.append_record(CANCEL_TIMER, timer_id, |_| {});
    }

    fn write_file(&mut self, file: usize, offset: u64, bytes: &[u8]) {
        self.append_record(WRITE, file as u16, |payload| {
            payload.put_u64(offset);
            payload.extend_from_slice(bytes);
        });
    }

    fn truncate_file(&mut self, file: usize, length: u64) {
        self.append_record(TRUNCATE, file as u16, |payload| payload.put_u64(length));
    }

    fn sync_file(&mut self, file: usize) {
        self.append_record(SYNC, file as u16, |_| {});
    }

    fn report_finalization(&mut self, finalization: &Finalization) {
        self.append_record(FINALIZE, 0, |payload| {
            payload.put_u64(finalization.height);
            payload.put_u32(finalization.value.len() as u32);
            payload.put_u32(finalization.weights.len() as u32);
            payload.extend_from_slice(finalization.value);
            finalization.weights.iter().for_each(|&weight| payload.put_u64(weight));
            payload.extend_from_slice(finalization.detail);
        });
    }

    fn report_state(&mut self, state: StateReport) {
        self.append_record(STATE, 0, |payload| {
            payload.put_u64(state.height);
            payload.put_u32(state.round);
            payload.put_u32(state.code);
        });
    }
}
