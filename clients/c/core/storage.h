/* Framing and writes for the log, the block file and the snapshots (protocol section 9). */
#ifndef NEROVA_STORAGE_H
#define NEROVA_STORAGE_H

#include "host.h"
#include "ledger.h"
#include "votes.h"

enum { SNAPSHOT_INTERVAL = 4 };

typedef enum { LOG_MESSAGE = 1, LOG_LOCK = 2 } LogRecordKind;

typedef struct {
    Host *host;
    Buffer frame;
    uint64_t log_length, block_file_length;
    /* Copies of the block file's payloads, because a host offers no reads after the start. */
    Bytes *commits;
    size_t commit_count, commit_capacity;
    uint64_t snapshot_height;
    FileId snapshot_file; /* holds the newest snapshot */
} Storage;

void storage_initialize(Storage *storage, Host *host);
void storage_free(Storage *storage);

/* Returns false, without advancing, if the next frame is incomplete or has a wrong checksum. */
bool read_frame(Bytes *rest, Bytes *payload);

void storage_log_message(Storage *storage, Bytes message);
void storage_log_lock(Storage *storage, const VoteSet *justification, Bytes block);
void storage_sync_log(Storage *storage);
void storage_clear_log(Storage *storage);

/* Appends a commit to the block file and syncs it. */
void storage_append_commit(Storage *storage, Bytes block, const VoteSet *certificate);
/* Records an encoded commit that the block file already holds. */
void storage_cache_commit(Storage *storage, Bytes commit);
/* `height` is from 1 to `commit_count`. */
Bytes storage_get_commit(const Storage *storage, uint64_t height);

void storage_write_snapshot_if_due(Storage *storage, const Ledger *ledger);

#endif
