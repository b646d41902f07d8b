//! An in-memory cluster with message loss, corrupted messages, power losses and restarts.

use std::collections::{BTreeMap, HashMap};

use nerova_core::message::{HEADER_LENGTH, PRECOMMIT};
use nerova_core::storage::FILE_COUNT;
use nerova_core::{Destination, Node};

use crate::fixtures::{Effect, FileOperation, Random, RecordingHost, Step, encode_genesis, encode_transaction};

const ADDRESSES: [&str; 7] = ["n0", "n1", "n2", "n3", "n4", "alice", "bob"];
const NODE_COUNT: usize = 5;
const FAULT_DURATION_MS: u64 = 20_000;
const RECOVERY_TIMEOUT_MS: u64 = 60_000;

enum Event {
    Start,
    Message { peer: u16, message: Vec<u8> },
    Timer(u16),
    Submit,
}

#[derive(Default)]
struct DiskFile {
    durable: Vec<u8>,
    unsynced: Vec<FileOperation>,
}

impl DiskFile {
    fn sync_operations(&mut self) {
        self.unsynced.drain(..).for_each(|operation| operation.apply_to(&mut self.durable));
    }

    /// Keeps a prefix of the unsynced operations, and may tear the last write.
    fn lose_power(&mut self, random: &mut Random) {
        self.unsynced.truncate(random.draw_below(self.unsynced.len() as u64 + 1) as usize);
        if let Some(FileOperation::Write(_, bytes)) = self.unsynced.last_mut()
            && random.draw_below(2) == 0
        {
            bytes.truncate(random.draw_below(bytes.len() as u64) as usize);
        }
        self.sync_operations();
    }
}

#[derive(Default)]
struct Machine {
    node: Option<Node<RecordingHost>>,
    files: [DiskFile; FILE_COUNT],
    deadlines: HashMap<u16, u64>,
    finalized_height: u64,
}

#[derive(Default)]
struct Cluster {
    random: Random,
    now: u64,
    genesis: Vec<u8>,
    machines: [Machine; NODE_COUNT],
    /// Keyed by time and sequence number.
    events: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
    finalized_values: HashMap<u64, Vec<u8>>,
    /// Keyed by sender and header.
    signed_messages: HashMap<(usize, Vec<u8>), Vec<u8>>,
    crash_count: usize,
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let nodes: Vec<_> = ADDRESSES.into_iter().zip([10, 10, 10, 10, 0]).collect();
        let accounts = ADDRESSES.map(|address| (address, 1000));
        let genesis = encode_genesis(50, 4, &nodes, &accounts);
        let mut cluster = Self { random: Random(seed), genesis, ..Self::default() };
        for index in 0..NODE_COUNT {
            cluster.schedule_event(0, index, Event::Start);
            cluster.schedule_event(0, index, Event::Submit);
        }
        cluster
    }

    fn schedule_event(&mut self, delay_ms: u64, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now + delay_ms, self.event_count), (index, event));
    }

    fn draw_fault(&mut self, one_in: u64) -> bool {
        self.now < FAULT_DURATION_MS && self.random.draw_below(one_in) == 0
    }

    fn generate_transaction(&mut self) -> Vec<u8> {
        let random = &mut self.random;
        let (other, amount) = (random.choose_item(&ADDRESSES), random.choose_item(&[0, 1, 5, 10, 500, u64::MAX]));
        let steps =
            [Step::Transfer(other, amount), Step::Bond(other, amount), Step::Unbond(amount), Step::Close(other)];
        let steps: Vec<_> = (0..=random.draw_below(2)).map(|_| random.choose_item(&steps)).collect();
        encode_transaction(random.choose_item(&ADDRESSES), random.draw_below(5), random.draw_below(3), u64::MAX, &steps)
    }

    fn handle_next_event(&mut self) {
        let ((time, _), (index, event)) = self.events.pop_first().unwrap();
        self.now = time;
        let transaction = matches!(event, Event::Submit).then(|| {
            self.schedule_event(500, index, Event::Submit);
            self.generate_transaction()
        });
        let machine = &mut self.machines[index];
        if let Event::Start = event {
            let host = RecordingHost { random: Random(self.event_count), ..RecordingHost::default() };
            let files = machine.files.each_ref().map(|file| file.durable.clone());
            machine.node = Some(Node::start(host, index, &self.genesis, &files).unwrap());
        }
        let Some(node) = &mut machine.node else { return };
        node.host.wall_clock = time;
        match (event, transaction) {
            (Event::Message { peer, message }, _) => node.handle_message(peer, &message),
            (Event::Timer(timer_id), _) if machine.deadlines.get(&timer_id) == Some(&time) => {
                machine.deadlines.remove(&timer_id);
                node.handle_timer(timer_id);
            }
            (_, Some(transaction)) => node.submit_transaction(&transaction),
            _ => {}
        }
        for effect in std::mem::take(&mut node.host.effects) {
            if self.draw_fault(200) {
                return self.crash_machine(index);
            }
            self.apply_effect(index, effect);
        }
    }

    fn crash_machine(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.node = None;
        machine.deadlines.clear();
        machine.files.iter_mut().for_each(|file| file.lose_power(&mut self.random));
        self.crash_count += 1;
        let downtime_ms = self.random.choose_item(&[1, 50, 300, 3000]);
        self.schedule_event(downtime_ms, index, Event::Start);
    }

    fn apply_effect(&mut self, index: usize, effect: Effect) {
        let machine = &mut self.machines[index];
        match effect {
            Effect::Send(destination, message) => self.route_message(index, destination, &message),
            Effect::SetTimer(timer_id, delay_ms) => {
                machine.deadlines.insert(timer_id, self.now + delay_ms);
                self.schedule_event(delay_ms, index, Event::Timer(timer_id));
            }
            Effect::CancelTimer(timer_id) => drop(machine.deadlines.remove(&timer_id)),
            Effect::File(file, operation) => machine.files[file].unsynced.push(operation),
            Effect::Sync(file) => machine.files[file].sync_operations(),
            Effect::Finalize { height, value, .. } => {
                assert!(height <= machine.finalized_height + 1, "node {index} skipped a height before {height}");
                machine.finalized_height = machine.finalized_height.max(height);
                let expected = self.finalized_values.entry(height).or_insert_with(|| value.clone());
                assert_eq!(value, *expected, "node {index} diverged at height {height}");
            }
            Effect::State(_) => {}
        }
    }

    fn route_message(&mut self, sender: usize, destination: Destination, message: &[u8]) {
        if message[0] <= PRECOMMIT {
            let key = (sender, message[..HEADER_LENGTH].to_vec());
            let first = self.signed_messages.entry(key).or_insert_with(|| message.to_vec());
            assert_eq!(first, message, "node {sender} equivocated");
        }
        for index in 0..NODE_COUNT {
            let is_recipient = [Destination::AllPeers, Destination::Peer(index as u16)].contains(&destination);
            if index == sender || !is_recipient || self.draw_fault(8) {
                continue;
            }
            let mut message = message.to_vec();
            if self.draw_fault(10) {
                self.corrupt_message(&mut message);
            }
            let delay_ms = if self.draw_fault(10) { self.random.draw_below(1000) } else { self.random.draw_below(20) };
            self.schedule_event(delay_ms, index, Event::Message { peer: sender as u16, message });
        }
    }

    fn corrupt_message(&mut self, message: &mut Vec<u8>) {
        let offset = self.random.draw_below(message.len() as u64) as usize;
        match self.random.draw_below(3) {
            0 => message.truncate(offset),
            1 => message[offset] = self.random.draw_below(256) as u8,
            _ => message[offset..].iter_mut().take(8).for_each(|byte| *byte = 0xFF),
        }
    }
}

#[test]
fn cluster_agrees_under_faults_and_then_progresses() {
    for seed in 0..50 {
        let mut cluster = Cluster::new(seed);
        while cluster.now < FAULT_DURATION_MS {
            cluster.handle_next_event();
        }
        assert!(cluster.crash_count > 0, "seed {seed} caused no crash");
        let target_height = cluster.finalized_values.len() as u64 + 5;
        while cluster.machines.iter().any(|machine| machine.finalized_height < target_height) {
            let has_timed_out = cluster.now > FAULT_DURATION_MS + RECOVERY_TIMEOUT_MS;
            assert!(!has_timed_out, "seed {seed} stalled below height {target_height}");
            cluster.handle_next_event();
        }
    }
}
