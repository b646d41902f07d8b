//! The log in memory, backed by a write-ahead log in file 0.

use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Message, MessageType, Snapshot};
use raft::{Error, RaftState, StorageError};

use crate::abi::{SYNC, TRUNCATE, WRITE, emit_record};
use crate::release;
use crate::wire::{Genesis, decode_protobuf, encode_protobuf, encode_value, list_ids, set_bytes};

#[derive(Default)]
pub struct Storage {
    /// The state machine: the last applied entry, and the membership after it. Peers get it as the
    /// snapshot, because a node rejects a snapshot that predates its addition.
    pub applied: Snapshot,
    hard_state: HardState,
    /// The last compacted entry, then the log.
    entries: Vec<Entry>,
    file_size: u64,
}

pub fn create_snapshot(index: u64, term: u64, members: ConfState, value: Vec<u8>) -> Snapshot {
    let mut snapshot = Snapshot::new();
    set_bytes(&mut snapshot.data, value);
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(members);
    snapshot
}

/// Returns the file record of one `Ready`.
pub fn create_record(hard_state: Option<&HardState>, entries: Vec<Entry>, snapshot: &Snapshot) -> Message {
    let mut record = Message::new();
    if let Some(state) = hard_state {
        (record.term, record.from, record.commit) = (state.term, state.vote, state.commit);
    }
    record.set_entries(entries.into());
    if snapshot.has_metadata() {
        record.set_snapshot(snapshot.clone());
    }
    record
}

impl Storage {
    /// Replays `file` over the genesis snapshot, and truncates a torn last record.
    pub fn recover(genesis: &Genesis, mut file: &[u8]) -> Self {
        let mut storage = Self::default();
        let members = release::create_members(list_ids(genesis.voters), list_ids(genesis.learners));
        let snapshot = create_snapshot(1, 1, members, encode_value(1, EntryType::EntryNormal, &[]));
        (storage.hard_state.term, storage.hard_state.commit) = (1, 1);
        storage.load_record(create_record(None, vec![], &snapshot));
        while let Some((length, rest)) = file.split_first_chunk()
            && let Some((record, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            storage.load_record(decode_protobuf(record));
            storage.file_size += (length.len() + record.len()) as u64;
            file = rest;
        }
        if !file.is_empty() {
            emit_record(TRUNCATE, 0, &[storage.file_size], &[]);
        }
        // A record that survived a process crash may not be durable yet.
        if storage.file_size > 0 {
            emit_record(SYNC, 0, &[], &[]);
        }
        storage
    }

    /// Appends `record` to the file, and loads it.
    pub fn save_record(&mut self, record: Message, must_sync: bool) {
        let body = encode_protobuf(&record);
        if !body.is_empty() {
            let data = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
            emit_record(WRITE, 0, &[self.file_size], &data);
            self.file_size += data.len() as u64;
        }
        if must_sync {
            emit_record(SYNC, 0, &[], &[]);
        }
        self.load_record(record);
    }

    fn load_record(&mut self, mut record: Message) {
        if record.has_snapshot() {
            self.applied = record.take_snapshot();
            let (index, term) = (self.applied.get_metadata().index, self.applied.get_metadata().term);
            if record.get_msg_type() == MessageType::MsgSnapshot {
                self.entries.drain(..self.get_offset(index));
            } else {
                self.entries = vec![Entry::new()];
                (self.entries[0].index, self.entries[0].term) = (index, term);
            }
        }
        if let Some(first) = record.entries.first() {
            self.entries.drain(self.get_offset(first.index)..);
            self.entries.extend(record.take_entries().into_vec());
        }
        if record.term != 0 {
            let state = &mut self.hard_state;
            (state.term, state.vote, state.commit) = (record.term, record.from, record.commit);
        }
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.entries[0].index) as usize
    }

    pub fn get_members(&self) -> &ConfState {
        self.applied.get_metadata().get_conf_state()
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied.get_metadata().index
    }

    pub fn get_initial_state(&self) -> RaftState {
        RaftState { hard_state: self.hard_state.clone(), conf_state: self.get_members().clone() }
    }

    pub fn get_first_index(&self) -> u64 {
        self.entries[0].index + 1
    }

    pub fn get_last_index(&self) -> u64 {
        self.entries[0].index + self.entries.len() as u64 - 1
    }

    pub fn get_term(&self, index: u64) -> raft::Result<u64> {
        if index < self.entries[0].index {
            return Err(Error::Store(StorageError::Compacted));
        }
        let entry = self.entries.get(self.get_offset(index));
        entry.map(|entry| entry.term).ok_or(Error::Store(StorageError::Unavailable))
    }

    pub fn get_entries(&self, low: u64, high: u64) -> raft::Result<Vec<Entry>> {
        if low < self.get_first_index() {
            return Err(Error::Store(StorageError::Compacted));
        }
        Ok(self.entries[self.get_offset(low)..self.get_offset(high)].to_vec())
    }
}
