/* One node: its state (protocol section 8.1), and the inputs that a host gives it. */
#ifndef NEROVA_NODE_H
#define NEROVA_NODE_H

#include "host.h"
#include "ledger.h"
#include "mempool.h"
#include "message_store.h"
#include "storage.h"
#include "timers.h"

typedef enum { PAUSE, PROPOSE, PREVOTE, PRECOMMIT } ConsensusStep;

typedef struct {
    Host *host;
    size_t index;

    uint64_t height;
    uint32_t round;
    ConsensusStep step;
    bool has_started_prevote_timer, has_started_precommit_timer; /* in this round */

    uint32_t locked_round;
    Id locked_id;
    uint32_t valid_round;
    Buffer valid_block;
    VoteSet valid_justification;

    Id last_block_id;
    uint64_t last_block_timestamp;
    VoteSet last_certificate;

    /* Both buffers hold length-prefixed messages. */
    Buffer published;
    Buffer next_height_messages;
    size_t next_height_message_count;

    unsigned ahead_peer;
    StateReport reported_state;
    Buffer outgoing; /* the message being built */
    Buffer scratch;

    Timers timers;
    Storage storage;
    Genesis genesis;
    Ledger ledger;
    MessageStore store;
    Mempool mempool;
} Node;

/* Loads the genesis into a zeroed `node`, which must not move afterwards. Has no effect on the
 * host. Returns false if `genesis` is malformed or has no node `index`. */
bool node_initialize(Node *node, Host *host, size_t index, Bytes genesis);
/* Recovers from the contents of the files, which may be empty, and joins consensus. */
void node_start(Node *node, const Bytes files[FILE_COUNT]);
void node_handle_message(Node *node, unsigned peer, Bytes encoded);
void node_handle_timer(Node *node, unsigned timer);
void node_handle_submission(Node *node, Bytes transaction);
void node_free(Node *node);

/* Returns the validator set of `node->height`. */
static inline const ValidatorSet *get_validators(const Node *node) {
    return &node->ledger.next_validators;
}

#endif
