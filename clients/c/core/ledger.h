/* The replicated state, and block execution (protocol section 6). */
#ifndef NEROVA_LEDGER_H
#define NEROVA_LEDGER_H

#include "accounts.h"
#include "message.h"
#include "validators.h"

enum { MAX_QUEUE_LENGTH = 64, DIGEST_COUNT = 5 };

typedef struct {
    uint64_t due_height;
    uint8_t node;
    uint8_t kind; /* STEP_BOND or STEP_UNBOND */
    uint64_t amount;
} StakeChange;

typedef struct {
    const Genesis *genesis;
    uint64_t height; /* of the last executed block */
    Accounts accounts;
    uint64_t stakes[MAX_NODES];
    size_t queue_length;
    StakeChange queue[MAX_QUEUE_LENGTH];
    ValidatorSet next_validators; /* of height + 1 */
    ValidatorSet last_validators; /* of height; empty at genesis */
    size_t account_hints[MAX_NODES];
} Ledger;

typedef struct {
    Id state_root;
    size_t detail_length;
    uint8_t detail[DIGEST_COUNT * sizeof(Id) + 1 + MAX_BLOCK_TRANSACTIONS]; /* digests || results */
} Execution;

/* Fills `genesis` and a zeroed `ledger`. Returns false if `encoded` is not a usable genesis. */
bool ledger_load_genesis(Ledger *ledger, Genesis *genesis, Bytes encoded);
/* Replaces the state with a snapshot payload. Returns false and keeps it if that is malformed. */
bool ledger_load_snapshot(Ledger *ledger, Bytes snapshot);
void ledger_write_snapshot(const Ledger *ledger, Buffer *buffer);
/* Executes the block of height `ledger->height + 1`. Overwrites `scratch`. */
void ledger_execute_block(Ledger *ledger, const Block *block, Buffer *scratch,
                          Execution *execution);
void ledger_free(Ledger *ledger);

static inline uint64_t add_saturating(uint64_t left, uint64_t right) {
    return right > UINT64_MAX - left ? UINT64_MAX : left + right;
}

#endif
