/* Pending transactions, in arrival order (protocol section 7). */
#ifndef NEROVA_MEMPOOL_H
#define NEROVA_MEMPOOL_H

#include "accounts.h"
#include "message.h"

enum { MEMPOOL_CAPACITY = 256 };

typedef struct {
    uint64_t fingerprint; /* avoids most byte comparisons */
    uint8_t *data;
    size_t length;
} MempoolEntry;

typedef struct {
    size_t count;
    MempoolEntry entries[MEMPOOL_CAPACITY];
} Mempool;

/* Returns true if the transaction `encoded` was admitted. */
bool mempool_admit(Mempool *mempool, Bytes encoded, const Accounts *accounts,
                   uint64_t last_block_timestamp);
void mempool_remove_included(Mempool *mempool, const Block *block);
/* Writes the `transactions` field of a new block. */
void mempool_write_transactions(const Mempool *mempool, Buffer *buffer);
void mempool_free(Mempool *mempool);

#endif
