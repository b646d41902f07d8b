//! Section 9: the four files and their frames.

use crate::block::{Block, Commit, MAX_BLOCK_LENGTH};
use crate::codec::{Reader, Writer, decode_exact};
use crate::hash::hash64;
use crate::host::Host;
use crate::ledger::Ledger;
use crate::vote::{Support, VoteList, read_vote_list};

pub const FILE_COUNT: usize = 4;
pub const LOG_FILE: usize = 0;
pub const BLOCK_FILE: usize = 1;
pub const SNAPSHOT_FILES: [usize; 2] = [2, 3];

const FRAME_HEADER_LENGTH: usize = 12;
const CHECKSUM_KEY: u64 = 7;
const MESSAGE_RECORD: u8 = 1;
const LOCK_RECORD: u8 = 2;
const SNAPSHOT_INTERVAL: u64 = 4;

/// Iterates over the payloads of `file`, up to the first frame that is incomplete or has a wrong checksum.
pub fn read_frames(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader { remaining: file };
    std::iter::from_fn(move || {
        let (length, checksum) = (reader.read_u32()?, reader.read_u64()?);
        let payload = reader.read_slice(length as usize)?;
        (checksum == hash64(CHECKSUM_KEY, payload)).then_some(payload)
    })
    .fuse()
}

/// Replaces the content of `frame` with one frame, whose payload `encode_payload` appends.
fn build_frame(frame: &mut Vec<u8>, encode_payload: impl FnOnce(&mut Vec<u8>)) {
    frame.clear();
    frame.extend_from_slice(&[0; FRAME_HEADER_LENGTH]);
    encode_payload(frame);
    let (header, payload) = frame.split_at_mut(FRAME_HEADER_LENGTH);
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&hash64(CHECKSUM_KEY, payload).to_le_bytes());
}

fn get_frame_length(payload: &[u8]) -> u64 {
    (FRAME_HEADER_LENGTH + payload.len()) as u64
}

pub(crate) fn decode_commit(payload: &[u8]) -> Option<(Commit<'_>, Block<'_>)> {
    let commit = decode_exact(payload, Commit::read)?;
    let block = Block::decode(commit.block)?;
    Some((commit, block))
}

pub(crate) enum LogRecord<'a> {
    Message(&'a [u8]),
    Lock { height: u64, round: u32, justification: VoteList<'a>, block: &'a [u8] },
}

impl<'a> LogRecord<'a> {
    pub fn decode(payload: &'a [u8]) -> Option<Self> {
        match payload.split_first()? {
            (&MESSAGE_RECORD, message) => Some(Self::Message(message)),
            (&LOCK_RECORD, fields) => decode_exact(fields, |reader| {
                Some(Self::Lock {
                    height: reader.read_u64()?,
                    round: reader.read_u32()?,
                    justification: read_vote_list(reader)?,
                    block: reader.read_bytes(MAX_BLOCK_LENGTH)?,
                })
            }),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Storage {
    log_length: u64,
    block_file_length: u64,
    /// The payloads of the block file. A host cannot read files after the start, and catch-up needs them.
    commits: Vec<Box<[u8]>>,
    /// The file and height of the newest snapshot.
    pub newest_snapshot: Option<(usize, u64)>,
    frame: Vec<u8>,
}

impl Storage {
    /// Step 1 of starting. A frame of the block file that is no commit of its height counts as corrupt.
    pub fn open(host: &mut impl Host, files: &[Vec<u8>; FILE_COUNT]) -> Self {
        let mut storage =
            Self { log_length: read_frames(&files[LOG_FILE]).map(get_frame_length).sum(), ..Self::default() };
        for (payload, height) in read_frames(&files[BLOCK_FILE]).zip(1..) {
            if decode_commit(payload).is_none_or(|(_, block)| block.height != height) {
                break;
            }
            storage.block_file_length += get_frame_length(payload);
            storage.commits.push(payload.into());
        }
        let intact_lengths = [(LOG_FILE, storage.log_length), (BLOCK_FILE, storage.block_file_length)];
        for (file, length) in intact_lengths {
            if length < files[file].len() as u64 {
                host.truncate_file(file, length);
            }
        }
        for (file, length) in intact_lengths {
            if length > 0 {
                host.sync_file(file);
            }
        }
        storage
    }

    pub fn append_message(&mut self, host: &mut impl Host, message: &[u8]) {
        self.append_log_record(host, |payload| {
            payload.push(MESSAGE_RECORD);
            payload.extend_from_slice(message);
        });
    }

    pub fn append_lock(&mut self, host: &mut impl Host, justification: &Support, block: &[u8]) {
        self.append_log_record(host, |payload| {
            payload.push(LOCK_RECORD);
            payload.put_u64(justification.subject.height);
            payload.put_u32(justification.subject.round);
            justification.encode_votes(payload);
            payload.put_bytes(block);
        });
    }

    fn append_log_record(&mut self, host: &mut impl Host, encode_payload: impl FnOnce(&mut Vec<u8>)) {
        build_frame(&mut self.frame, encode_payload);
        host.write_file(LOG_FILE, self.log_length, &self.frame);
        self.log_length += self.frame.len() as u64;
    }

    pub fn sync_log(&self, host: &mut impl Host) {
        host.sync_file(LOG_FILE);
    }

    pub fn truncate_log(&mut self, host: &mut impl Host) {
        host.truncate_file(LOG_FILE, 0);
        self.log_length = 0;
    }

    /// Appends the commit to the block file and syncs it.
    pub fn append_commit(&mut self, host: &mut impl Host, block: &[u8], certificate: &Support) {
        build_frame(&mut self.frame, |payload| {
            payload.put_bytes(block);
            certificate.encode_certificate(payload);
        });
        host.write_file(BLOCK_FILE, self.block_file_length, &self.frame);
        host.sync_file(BLOCK_FILE);
        self.block_file_length += self.frame.len() as u64;
        self.commits.push(self.frame[FRAME_HEADER_LENGTH..].into());
    }

    pub fn get_commit(&self, height: u64) -> Option<&[u8]> {
        let index = usize::try_from(height.checked_sub(1)?).ok()?;
        self.commits.get(index).map(|commit| &**commit)
    }

    pub fn write_snapshot_if_due(&mut self, host: &mut impl Host, ledger: &Ledger) {
        let [first_file, second_file] = SNAPSHOT_FILES;
        let (newest_file, newest_height) = self.newest_snapshot.unwrap_or((second_file, 0));
        if ledger.tip.height < newest_height + SNAPSHOT_INTERVAL {
            return;
        }
        let file = if newest_file == first_file { second_file } else { first_file };
        build_frame(&mut self.frame, |payload| ledger.encode_snapshot(payload));
        host.truncate_file(file, 0);
        host.write_file(file, 0, &self.frame);
        host.sync_file(file);
        self.newest_snapshot = Some((file, ledger.tip.height));
    }
}
