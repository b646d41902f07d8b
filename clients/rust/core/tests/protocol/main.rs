//! Tests of the core through its public interface.

mod cluster;
mod consensus;
mod fixtures;
mod ledger;
mod vectors;
