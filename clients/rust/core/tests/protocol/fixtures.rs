//! Encoders for test inputs, and a host that records effects.

use nerova_core::codec::Writer;
use nerova_core::hash::mix;
use nerova_core::transaction::{BOND, CLOSE, TRANSFER, UNBOND};
use nerova_core::{Destination, Finalization, Host, StateReport};

pub const GENESIS_TIMESTAMP: u64 = 1000;

pub fn encode_genesis(
    block_reward: u64,
    max_validators: u64,
    nodes: &[(&str, u64)],
    accounts: &[(&str, u64)],
) -> Vec<u8> {
    let mut genesis = Vec::new();
    genesis.put_u64(7);
    genesis.put_u64(11);
    genesis.put_u64(GENESIS_TIMESTAMP);
    genesis.put_varint(block_reward);
    genesis.put_varint(max_validators);
    genesis.put_count(nodes.len());
    for &(address, stake) in nodes {
        genesis.put_bytes(address.as_bytes());
        genesis.put_u64(stake);
    }
    genesis.put_count(accounts.len());
    for &(address, balance) in accounts {
        genesis.put_bytes(address.as_bytes());
        genesis.put_u64(balance);
        genesis.put_u64(0);
    }
    genesis
}

#[derive(Clone, Copy)]
pub enum Step {
    Transfer(&'static str, u64),
    Bond(&'static str, u64),
    Unbond(u64),
    Close(&'static str),
}

pub fn encode_transaction(sender: &str, nonce: u64, fee: u64, expiry: u64, steps: &[Step]) -> Vec<u8> {
    let mut transaction = Vec::new();
    transaction.put_bytes(sender.as_bytes());
    transaction.put_varint(nonce);
    transaction.put_varint(fee);
    transaction.put_u64(expiry);
    transaction.put_bytes(b"memo");
    transaction.put_count(steps.len());
    for step in steps {
        let (kind, address, amount) = match *step {
            Step::Transfer(recipient, amount) => (TRANSFER, Some(recipient), Some(amount)),
            Step::Bond(validator, amount) => (BOND, Some(validator), Some(amount)),
            Step::Unbond(amount) => (UNBOND, None, Some(amount)),
            Step::Close(beneficiary) => (CLOSE, Some(beneficiary), None),
        };
        transaction.push(kind);
        if let Some(address) = address {
            transaction.put_bytes(address.as_bytes());
        }
        if let Some(amount) = amount {
            transaction.put_varint(amount);
        }
    }
    transaction
}

#[derive(Default)]
pub struct Random(pub u64);

impl Random {
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        mix(self.0) % bound
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_below(items.len() as u64) as usize]
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum FileOperation {
    Write(u64, Vec<u8>),
    Truncate(u64),
}

impl FileOperation {
    pub fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                assert_eq!(*offset, content.len() as u64, "every write must append");
                content.extend_from_slice(bytes);
            }
            Self::Truncate(length) => content.truncate(*length as usize),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    Send(Destination, Vec<u8>),
    SetTimer(u16, u64),
    CancelTimer(u16),
    File(usize, FileOperation),
    Sync(usize),
    Finalize { height: u64, value: Vec<u8>, weights: Vec<u64>, detail: Vec<u8> },
    State(StateReport),
}

#[derive(Default)]
pub struct RecordingHost {
    pub wall_clock: u64,
    pub random: Random,
    pub effects: Vec<Effect>,
}

impl Host for RecordingHost {
    fn read_wall_clock(&mut self) -> u64 {
        self.wall_clock
    }

    fn draw_random(&mut self) -> u64 {
        self.random.draw_below(u64::MAX)
    }

    fn send_message(&mut self, destination: Destination, message: &[u8]) {
        self.effects.push(Effect::Send(destination, message.to_vec()));
    }

    fn set_timer(&mut self, timer_id: u16, delay_ms: u64) {
        self.effects.push(Effect::SetTimer(timer_id, delay_ms));
    }

    fn cancel_timer(&mut self, timer_id: u16) {
        self.effects.push(Effect::CancelTimer(timer_id));
    }

    fn write_file(&mut self, file: usize, offset: u64, bytes: &[u8]) {
        self.effects.push(Effect::File(file, FileOperation::Write(offset, bytes.to_vec())));
    }

    fn truncate_file(&mut self, file: usize, length: u64) {
        self.effects.push(Effect::File(file, FileOperation::Truncate(length)));
    }

    fn sync_file(&mut self, file: usize) {
        self.effects.push(Effect::Sync(file));
    }

    fn report_finalization(&mut self, finalization: &Finalization) {
        self.effects.push(Effect::Finalize {
            height: finalization.height,
            value: finalization.value.to_vec(),
            weights: finalization.weights.to_vec(),
            detail: finalization.detail.to_vec(),
        });
    }

    fn report_state(&mut self, state: StateReport) {
        self.effects.push(Effect::State(state));
    }
}
