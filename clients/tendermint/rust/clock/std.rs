//! `std` with an `Instant` that does not panic on wasm32-unknown-unknown.
//!
//! Malachite reads the clock at each height, but uses the result only with a target block time.

pub use std::*;

pub mod time {
    pub use std::time::Duration;

    #[derive(Clone, Copy, Debug)]
    pub struct Instant;

    impl Instant {
        pub fn now() -> Self {
            Self
        }

        pub fn elapsed(&self) -> Duration {
            unimplemented!("the adapter sets no target block time")
        }
    }
}
