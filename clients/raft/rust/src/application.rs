//! The replicated application: its workload, and its state machine.

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState, Entry, EntryType, MessageType};
use raft::{INVALID_ID, StateRole};

use crate::abi::{FINALIZE, emit_record};
use crate::node::Node;
use crate::release;
use crate::storage::{create_record, create_snapshot};
use crate::wire::{create_mask, encode_protobuf, encode_value};

const JOINT_CHANGE: i32 = 2;

/// The validation that the library leaves to its application.
fn leaves_voter(members: &ConfState, entry: &Entry) -> bool {
    let mut voters = create_mask(release::get_voters(members));
    for (change_type, id) in release::list_changes(entry) {
        voters = voters & !create_mask(&[id]) | u64::from(change_type == ConfChangeType::AddNode) << (id - 1);
    }
    voters != 0
}

impl Node {
    /// Extends the log to the last height, then adds every absent node so that it gets there too.
    pub fn propose_workload(&mut self) {
        let (storage, raft) = (self.get_storage(), &self.raw.raft);
        let (last_index, members) = (storage.get_last_index(), storage.get_members());
        let present = create_mask(release::get_voters(members)) | create_mask(&members.learners);
        let node_id = u64::from(present.trailing_ones()) + 1;
        if last_index < self.genesis.last_height {
            if last_index - raft.raft_log.committed < self.genesis.window {
                self.propose_entry(EntryType::EntryNormal as i32, vec![raft.id as u8]);
            }
        } else if last_index == storage.get_applied_index() && node_id <= self.genesis.node_count {
            if release::is_joint(members) {
                self.propose_entry(JOINT_CHANGE, vec![]);
            } else {
                let mut change = ConfChange::new();
                (change.change_type, change.node_id) = (ConfChangeType::AddLearnerNode, node_id);
                self.propose_entry(EntryType::EntryConfChange as i32, encode_protobuf(&change));
            }
        }
    }

    pub fn apply_entries(&mut self) {
        if self.stall_ticks == 0 {
            for entry in std::mem::take(&mut self.apply_queue) {
                self.apply_entry(&entry);
            }
        }
        // A snapshot advances the index during a stall too.
        let index = self.get_storage().get_applied_index();
        if index > self.raw.raft.raft_log.applied {
            release::advance_applied(&mut self.raw, index);
        }
    }

    fn apply_entry(&mut self, entry: &Entry) {
        let mut members = self.get_storage().get_members().clone();
        if entry.get_entry_type() != EntryType::EntryNormal && leaves_voter(&members, entry) {
            members = release::apply_change(&mut self.raw, entry);
            // The crate leaves it to the application to stop a leader that is no longer a voter.
            let raft = &mut self.raw.raft;
            if raft.state == StateRole::Leader && !raft.promotable() {
                raft.become_follower(raft.term, INVALID_ID);
            }
        }
        let value = encode_value(entry.term, entry.get_entry_type(), &entry.data);
        self.raw.mut_store().applied = create_snapshot(entry.index, entry.term, members, value);
        self.report_applied();
        if entry.index.checked_rem(self.genesis.snapshot_interval) == Some(0) {
            let mut record = create_record(None, vec![], &self.get_storage().applied);
            record.msg_type = MessageType::MsgSnapshot;
            self.raw.mut_store().save_record(record, false);
        }
    }

    pub fn report_applied(&self) {
        let applied = &self.get_storage().applied;
        emit_record(FINALIZE, 0, &[applied.get_metadata().index, applied.data.len() as u64], &applied.data);
    }
}
