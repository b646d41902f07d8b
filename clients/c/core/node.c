#include "node.h"

#include "catch_up.h"
#include "consensus.h"
#include "receive.h"
#include "recovery.h"

bool node_initialize(Node *node, Host *host, size_t index, Bytes genesis) {
    node->host = host;
    node->index = index;
    if (!ledger_load_genesis(&node->ledger, &node->genesis, genesis)) {
        return false;
    }
    node->height = 1;
    node->locked_round = NO_ROUND;
    node->valid_round = NO_ROUND;
    node->last_block_id = node->genesis.id;
    node->last_block_timestamp = node->genesis.timestamp;
    storage_initialize(&node->storage, host);
    store_clear(&node->store);
    return index < node->genesis.node_count;
}

void node_free(Node *node) {
    buffer_free(&node->valid_block);
    buffer_free(&node->published);
    buffer_free(&node->next_height_messages);
    buffer_free(&node->outgoing);
    buffer_free(&node->scratch);
    storage_free(&node->storage);
    ledger_free(&node->ledger);
    store_free(&node->store);
    mempool_free(&node->mempool);
}

static uint32_t get_round_relation(const Node *node, uint32_t round) {
    if (round == NO_ROUND) {
        return 0;
    }
    return round == node->round ? 1 : 2;
}

/* Section 10. */
static void report_state_if_changed(Node *node) {
    uint32_t code = (uint32_t)node->step + 4 * get_round_relation(node, node->locked_round) +
                    12 * get_round_relation(node, node->valid_round);
    StateReport *reported = &node->reported_state;
    if (reported->height != node->height || reported->round != node->round ||
        reported->code != code) {
        *reported = (StateReport){node->height, node->round, code};
        host_report_state(node->host, reported);
    }
}

static void finish_input(Node *node) {
    apply_rules(node);
    report_state_if_changed(node);
}

static bool admit_transaction(Node *node, Bytes transaction) {
    return mempool_admit(&node->mempool, transaction, &node->ledger.accounts,
                         node->last_block_timestamp);
}

void node_start(Node *node, const Bytes files[FILE_COUNT]) {
    timers_initialize(&node->timers, node->host);
    recover_node(node, files);
    finish_input(node);
}

void node_handle_message(Node *node, unsigned peer, Bytes encoded) {
    Message message;
    if (!decode_message(encoded, &message)) {
        return;
    }
    switch (message.type) {
    case MESSAGE_TRANSACTION:
        admit_transaction(node, message.transaction);
        break;
    case MESSAGE_STATUS:
        handle_status(node, peer, message.height);
        break;
    case MESSAGE_BLOCKS:
        handle_blocks(node, peer, &message);
        break;
    default:
        receive_signed_message(node, peer, &message);
    }
    finish_input(node);
}

void node_handle_timer(Node *node, unsigned timer) {
    if (!expire_timer(&node->timers, timer)) {
        return;
    }
    if (timer == TIMER_CATCH_UP) {
        send_status(node, node->ahead_peer);
    } else {
        handle_consensus_timeout(node, (TimerId)timer);
    }
    finish_input(node);
}

void node_handle_submission(Node *node, Bytes transaction) {
    if (admit_transaction(node, transaction)) {
        Buffer *message = buffer_reset(&node->outgoing);
        write_header(message, MESSAGE_TRANSACTION, node->height, 0);
        write_bytes(message, transaction);
        host_send(node->host, ALL_PEERS, buffer_view(message));
    }
}
