//! What is particular to release 0.4 of the crate, which has no joint consensus.

use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfState, Entry, Message, Snapshot};
use raft::{Config, RaftState, RawNode, Result};

use crate::node::Node;
use crate::storage::{Storage, create_record};
use crate::wire::decode_protobuf;

const OUTGOING_VOTERS_FIELD: u32 = 3;

impl raft::Storage for Storage {
    fn initial_state(&self) -> Result<RaftState> {
        Ok(self.get_initial_state())
    }

    fn entries(&self, low: u64, high: u64, size: u64) -> Result<Vec<Entry>> {
        let mut entries = self.get_entries(low, high)?;
        raft::util::limit_size(&mut entries, size);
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

    fn snapshot(&self) -> Result<Snapshot> {
        Ok(self.applied.clone())
    }
}

pub fn create_raw_node(config: &Config, storage: Storage) -> RawNode<Storage> {
    RawNode::new(config, storage, vec![]).expect("config is valid")
}

/// Stops the node at a joint membership, which the release would misread. A joint change fails to decode.
pub fn step_message(raw: &mut RawNode<Storage>, message: Message) -> Result<()> {
    let members = message.get_snapshot().get_metadata().get_conf_state();
    assert!(!is_joint(members), "release 0.4 has no joint consensus");
    raw.step(message)
}

/// Handles the next `Ready`, and returns whether there was one.
pub fn handle_ready(node: &mut Node) -> bool {
    let queued_index = node.apply_queue.last().map_or(node.get_storage().get_applied_index(), Entry::get_index);
    if !node.raw.has_ready_since(Some(queued_index)) {
        return false;
    }
    let mut ready = node.raw.ready_since(queued_index);
    node.persist_record(create_record(ready.hs.as_ref(), ready.entries.clone(), &ready.snapshot), ready.must_sync);
    node.send_messages(std::mem::take(&mut ready.messages));
    node.apply_queue.extend(ready.committed_entries.take().unwrap_or_default());
    node.raw.advance_append(ready);
    true
}

pub fn advance_applied(raw: &mut RawNode<Storage>, index: u64) {
    raw.advance_apply(index);
}

pub fn list_changes(entry: &Entry) -> Vec<(ConfChangeType, u64)> {
    let change: ConfChange = decode_protobuf(&entry.data);
    vec![(change.change_type, change.node_id)]
}

pub fn apply_change(raw: &mut RawNode<Storage>, entry: &Entry) -> ConfState {
    let change: ConfChange = decode_protobuf(&entry.data);
    // Later releases demote a voter that is added as a learner. This one would ignore the change.
    if change.change_type == ConfChangeType::AddLearnerNode && raw.raft.prs().voters().contains_key(&change.node_id) {
        raw.raft.remove_node(change.node_id);
    }
    raw.apply_conf_change(&change)
}

pub fn create_members(nodes: Vec<u64>, learners: Vec<u64>) -> ConfState {
    let mut members = ConfState::new();
    (members.nodes, members.learners) = (nodes, learners);
    members
}

pub fn get_voters(members: &ConfState) -> &[u64] {
    &members.nodes
}

pub fn is_joint(members: &ConfState) -> bool {
    members.get_unknown_fields().get(OUTGOING_VOTERS_FIELD).is_some()
}
