//! Hosts Malachite's consensus core as a WebAssembly module (spec/abi.md, docs/tendermint.md).

mod abi;
mod context;
mod effects;
mod node;
mod signing;
mod storage;
mod wire;
