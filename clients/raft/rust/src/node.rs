//! Drives one `RawNode`. The errors of `step` are ignored: they only say that an input was dropped.

use protobuf::ProtobufEnum;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use raft::{Config, RawNode, SnapshotStatus, StateRole};

use crate::abi::{SEND, SET_TIMER, STATE, emit_record};
use crate::release;
use crate::storage::Storage;
use crate::wire::{Genesis, decode_envelope, encode_envelope, set_bytes};

const TICK_MS: u64 = 100;
const HEARTBEAT_TICKS: usize = 2;
const MAX_BATCH_SIZE: u64 = 4096;

// Commands. The lower ones propose an entry of that type.
const TRANSFER: u8 = 3;
const CAMPAIGN: u8 = 4;
const STALL: u8 = 5;

pub struct Node {
    pub genesis: Genesis,
    pub raw: RawNode<Storage>,
    /// Committed entries, which wait while `stall_ticks` is positive.
    pub apply_queue: Vec<Entry>,
    pub stall_ticks: u8,
    /// By node index, the ticks until the last snapshot sent to it counts as lost, or 0.
    snapshot_ticks: Vec<u64>,
    reported_state: [u64; 2],
}

impl Node {
    pub fn start(id: u64, genesis: Genesis, file: &[u8]) -> Self {
        let storage = Storage::recover(&genesis, file);
        let config = Config {
            id,
            election_tick: genesis.election_ticks as usize,
            heartbeat_tick: HEARTBEAT_TICKS,
            applied: storage.get_applied_index(),
            max_size_per_msg: if genesis.batches_entries { MAX_BATCH_SIZE } else { 0 },
            max_inflight_msgs: genesis.max_inflight as usize,
            check_quorum: genesis.checks_quorum,
            pre_vote: genesis.has_pre_vote,
            ..Config::default()
        };
        let raw = release::create_raw_node(&config, storage);
        let mut node = Self {
            snapshot_ticks: vec![0; genesis.node_count as usize],
            genesis,
            raw,
            apply_queue: vec![],
            stall_ticks: 0,
            reported_state: [0; 2],
        };
        node.report_applied();
        // Nodes that tick in phase would split every vote.
        emit_record(SET_TIMER, 0, &[1 + id * 37 % TICK_MS], &[]);
        if file.is_empty() && id == node.genesis.first_candidate {
            node.start_campaign();
        }
        node
    }

    pub fn get_storage(&self) -> &Storage {
        &self.raw.raft.raft_log.store
    }

    pub fn handle_message(&mut self, data: &[u8]) {
        if let Some(message) = decode_envelope(data).filter(|message| message.to == self.raw.raft.id) {
            let _ = release::step_message(&mut self.raw, message);
        }
    }

    pub fn handle_tick(&mut self) {
        emit_record(SET_TIMER, 0, &[TICK_MS], &[]);
        self.stall_ticks = self.stall_ticks.saturating_sub(1);
        if self.raw.raft.state == StateRole::Leader {
            self.propose_workload();
        }
        self.report_lost_snapshots();
        self.raw.tick();
    }

    /// Reports each timeout. The library ignores that if the receiver has responded.
    fn report_lost_snapshots(&mut self) {
        for (ticks, id) in self.snapshot_ticks.iter_mut().zip(1..) {
            if *ticks == 1 {
                self.raw.report_snapshot(id, SnapshotStatus::Failure);
            }
            *ticks = ticks.saturating_sub(1);
        }
    }

    pub fn handle_command(&mut self, command: &[u8]) {
        match *command {
            [TRANSFER, id] => self.raw.transfer_leader(id.into()),
            [CAMPAIGN, ..] => self.start_campaign(),
            [STALL, ticks] => self.stall_ticks = ticks,
            [kind, ref data @ ..] => self.propose_entry(kind.into(), data.to_vec()),
            [] => {}
        }
    }

    /// Unlike its election timer, the crate's `campaign` does not check that the node is a voter.
    fn start_campaign(&mut self) {
        if self.raw.raft.promotable() {
            let _ = self.raw.campaign();
        }
    }

    /// Drops an entry whose type `kind` the release lacks.
    pub fn propose_entry(&mut self, kind: i32, data: Vec<u8>) {
        if let Some(entry_type) = EntryType::from_i32(kind) {
            let mut message = Message::new();
            (message.msg_type, message.from) = (MessageType::MsgPropose, self.raw.raft.id);
            let entry = message.entries.push_default();
            entry.entry_type = entry_type;
            set_bytes(&mut entry.data, data);
            let _ = self.raw.step(message);
        }
    }

    /// Does all the work that the last input caused.
    pub fn process_ready(&mut self) {
        loop {
            self.apply_entries();
            if !release::handle_ready(self) {
                return self.report_state();
            }
        }
    }

    /// Syncs only if the library requires it, or for a snapshot.
    pub fn persist_record(&mut self, record: Message, must_sync: bool) {
        let has_snapshot = record.has_snapshot();
        self.raw.mut_store().save_record(record, must_sync || has_snapshot);
        if has_snapshot {
            self.apply_queue.clear();
            self.report_applied();
        }
    }

    pub fn send_messages(&mut self, messages: Vec<Message>) {
        let (height, round) = self.get_position();
        for message in &messages {
            emit_record(SEND, (message.to - 1) as u16, &[], &encode_envelope(message, height, round));
            if message.get_msg_type() == MessageType::MsgSnapshot {
                self.snapshot_ticks[message.to as usize - 1] = self.genesis.election_ticks;
            }
        }
    }

    fn get_position(&self) -> (u64, u32) {
        let raft = &self.raw.raft;
        let round = raft.term - self.get_storage().applied.get_metadata().term;
        ((raft.raft_log.committed + 1).min(self.genesis.last_height), round as u32)
    }

    fn report_state(&mut self) {
        let (height, round) = self.get_position();
        let members = self.get_storage().get_members();
        let changes = self.apply_queue.iter().filter(|entry| entry.get_entry_type() != EntryType::EntryNormal);
        let code = self.raw.raft.state as u64
            | (changes.count().min(3) as u64) << 2
            | u64::from(release::is_joint(members)) << 4
            | u64::from(release::get_voters(members).contains(&self.raw.raft.id)) << 5;
        let state = [height, u64::from(round) | code << 32];
        if state != self.reported_state {
            self.reported_state = state;
            emit_record(STATE, 0, &state, &[]);
        }
    }
}
