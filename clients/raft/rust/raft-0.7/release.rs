//! What is particular to release 0.7 of the crate.

use raft::eraftpb::{ConfChange, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType, Message, Snapshot};
use raft::{Config, GetEntriesContext, RaftState, RawNode, Result};
use raft_proto::ConfChangeI;

use crate::node::Node;
use crate::storage::{Storage, create_record};
use crate::wire::decode_protobuf;

#[link(wasm_import_module = "wasi_snapshot_preview1")]
unsafe extern "C" {
    fn random_get(buffer: *mut u8, length: usize) -> i32;
}

fn fill_random(buffer: &mut [u8]) -> std::result::Result<(), getrandom::Error> {
    // SAFETY: the call writes only within `buffer`.
    let errno = unsafe { random_get(buffer.as_mut_ptr(), buffer.len()) };
    if errno == 0 { Ok(()) } else { Err(getrandom::Error::UNEXPECTED) }
}

getrandom::register_custom_getrandom!(fill_random);

impl raft::Storage for Storage {
    fn initial_state(&self) -> Result<RaftState> {
        Ok(self.get_initial_state())
    }

    fn entries(&self, low: u64, high: u64, size: impl Into<Option<u64>>, _: GetEntriesContext) -> Result<Vec<Entry>> {
        let mut entries = self.get_entries(low, high)?;
        raft::util::limit_size(&mut entries, size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> Result<u64> {
        self.get_term(index)
    }

    fn first_index(&self) -> Result<u64> {
        Ok(self.get_first_index())
    }

    fn last_index(&self) -> Result<u64> {
        Ok(self.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> Result<Snapshot> {
        Ok(self.applied.clone())
    }
}

pub fn create_raw_node(config: &Config, storage: Storage) -> RawNode<Storage> {
    RawNode::new(config, storage, &slog::Logger::root(slog::Discard, slog::o!())).expect("config is valid")
}

pub fn step_message(raw: &mut RawNode<Storage>, message: Message) -> Result<()> {
    raw.step(message)
}

/// Handles the next `Ready`, and returns whether there was one.
pub fn handle_ready(node: &mut Node) -> bool {
    if !node.raw.has_ready() {
        return false;
    }
    let mut ready = node.raw.ready();
    node.send_messages(ready.take_messages());
    let entries = ready.take_entries();
    node.persist_record(create_record(ready.hs(), entries, ready.snapshot()), ready.must_sync());
    node.send_messages(ready.take_persisted_messages());
    node.apply_queue.extend(ready.take_committed_entries());
    let mut light_ready = node.raw.advance_append(ready);
    if light_ready.commit_index().is_some() {
        node.persist_record(create_record(Some(&node.raw.raft.hard_state()), vec![], &Snapshot::new()), false);
    }
    node.send_messages(light_ready.take_messages());
    node.apply_queue.extend(light_ready.take_committed_entries());
    true
}

pub fn advance_applied(raw: &mut RawNode<Storage>, index: u64) {
    raw.advance_apply_to(index);
}

fn decode_change(entry: &Entry) -> ConfChangeV2 {
    match entry.get_entry_type() {
        EntryType::EntryConfChange => decode_protobuf::<ConfChange>(&entry.data).into_v2(),
        _ => decode_protobuf(&entry.data),
    }
}

pub fn list_changes(entry: &Entry) -> Vec<(ConfChangeType, u64)> {
    decode_change(entry).changes.iter().map(|single| (single.change_type, single.node_id)).collect()
}

pub fn apply_change(raw: &mut RawNode<Storage>, entry: &Entry) -> ConfState {
    raw.apply_conf_change(&decode_change(entry)).expect("a committed membership change is valid")
}

pub fn create_members(voters: Vec<u64>, learners: Vec<u64>) -> ConfState {
    ConfState { voters, learners, ..ConfState::default() }
}

pub fn get_voters(members: &ConfState) -> &[u64] {
    &members.voters
}

pub fn is_joint(members: &ConfState) -> bool {
    !members.voters_outgoing.is_empty()
}
