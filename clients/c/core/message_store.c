#include "message_store.h"

#include <stdlib.h>

static void clear_tally(Tally *tally) {
    tally->signers = 0;
    tally->power = 0;
    tally->quorum = NULL;
    tally->candidate_count = 0;
}

static void clear_round(Round *round) {
    round->voter_power = 0;
    round->proposal_count = 0;
    clear_tally(&round->prevotes);
    clear_tally(&round->precommits);
}

void store_clear(MessageStore *store) {
    for (uint32_t number = 0; number < store->round_limit; number++) {
        if (store->rounds[number] != NULL) {
            clear_round(store->rounds[number]);
        }
    }
    while (store->known_blocks != NULL) {
        KnownBlock *block = store->known_blocks;
        store->known_blocks = block->next;
        free(block);
    }
    store->round_limit = 0;
    store->decided_round = NO_ROUND;
    store->highest_third_round = 0;
}

void store_free(MessageStore *store) {
    store_clear(store);
    for (uint32_t number = 0; number <= MAX_ROUND; number++) {
        free(store->rounds[number]);
    }
}

Round *store_get_round(MessageStore *store, uint32_t number) {
    if (store->rounds[number] == NULL) {
        store->rounds[number] = resize_memory(NULL, sizeof(Round));
        clear_round(store->rounds[number]);
    }
    if (number >= store->round_limit) {
        store->round_limit = number + 1;
    }
    return store->rounds[number];
}

const KnownBlock *store_find_known_block(const MessageStore *store, Id id) {
    const KnownBlock *block = store->known_blocks;
    while (block != NULL && !ids_equal(block->id, id)) {
        block = block->next;
    }
    return block;
}

static void update_decided_round(MessageStore *store, uint32_t number) {
    const Round *round = store->rounds[number];
    if (number < store->decided_round && round != NULL && round->precommits.quorum != NULL &&
        store_find_known_block(store, round->precommits.quorum->block_id) != NULL) {
        store->decided_round = number;
    }
}

static Candidate *find_or_add_candidate(Tally *tally, Id block_id) {
    for (size_t index = 0; index < tally->candidate_count; index++) {
        if (ids_equal(tally->candidates[index].block_id, block_id)) {
            return &tally->candidates[index];
        }
    }
    Candidate *candidate = &tally->candidates[tally->candidate_count++];
    *candidate = (Candidate){.block_id = block_id};
    return candidate;
}

void store_add_vote(MessageStore *store, const Message *vote, const ValidatorSet *validators) {
    Round *round = store_get_round(store, vote->round);
    Tally *tally = vote->type == MESSAGE_PREVOTE ? &round->prevotes : &round->precommits;
    NodeMask signer_bit = get_node_bit(vote->signer);
    uint64_t power = validators->powers[vote->signer];
    if (tally->signers & signer_bit) {
        return;
    }

    if (!((round->prevotes.signers | round->precommits.signers) & signer_bit)) {
        round->voter_power += power;
        if (vote->round > store->highest_third_round && is_third(validators, round->voter_power)) {
            store->highest_third_round = vote->round;
        }
    }

    tally->signers |= signer_bit;
    tally->power += power;
    tally->signatures[vote->signer] = vote->signature;
    Candidate *candidate = find_or_add_candidate(tally, vote->block_id);
    candidate->signers |= signer_bit;
    candidate->power += power;
    if (tally->quorum == NULL && is_quorum(validators, candidate->power)) {
        tally->quorum = candidate;
        update_decided_round(store, vote->round);
    }
}

static void add_known_block(MessageStore *store, Id id, Bytes encoded) {
    KnownBlock *block = resize_memory(NULL, sizeof *block + encoded.length);
    block->next = store->known_blocks;
    block->id = id;
    block->length = encoded.length;
    memcpy(block->data, encoded.data, encoded.length);
    store->known_blocks = block;
    /* The precommits of any round may have arrived before the block. */
    for (uint32_t number = 0; number < store->round_limit; number++) {
        update_decided_round(store, number);
    }
}

void store_add_proposal(MessageStore *store, uint32_t round_number, StoredProposal proposal,
                        Bytes block) {
    Round *round = store_get_round(store, round_number);
    if (round->proposal_count == MAX_PROPOSALS_PER_ROUND) {
        return;
    }
    for (size_t index = 0; index < round->proposal_count; index++) {
        if (ids_equal(round->proposals[index].block_id, proposal.block_id)) {
            return;
        }
    }
    round->proposals[round->proposal_count++] = proposal;
    if (proposal.is_block_valid && store_find_known_block(store, proposal.block_id) == NULL) {
        add_known_block(store, proposal.block_id, block);
    }
}

void copy_quorum_votes(VoteSet *set, const Tally *tally, MessageType type, uint64_t height,
                       uint32_t round) {
    set->subject = (VoteSubject){type, height, round, tally->quorum->block_id};
    set->signers = tally->quorum->signers;
    memcpy(set->signatures, tally->signatures, sizeof set->signatures);
}
