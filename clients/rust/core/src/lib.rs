//! The Nerova stand-in protocol, version 1. Section numbers refer to `spec/protocol.md`.
//!
//! A [`Node`] is a state machine that reaches the network, disk, clock and randomness through a [`Host`].

pub mod accounts;
pub mod block;
pub mod codec;
pub mod genesis;
pub mod hash;
pub mod host;
pub mod ledger;
pub mod mempool;
pub mod message;
pub mod storage;
pub mod transaction;
pub mod validators;
pub mod vote;

mod catch_up;
mod consensus;
mod message_store;
mod node;
mod receive;
mod recovery;
mod timers;

pub use host::{Destination, Finalization, Host, StateReport};
pub use node::{Node, StartError};
