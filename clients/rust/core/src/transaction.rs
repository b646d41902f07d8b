//! Section 6: the transaction format and result codes.

use crate::codec::{Address, Reader, decode_exact};

pub const MAX_TRANSACTION_LENGTH: usize = 1024;

pub const TRANSFER: u8 = 1;
pub const BOND: u8 = 2;
pub const UNBOND: u8 = 3;
pub const CLOSE: u8 = 4;

/// The result codes other than 0, `OK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Malformed = 1,
    UnknownSender = 2,
    Expired = 3,
    BadNonce = 4,
    FeeUnpaid = 5,
    SenderClosed = 6,
    InsufficientFunds = 7,
    Overflow = 8,
    NotANode = 9,
    InsufficientStake = 10,
    QueueFull = 11,
    BadBeneficiary = 12,
}

pub enum Step {
    Transfer { recipient: Address, amount: u64 },
    Bond { validator: Address, amount: u64 },
    Unbond { amount: u64 },
    Close { beneficiary: Address },
}

impl Step {
    fn read(reader: &mut Reader) -> Option<Self> {
        Some(match reader.read_u8()? {
            TRANSFER => Self::Transfer { recipient: reader.read_address()?, amount: reader.read_varint()? },
            BOND => Self::Bond { validator: reader.read_address()?, amount: reader.read_varint()? },
            UNBOND => Self::Unbond { amount: reader.read_varint()? },
            CLOSE => Self::Close { beneficiary: reader.read_address()? },
            _ => return None,
        })
    }
}

pub struct Transaction {
    pub sender: Address,
    pub nonce: u64,
    pub fee: u64,
    pub expiry: u64,
    pub steps: Vec<Step>,
}

impl Transaction {
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        decode_exact(encoded, |reader| {
            let sender = reader.read_address()?;
            let nonce = reader.read_varint()?;
            let fee = reader.read_varint()?;
            let expiry = reader.read_u64()?;
            let _memo = reader.read_bytes(256)?;
            let steps = reader.read_list(1..=8, Step::read)?;
            Some(Self { sender, nonce, fee, expiry, steps })
        })
    }
}
