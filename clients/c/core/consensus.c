#include "consensus.h"

#include "chain.h"
#include "receive.h"

static bool has_power(const Node *node) { return get_validators(node)->powers[node->index] > 0; }

/* Publishes the unsigned proposal or vote in `node->outgoing`. */
static void publish_outgoing(Node *node) {
    if (!has_power(node)) {
        return;
    }
    sign_message(&node->outgoing, node->genesis.keys[node->index]);
    Bytes encoded = buffer_view(&node->outgoing);
    storage_log_message(&node->storage, encoded);
    storage_sync_log(&node->storage);
    host_send(node->host, ALL_PEERS, encoded);

    write_bytes(&node->published, encoded);
    Message message;
    if (decode_message(encoded, &message)) {
        store_signed_message(node, &message);
    }
}

static void publish_proposal(Node *node) {
    Buffer *message = buffer_reset(&node->outgoing);
    write_header(message, MESSAGE_PROPOSAL, node->height, node->round);
    write_u8(message, (uint8_t)node->index);
    write_u32(message, node->valid_round);
    if (node->valid_round != NO_ROUND) {
        write_vote_list(message, &node->valid_justification);
        write_bytes(message, buffer_view(&node->valid_block));
    } else {
        write_varint(message, 0);
        write_new_block(node, buffer_reset(&node->scratch));
        write_bytes(message, buffer_view(&node->scratch));
    }
    publish_outgoing(node);
}

static void publish_vote(Node *node, MessageType type, Id block_id) {
    VoteSubject subject = {type, node->height, node->round, block_id};
    write_unsigned_vote(buffer_reset(&node->outgoing), &subject, node->index);
    publish_outgoing(node);
}

static void start_round(Node *node, uint32_t round) {
    node->round = round;
    node->step = PROPOSE;
    node->has_started_prevote_timer = false;
    node->has_started_precommit_timer = false;
    cancel_timer(&node->timers, TIMER_PREVOTE);
    cancel_timer(&node->timers, TIMER_PRECOMMIT);
    start_timer(&node->timers, TIMER_PROPOSE, round);
    start_timer(&node->timers, TIMER_RESEND, round);
    if (select_proposer(get_validators(node), &node->genesis, node->height, round) == node->index) {
        publish_proposal(node);
    }
}

static void cast_prevote(Node *node, Id block_id) {
    node->step = PREVOTE;
    cancel_timer(&node->timers, TIMER_PROPOSE);
    publish_vote(node, MESSAGE_PREVOTE, block_id);
}

static void cast_precommit(Node *node, Id block_id) {
    node->step = PRECOMMIT;
    cancel_timer(&node->timers, TIMER_PREVOTE);
    publish_vote(node, MESSAGE_PRECOMMIT, block_id);
}

static void enter_next_height(Node *node) {
    node->height++;
    node->round = 0;
    node->step = PAUSE;
    node->locked_round = NO_ROUND;
    node->valid_round = NO_ROUND;
    store_clear(&node->store);
    buffer_reset(&node->published);
    for (unsigned timer = 0; timer < TIMER_COUNT; timer++) {
        cancel_timer(&node->timers, (TimerId)timer);
    }
    start_timer(&node->timers, TIMER_PAUSE, 0);
    drain_buffered_messages(node);
}

void finalize_block(Node *node, Bytes encoded_block, const VoteSet *certificate) {
    storage_append_commit(&node->storage, encoded_block, certificate);
    Block block;
    decode_block(encoded_block, &block);
    execute_decided_block(node, &block, certificate->subject.block_id);
    storage_clear_log(&node->storage);
    storage_write_snapshot_if_due(&node->storage, &node->ledger);
    node->last_certificate = *certificate;
    enter_next_height(node);
}

/* Each rule returns true if its condition held. `round` is the store of the current round. */

/* Rule 1. */
static bool try_decide(Node *node) {
    uint32_t decided_round = node->store.decided_round;
    if (decided_round == NO_ROUND) {
        return false;
    }
    VoteSet certificate;
    copy_quorum_votes(&certificate, &store_get_round(&node->store, decided_round)->precommits,
                      MESSAGE_PRECOMMIT, node->height, decided_round);
    const KnownBlock *block = store_find_known_block(&node->store, certificate.subject.block_id);
    finalize_block(node, (Bytes){block->data, block->length}, &certificate);
    return true;
}

/* Rule 2. */
static bool try_skip(Node *node) {
    if (node->store.highest_third_round <= node->round) {
        return false;
    }
    start_round(node, node->store.highest_third_round);
    return true;
}

static bool does_lock_allow(const Node *node, const StoredProposal *proposal) {
    return node->locked_round == NO_ROUND || ids_equal(node->locked_id, proposal->block_id) ||
           (proposal->valid_round != NO_ROUND && proposal->valid_round >= node->locked_round);
}

/* Rule 3. */
static bool try_prevote(Node *node, const Round *round) {
    if (node->step != PROPOSE || round->proposal_count == 0) {
        return false;
    }
    const StoredProposal *proposal = &round->proposals[0];
    bool is_acceptable = proposal->is_block_valid && does_lock_allow(node, proposal);
    cast_prevote(node, is_acceptable ? proposal->block_id : NIL);
    return true;
}

/* Rule 4. */
static bool try_lock(Node *node, const Round *round) {
    if (node->step < PREVOTE || round->prevotes.quorum == NULL ||
        node->valid_round == node->round) {
        return false;
    }
    const KnownBlock *block =
        store_find_known_block(&node->store, round->prevotes.quorum->block_id);
    if (block == NULL) {
        return false;
    }
    Bytes encoded_block = {block->data, block->length};
    node->valid_round = node->round;
    write_raw(buffer_reset(&node->valid_block), encoded_block);
    copy_quorum_votes(&node->valid_justification, &round->prevotes, MESSAGE_PREVOTE, node->height,
                      node->round);
    if (node->step == PREVOTE) {
        node->locked_round = node->round;
        node->locked_id = block->id;
        if (has_power(node)) {
            /* Publishing the precommit syncs this record too. */
            storage_log_lock(&node->storage, &node->valid_justification, encoded_block);
        }
        cast_precommit(node, block->id);
    }
    return true;
}

/* Rule 5. */
static bool try_precommit_nil(Node *node, const Round *round) {
    const Candidate *quorum = round->prevotes.quorum;
    if (node->step != PREVOTE || quorum == NULL || !ids_equal(quorum->block_id, NIL)) {
        return false;
    }
    cast_precommit(node, NIL);
    return true;
}

/* Rule 6. */
static bool try_start_prevote_timer(Node *node, const Round *round) {
    if (node->step != PREVOTE || node->has_started_prevote_timer ||
        !is_quorum(get_validators(node), round->prevotes.power)) {
        return false;
    }
    node->has_started_prevote_timer = true;
    start_timer(&node->timers, TIMER_PREVOTE, node->round);
    return true;
}

/* Rule 7. */
static bool try_start_precommit_timer(Node *node, const Round *round) {
    if (node->has_started_precommit_timer ||
        !is_quorum(get_validators(node), round->precommits.power)) {
        return false;
    }
    node->has_started_precommit_timer = true;
    start_timer(&node->timers, TIMER_PRECOMMIT, node->round);
    return true;
}

void apply_rules(Node *node) {
    bool has_applied = true;
    while (has_applied && node->step != PAUSE) {
        const Round *round = store_get_round(&node->store, node->round);
        has_applied = try_decide(node) || try_skip(node) || try_prevote(node, round) ||
                      try_lock(node, round) || try_precommit_nil(node, round) ||
                      try_start_prevote_timer(node, round) ||
                      try_start_precommit_timer(node, round);
    }
}

static void resend_published(Node *node) {
    Reader reader = make_reader(buffer_view(&node->published));
    Message message;
    while (decode_message(read_bytes(&reader, MAX_MESSAGE_LENGTH), &message)) {
        bool is_previous_vote =
            message.round + 1 == node->round && message.type != MESSAGE_PROPOSAL;
        if (message.round == node->round || is_previous_vote) {
            host_send(node->host, ALL_PEERS, message.encoded);
        }
    }
}

void handle_consensus_timeout(Node *node, TimerId timer) {
    switch (timer) {
    case TIMER_PAUSE:
        start_round(node, 0);
        break;
    case TIMER_PROPOSE:
        if (node->step == PROPOSE) {
            cast_prevote(node, NIL);
        }
        break;
    case TIMER_PREVOTE:
        if (node->step == PREVOTE) {
            cast_precommit(node, NIL);
        }
        break;
    case TIMER_PRECOMMIT:
        if (node->round < MAX_ROUND) {
            start_round(node, node->round + 1);
        }
        break;
    case TIMER_RESEND:
        resend_published(node);
        start_timer(&node->timers, TIMER_RESEND, node->round);
        break;
    default:
        break;
    }
}
