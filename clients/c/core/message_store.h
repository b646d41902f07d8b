/* The proposals and votes of the current height, by round (protocol section 8.3). Tallies are
 * updated as messages arrive, so that the consensus rules never rescan votes. */
#ifndef NEROVA_MESSAGE_STORE_H
#define NEROVA_MESSAGE_STORE_H

#include "votes.h"

enum { MAX_PROPOSALS_PER_ROUND = 4 };

typedef struct {
    Id block_id;
    uint64_t power;
    NodeMask signers;
} Candidate;

/* The votes of one type in one round. */
typedef struct {
    NodeMask signers;
    uint64_t power;
    /* Each signer counts once, so at most one candidate has a quorum. NULL if none has. */
    const Candidate *quorum;
    size_t candidate_count;
    uint64_t signatures[MAX_NODES];
    Candidate candidates[MAX_NODES];
} Tally;

typedef struct {
    Id block_id;
    uint32_t valid_round;
    bool is_block_valid;
} StoredProposal;

typedef struct {
    uint64_t voter_power; /* of the distinct signers of either vote type */
    size_t proposal_count;
    StoredProposal proposals[MAX_PROPOSALS_PER_ROUND];
    Tally prevotes, precommits;
} Round;

typedef struct KnownBlock {
    struct KnownBlock *next;
    Id id;
    size_t length;
    uint8_t data[];
} KnownBlock;

typedef struct {
    /* The lowest round with a quorum of precommits for a known block, or NO_ROUND. */
    uint32_t decided_round;
    /* The highest round whose voters have a third, or 0. */
    uint32_t highest_third_round;
    uint32_t round_limit; /* this round and all later ones are empty */
    KnownBlock *known_blocks;
    Round *rounds[MAX_ROUND + 1]; /* allocated on first use, and reused at later heights */
} MessageStore;

/* Also initializes a zeroed `store`. */
void store_clear(MessageStore *store);
void store_free(MessageStore *store);

Round *store_get_round(MessageStore *store, uint32_t number);
/* Returns NULL if no stored proposal carries a valid block with `id`. */
const KnownBlock *store_find_known_block(const MessageStore *store, Id id);

void store_add_vote(MessageStore *store, const Message *vote, const ValidatorSet *validators);
void store_add_proposal(MessageStore *store, uint32_t round_number, StoredProposal proposal,
                        Bytes block);

/* Copies the votes for `tally->quorum`, which must not be NULL, to `set`. */
void copy_quorum_votes(VoteSet *set, const Tally *tally, MessageType type, uint64_t height,
                       uint32_t round);

#endif
