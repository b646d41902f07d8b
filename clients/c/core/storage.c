#include "storage.h"

#include <stdlib.h>

#include "hash.h"

enum { FRAME_HEADER_LENGTH = 12, CHECKSUM_KEY = 7, INITIAL_COMMIT_CAPACITY = 16 };

void storage_initialize(Storage *storage, Host *host) {
    *storage = (Storage){.host = host, .snapshot_file = FILE_SNAPSHOT_B};
}

void storage_free(Storage *storage) {
    for (size_t index = 0; index < storage->commit_count; index++) {
        free((void *)storage->commits[index].data);
    }
    free(storage->commits);
    buffer_free(&storage->frame);
}

bool read_frame(Bytes *rest, Bytes *payload) {
    Reader reader = make_reader(*rest);
    uint32_t length = read_u32(&reader);
    uint64_t checksum = read_u64(&reader);
    *payload = read_raw(&reader, length);
    if (reader.failed || checksum != hash64(CHECKSUM_KEY, *payload)) {
        return false;
    }
    *rest = reader.rest;
    return true;
}

/* Returns the buffer that the caller appends the payload to. */
static Buffer *begin_frame(Storage *storage) {
    buffer_extend(buffer_reset(&storage->frame), FRAME_HEADER_LENGTH);
    return &storage->frame;
}

static Bytes get_frame_payload(const Buffer *frame) {
    return (Bytes){frame->data + FRAME_HEADER_LENGTH, frame->length - FRAME_HEADER_LENGTH};
}

/* Completes the frame and writes it at `offset`. Returns the offset of its end. */
static uint64_t write_frame(Storage *storage, FileId file, uint64_t offset) {
    Buffer *frame = &storage->frame;
    Bytes payload = get_frame_payload(frame);
    store_u32(frame->data, (uint32_t)payload.length);
    store_u64(frame->data + 4, hash64(CHECKSUM_KEY, payload));
    host_write_file(storage->host, file, offset, buffer_view(frame));
    return offset + frame->length;
}

void storage_log_message(Storage *storage, Bytes message) {
    Buffer *frame = begin_frame(storage);
    write_u8(frame, LOG_MESSAGE);
    write_raw(frame, message);
    storage->log_length = write_frame(storage, FILE_LOG, storage->log_length);
}

void storage_log_lock(Storage *storage, const VoteSet *justification, Bytes block) {
    Buffer *frame = begin_frame(storage);
    write_u8(frame, LOG_LOCK);
    write_u64(frame, justification->subject.height);
    write_certificate(frame, justification);
    write_bytes(frame, block);
    storage->log_length = write_frame(storage, FILE_LOG, storage->log_length);
}

void storage_sync_log(Storage *storage) { host_sync_file(storage->host, FILE_LOG); }

void storage_clear_log(Storage *storage) {
    host_truncate_file(storage->host, FILE_LOG, 0);
    storage->log_length = 0;
}

void storage_append_commit(Storage *storage, Bytes block, const VoteSet *certificate) {
    Buffer *frame = begin_frame(storage);
    write_bytes(frame, block);
    write_certificate(frame, certificate);
    storage->block_file_length = write_frame(storage, FILE_BLOCKS, storage->block_file_length);
    host_sync_file(storage->host, FILE_BLOCKS);
    storage_cache_commit(storage, get_frame_payload(frame));
}

void storage_cache_commit(Storage *storage, Bytes commit) {
    if (storage->commit_count == storage->commit_capacity) {
        storage->commit_capacity =
            storage->commit_capacity ? 2 * storage->commit_capacity : INITIAL_COMMIT_CAPACITY;
        storage->commits =
            resize_memory(storage->commits, storage->commit_capacity * sizeof(Bytes));
    }
    uint8_t *copy = memcpy(resize_memory(NULL, commit.length), commit.data, commit.length);
    storage->commits[storage->commit_count++] = (Bytes){copy, commit.length};
}

Bytes storage_get_commit(const Storage *storage, uint64_t height) {
    return storage->commits[height - 1];
}

void storage_write_snapshot_if_due(Storage *storage, const Ledger *ledger) {
    if (ledger->height - storage->snapshot_height < SNAPSHOT_INTERVAL) {
        return;
    }
    FileId file = storage->snapshot_file == FILE_SNAPSHOT_A ? FILE_SNAPSHOT_B : FILE_SNAPSHOT_A;
    ledger_write_snapshot(ledger, begin_frame(storage));
    host_truncate_file(storage->host, file, 0);
    write_frame(storage, file, 0);
    host_sync_file(storage->host, file);
    storage->snapshot_file = file;
    storage->snapshot_height = ledger->height;
}
