#include "recovery.h"

#include "chain.h"
#include "receive.h"

static bool decode_commit_and_block(Bytes encoded, Commit *commit, Block *block) {
    return decode_commit(encoded, commit) && decode_block(commit->block, block);
}

/* Returns the length of the intact frames. */
static size_t scan_log(Bytes file) {
    Bytes rest = file;
    Bytes payload;
    while (read_frame(&rest, &payload)) {
    }
    return file.length - rest.length;
}

/* Caches the commits, and returns their length in the file. A frame that is not the commit of the
 * next height counts as corrupt. */
static size_t scan_block_file(Storage *storage, Bytes file) {
    size_t intact_length = 0;
    Bytes rest = file;
    Bytes payload;
    Commit commit;
    Block block;
    while (read_frame(&rest, &payload) && decode_commit_and_block(payload, &commit, &block) &&
           block.height == storage->commit_count + 1) {
        storage_cache_commit(storage, payload);
        intact_length = file.length - rest.length;
    }
    return intact_length;
}

static void repair_files(Storage *storage, const Bytes files[FILE_COUNT]) {
    storage->log_length = scan_log(files[FILE_LOG]);
    storage->block_file_length = scan_block_file(storage, files[FILE_BLOCKS]);
    if (storage->log_length < files[FILE_LOG].length) {
        host_truncate_file(storage->host, FILE_LOG, storage->log_length);
    }
    if (storage->block_file_length < files[FILE_BLOCKS].length) {
        host_truncate_file(storage->host, FILE_BLOCKS, storage->block_file_length);
    }
    /* A frame that survived a process crash may not be durable yet. */
    if (storage->log_length > 0) {
        host_sync_file(storage->host, FILE_LOG);
    }
    if (storage->block_file_length > 0) {
        host_sync_file(storage->host, FILE_BLOCKS);
    }
}

/* Loads the snapshot in `contents` if it is newer than the ledger, and its height is in the block
 * file. */
static void load_snapshot(Node *node, FileId file, Bytes contents) {
    Bytes payload;
    if (!read_frame(&contents, &payload)) {
        return;
    }
    Reader reader = make_reader(payload);
    uint64_t height = read_u64(&reader);
    if (height > node->ledger.height && height <= node->storage.commit_count &&
        ledger_load_snapshot(&node->ledger, payload)) {
        node->storage.snapshot_height = height;
        node->storage.snapshot_file = file;
    }
}

static void replay_commits(Node *node) {
    uint64_t last_height = node->storage.commit_count;
    if (last_height == 0) {
        return;
    }
    Commit commit = {0};
    Block block = {0};
    for (uint64_t height = node->ledger.height + 1; height <= last_height; height++) {
        decode_commit_and_block(storage_get_commit(&node->storage, height), &commit, &block);
        execute_decided_block(node, &block, compute_block_id(commit.block));
    }

    /* A snapshot may cover the last commit, and it holds none of these values. */
    decode_commit_and_block(storage_get_commit(&node->storage, last_height), &commit, &block);
    node->height = last_height + 1;
    node->last_block_id = compute_block_id(commit.block);
    node->last_block_timestamp = block.timestamp;
    VoteSubject subject = {MESSAGE_PRECOMMIT, last_height, commit.certificate.round,
                           node->last_block_id};
    collect_support(&node->last_certificate, subject, commit.certificate.votes, &node->genesis,
                    &node->ledger.last_validators);
}

static ConsensusStep get_step_after(uint8_t message_type) {
    switch (message_type) {
    case MESSAGE_PROPOSAL:
        return PROPOSE;
    case MESSAGE_PREVOTE:
        return PREVOTE;
    default:
        return PRECOMMIT;
    }
}

static void replay_logged_message(Node *node, Bytes encoded) {
    Message message;
    if (!decode_message(encoded, &message) || message.type > MESSAGE_PRECOMMIT ||
        message.height != node->height || !is_message_acceptable(node, &message)) {
        return;
    }
    write_bytes(&node->published, encoded);
    store_signed_message(node, &message);
    node->round = message.round;
    node->step = get_step_after(message.type);
}

static void replay_logged_lock(Node *node, Reader *reader) {
    uint64_t height = read_u64(reader);
    uint32_t round = read_u32(reader);
    Bytes justification = read_vote_list(reader);
    Bytes block = read_bytes(reader, MAX_BLOCK_LENGTH);
    if (!reader_is_complete(reader) || height != node->height) {
        return;
    }
    node->locked_round = round;
    node->locked_id = compute_block_id(block);
    node->valid_round = round;
    write_raw(buffer_reset(&node->valid_block), block);
    VoteSubject subject = {MESSAGE_PREVOTE, height, round, node->locked_id};
    collect_support(&node->valid_justification, subject, justification, &node->genesis,
                    get_validators(node));
}

static void replay_log(Node *node, Bytes log) {
    Bytes payload;
    while (read_frame(&log, &payload)) {
        Reader reader = make_reader(payload);
        uint8_t kind = read_u8(&reader);
        if (kind == LOG_MESSAGE) {
            replay_logged_message(node, reader.rest);
        } else if (kind == LOG_LOCK) {
            replay_logged_lock(node, &reader);
        }
    }
}

static void resume_timers(Node *node) {
    if (node->step == PAUSE) {
        start_timer(&node->timers, TIMER_PAUSE, 0);
        return;
    }
    if (node->step == PROPOSE) {
        start_timer(&node->timers, TIMER_PROPOSE, node->round);
    }
    start_timer(&node->timers, TIMER_RESEND, node->round);
}

void recover_node(Node *node, const Bytes files[FILE_COUNT]) {
    repair_files(&node->storage, files);

    load_snapshot(node, FILE_SNAPSHOT_A, files[FILE_SNAPSHOT_A]);
    load_snapshot(node, FILE_SNAPSHOT_B, files[FILE_SNAPSHOT_B]);
    replay_commits(node);
    storage_write_snapshot_if_due(&node->storage, &node->ledger);

    replay_log(node, files[FILE_LOG]);
    resume_timers(node);
}
