/* The chain's fixed parameters and node list (protocol section 3). */
#ifndef NEROVA_GENESIS_H
#define NEROVA_GENESIS_H

#include "codec.h"

enum { MAX_NODES = 64, MAX_GENESIS_ACCOUNTS = 1024, NO_NODE = -1 };

/* A set of node indexes, one bit each. */
typedef uint64_t NodeMask;

typedef struct {
    Id id;
    uint64_t proposer_seed, timestamp, block_reward;
    size_t max_validators, node_count;
    Address addresses[MAX_NODES];
    uint64_t keys[MAX_NODES];
    uint64_t stakes[MAX_NODES];
} Genesis;

/* Reads every field before `accounts`, which the ledger reads. `reader` spans the whole genesis. */
void read_genesis_parameters(Reader *reader, Genesis *genesis);
/* Returns the index of the node with `address`, or NO_NODE. */
int find_node(const Genesis *genesis, const Address *address);

static inline NodeMask get_node_bit(size_t node) { return (NodeMask)1 << node; }

#endif
