//! The interface between a node and its environment.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    Peer(u16),
    AllPeers,
}

/// Section 10: the report of one finalized height.
pub struct Finalization<'a> {
    pub height: u64,
    /// The block id, then the state root.
    pub value: &'a [u8],
    /// The power of every node at the next height, by index.
    pub weights: &'a [u64],
    pub detail: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateReport {
    pub height: u64,
    pub round: u32,
    pub code: u32,
}

/// Effects must happen in call order: a file is durable before any effect that follows its sync.
pub trait Host {
    /// Returns milliseconds since 1970.
    fn read_wall_clock(&mut self) -> u64;
    fn draw_random(&mut self) -> u64;
    fn send_message(&mut self, destination: Destination, message: &[u8]);
    fn set_timer(&mut self, timer_id: u16, delay_ms: u64);
    fn cancel_timer(&mut self, timer_id: u16);
    fn write_file(&mut self, file: usize, offset: u64, bytes: &[u8]);
    fn truncate_file(&mut self, file: usize, length: u64);
    fn sync_file(&mut self, file: usize);
    fn report_finalization(&mut self, finalization: &Finalization);
    fn report_state(&mut self, state: StateReport);
}
