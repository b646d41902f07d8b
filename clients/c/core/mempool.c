#include "mempool.h"

#include <stdlib.h>

#include "hash.h"
#include "transaction.h"

/* Returns `mempool->count` if no entry has the bytes `encoded`. */
static size_t find_entry(const Mempool *mempool, Bytes encoded, uint64_t fingerprint) {
    size_t index = 0;
    for (; index < mempool->count; index++) {
        const MempoolEntry *entry = &mempool->entries[index];
        if (entry->fingerprint == fingerprint && entry->length == encoded.length &&
            memcmp(entry->data, encoded.data, encoded.length) == 0) {
            break;
        }
    }
    return index;
}

bool mempool_admit(Mempool *mempool, Bytes encoded, const Accounts *accounts,
                   uint64_t last_block_timestamp) {
    Transaction transaction;
    if (encoded.length > MAX_TRANSACTION_LENGTH || mempool->count == MEMPOOL_CAPACITY ||
        !decode_transaction(encoded, &transaction)) {
        return false;
    }
    uint64_t fingerprint = hash64(0, encoded);
    if (find_entry(mempool, encoded, fingerprint) < mempool->count) {
        return false;
    }
    if (transaction.expiry < last_block_timestamp) {
        return false;
    }
    const Account *sender = find_account(accounts, &transaction.sender);
    if (sender != NULL && transaction.nonce < sender->nonce) {
        return false;
    }
    uint8_t *copy = memcpy(resize_memory(NULL, encoded.length), encoded.data, encoded.length);
    mempool->entries[mempool->count++] = (MempoolEntry){fingerprint, copy, encoded.length};
    return true;
}

void mempool_remove_included(Mempool *mempool, const Block *block) {
    for (size_t position = 0; position < block->transaction_count; position++) {
        Bytes encoded = block->transactions[position];
        size_t index = find_entry(mempool, encoded, hash64(0, encoded));
        if (index < mempool->count) {
            MempoolEntry *entry = &mempool->entries[index];
            free(entry->data);
            mempool->count--;
            memmove(entry, entry + 1, (mempool->count - index) * sizeof *entry);
        }
    }
}

void mempool_write_transactions(const Mempool *mempool, Buffer *buffer) {
    size_t count =
        mempool->count < MAX_BLOCK_TRANSACTIONS ? mempool->count : MAX_BLOCK_TRANSACTIONS;
    write_varint(buffer, count);
    for (size_t index = 0; index < count; index++) {
        write_bytes(buffer, (Bytes){mempool->entries[index].data, mempool->entries[index].length});
    }
}

void mempool_free(Mempool *mempool) {
    for (size_t index = 0; index < mempool->count; index++) {
        free(mempool->entries[index].data);
    }
}
