#include "receive.h"

#include "chain.h"

enum { MAX_BUFFERED_MESSAGES = 512 };

bool is_message_acceptable(const Node *node, const Message *message) {
    return message->round <= MAX_ROUND && is_authentic(message, &node->genesis);
}

/* Check 2. */
static void receive_future_message(Node *node, unsigned peer, const Message *message) {
    node->ahead_peer = peer;
    if (!node->timers.is_running[TIMER_CATCH_UP]) {
        start_timer(&node->timers, TIMER_CATCH_UP, node->round);
    }
    if (message->height == node->height + 1 &&
        node->next_height_message_count < MAX_BUFFERED_MESSAGES) {
        write_bytes(&node->next_height_messages, message->encoded);
        node->next_height_message_count++;
    }
}

/* Check 3. A late precommit still earns its signer a reward. */
static void receive_past_message(Node *node, const Message *message) {
    if (node->step == PAUSE && message->type == MESSAGE_PRECOMMIT) {
        add_supporting_vote(&node->last_certificate, message, &node->genesis,
                            &node->ledger.last_validators);
    }
}

static bool is_proposal_justified(const Node *node, const Message *message, Id block_id) {
    uint32_t valid_round = message->proposal.valid_round;
    if (valid_round == NO_ROUND) {
        return true;
    }
    if (valid_round >= message->round) {
        return false;
    }
    VoteSubject subject = {MESSAGE_PREVOTE, node->height, valid_round, block_id};
    VoteSet support;
    uint64_t power = collect_support(&support, subject, message->proposal.justification,
                                     &node->genesis, get_validators(node));
    return is_quorum(get_validators(node), power);
}

/* Check 6. */
static void receive_proposal(Node *node, const Message *message) {
    if (message->signer !=
        select_proposer(get_validators(node), &node->genesis, node->height, message->round)) {
        return;
    }
    Bytes encoded_block = message->proposal.block;
    Id block_id = compute_block_id(encoded_block);
    if (!is_proposal_justified(node, message, block_id)) {
        return;
    }
    Block block;
    bool is_valid = decode_block(encoded_block, &block) && is_block_valid(node, &block);
    StoredProposal proposal = {block_id, message->proposal.valid_round, is_valid};
    store_add_proposal(&node->store, message->round, proposal, encoded_block);
}

void store_signed_message(Node *node, const Message *message) {
    if (get_validators(node)->powers[message->signer] == 0) {
        return;
    }
    if (message->type == MESSAGE_PROPOSAL) {
        receive_proposal(node, message);
    } else {
        store_add_vote(&node->store, message, get_validators(node));
    }
}

void receive_signed_message(Node *node, unsigned peer, const Message *message) {
    if (!is_message_acceptable(node, message)) {
        return;
    }
    if (message->height > node->height) {
        receive_future_message(node, peer, message);
    } else if (message->height < node->height) {
        receive_past_message(node, message);
    } else {
        store_signed_message(node, message);
    }
}

void drain_buffered_messages(Node *node) {
    Reader reader = make_reader(buffer_view(&node->next_height_messages));
    Message message;
    while (decode_message(read_bytes(&reader, MAX_MESSAGE_LENGTH), &message)) {
        store_signed_message(node, &message);
    }
    buffer_reset(&node->next_height_messages);
    node->next_height_message_count = 0;
}
