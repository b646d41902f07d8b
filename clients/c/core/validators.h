/* Validator sets, thresholds and proposer selection (protocol section 4). */
#ifndef NEROVA_VALIDATORS_H
#define NEROVA_VALIDATORS_H

#include "genesis.h"

typedef struct {
    size_t member_count;
    uint64_t total_power;
    uint64_t quorum_threshold;  /* floor(2T / 3) */
    uint64_t third_threshold;   /* floor(T / 3) */
    uint8_t ranking[MAX_NODES]; /* the members' node indexes */
    uint64_t powers[MAX_NODES]; /* by node index */
} ValidatorSet;

/* Replaces `set` with the top of the ranking. Leaves it unchanged if no node has stake. */
void select_validators(ValidatorSet *set, const Genesis *genesis, const uint64_t *stakes);
size_t select_proposer(const ValidatorSet *set, const Genesis *genesis, uint64_t height,
                       uint32_t round);
void write_validators(Buffer *buffer, const ValidatorSet *set);
void read_validators(Reader *reader, const Genesis *genesis, ValidatorSet *set);

static inline bool is_quorum(const ValidatorSet *set, uint64_t power) {
    return power > set->quorum_threshold;
}

static inline bool is_third(const ValidatorSet *set, uint64_t power) {
    return power > set->third_threshold;
}

#endif
