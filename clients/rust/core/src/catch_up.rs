//! Section 8.5: catch-up.

use crate::block::{Block, Commit, compute_block_id};
use crate::codec::Writer;
use crate::host::{Destination, Host};
use crate::message::{BLOCKS, HEADER_LENGTH, Header, MAX_COMMITS_PER_MESSAGE, MAX_MESSAGE_LENGTH, STATUS};
use crate::node::Node;

impl<H: Host> Node<H> {
    pub(crate) fn send_status(&mut self, peer: u16) {
        let header = Header { kind: STATUS, height: self.get_height(), round: self.round };
        self.host.send_message(Destination::Peer(peer), &header.begin_message(0));
    }

    pub(crate) fn receive_status(&mut self, peer: u16, height: u64) {
        if !(1..self.get_height()).contains(&height) {
            return;
        }
        // The count of commits takes one byte.
        let mut body_length = 1;
        let mut commits = Vec::with_capacity(MAX_COMMITS_PER_MESSAGE);
        for commit in (height..).map_while(|height| self.storage.get_commit(height)).take(MAX_COMMITS_PER_MESSAGE) {
            if HEADER_LENGTH + body_length + commit.len() > MAX_MESSAGE_LENGTH {
                break;
            }
            body_length += commit.len();
            commits.push(commit);
        }
        let mut message = Header { kind: BLOCKS, height, round: 0 }.begin_message(body_length);
        message.put_count(commits.len());
        commits.iter().for_each(|commit| message.extend_from_slice(commit));
        self.host.send_message(Destination::Peer(peer), &message);
    }

    pub(crate) fn receive_blocks(&mut self, peer: u16, commits: &[Commit]) {
        let initial_height = self.get_height();
        for commit in commits {
            let Some(block) = Block::decode(commit.block) else {
                break;
            };
            let height = self.get_height();
            if block.height < height {
                continue;
            }
            let validators = &self.ledger.validators;
            if !block.is_valid(&self.ledger.tip, &self.genesis, validators) {
                break;
            }
            let block_id = compute_block_id(commit.block);
            let certificate = commit.certificate.collect_support(height, block_id, &self.genesis, validators);
            if !validators.is_quorum(certificate.signers.power) {
                break;
            }
            self.finalize_block(commit.block, &block, certificate);
        }
        if self.get_height() > initial_height {
            self.send_status(peer);
        }
    }
}
