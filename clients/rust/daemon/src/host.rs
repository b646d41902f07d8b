//! A `Host` on the operating system's files, clock and randomness.

use std::collections::BTreeMap;
use std::fmt::{Display, Write as _};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use nerova_core::storage::FILE_COUNT;
use nerova_core::{Destination, Finalization, Host, StateReport};
use tokio::time::Instant;

use crate::network::PeerQueue;

/// Opens or creates the protocol's files, and returns them with their contents.
pub fn open_files(directory: &Path) -> io::Result<(Vec<File>, [Vec<u8>; FILE_COUNT])> {
    let mut files = Vec::new();
    let mut contents: [Vec<u8>; FILE_COUNT] = Default::default();
    for (index, content) in contents.iter_mut().enumerate() {
        let path = directory.join(index.to_string());
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.read_to_end(content)?;
        files.push(file);
    }
    File::open(directory)?.sync_all()?;
    Ok((files, contents))
}

pub struct SystemHost {
    files: Vec<File>,
    /// Indexed by node. This node's own entry is `None`.
    peer_queues: Vec<Option<Arc<PeerQueue>>>,
    deadlines: BTreeMap<u16, Instant>,
}

impl SystemHost {
    pub fn new(files: Vec<File>, peer_queues: Vec<Option<Arc<PeerQueue>>>) -> Self {
        Self { files, peer_queues, deadlines: BTreeMap::new() }
    }

    /// Returns the id and deadline of the timer that expires first.
    pub fn find_next_timer(&self) -> Option<(u16, Instant)> {
        self.deadlines.iter().map(|(&timer_id, &deadline)| (timer_id, deadline)).min_by_key(|&(_, deadline)| deadline)
    }
}

/// A node that continued after a failed write or sync could send a vote that it forgets in a restart.
fn exit_on_error<T>(result: Result<T, impl Display>, operation: impl Display) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("nerova-daemon: cannot {operation}: {error}");
        std::process::exit(1)
    })
}

fn print_report(line: &str) {
    let mut stdout = io::stdout().lock();
    exit_on_error(stdout.write_all(line.as_bytes()).and_then(|()| stdout.flush()), "write to standard output");
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}

impl Host for SystemHost {
    fn read_wall_clock(&mut self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
    }

    fn draw_random(&mut self) -> u64 {
        exit_on_error(getrandom::u64(), "read the system's randomness")
    }

    fn send_message(&mut self, destination: Destination, message: &[u8]) {
        let queues = match destination {
            Destination::Peer(index) => std::slice::from_ref(&self.peer_queues[usize::from(index)]),
            Destination::AllPeers => &self.peer_queues,
        };
        let message: Arc<[u8]> = message.into();
        for queue in queues.iter().flatten() {
            queue.push_message(Arc::clone(&message));
        }
    }

    fn set_timer(&mut self, timer_id: u16, delay_ms: u64) {
        self.deadlines.insert(timer_id, Instant::now() + Duration::from_millis(delay_ms));
    }

    fn cancel_timer(&mut self, timer_id: u16) {
        self.deadlines.remove(&timer_id);
    }

    fn write_file(&mut self, file: usize, offset: u64, bytes: &[u8]) {
        exit_on_error(self.files[file].write_all_at(bytes, offset), format_args!("write file {file}"));
    }

    fn truncate_file(&mut self, file: usize, length: u64) {
        exit_on_error(self.files[file].set_len(length), format_args!("truncate file {file}"));
    }

    fn sync_file(&mut self, file: usize) {
        exit_on_error(self.files[file].sync_data(), format_args!("sync file {file}"));
    }

    fn report_finalization(&mut self, finalization: &Finalization) {
        let weights: Vec<String> = finalization.weights.iter().map(u64::to_string).collect();
        print_report(&format!(
            "finalized height={} value={} weights={} detail={}\n",
            finalization.height,
            format_hex(finalization.value),
            weights.join(","),
            format_hex(finalization.detail),
        ));
    }

    fn report_state(&mut self, StateReport { height, round, code }: StateReport) {
        print_report(&format!("state height={height} round={round} code={code}\n"));
    }
}
