//! Hosts the `raft` crate as a WebAssembly reactor module (spec/abi.md, docs/raft.md).
//!
//! Each release series has its own manifest, because their `protobuf` versions cannot share a lock file.

mod abi;
mod application;
mod node;
#[cfg_attr(feature = "raft-0-7", path = "../raft-0.7/release.rs")]
#[cfg_attr(feature = "raft-0-4", path = "../raft-0.4/release.rs")]
mod release;
mod storage;
mod wire;
