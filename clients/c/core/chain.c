#include "chain.h"

enum { MAX_BLOCK_INTERVAL_MS = 3600000 };

bool is_block_valid(const Node *node, const Block *block) {
    if (block->height != node->height || !ids_equal(block->parent_id, node->last_block_id)) {
        return false;
    }
    if (block->timestamp <= node->last_block_timestamp ||
        block->timestamp - node->last_block_timestamp > MAX_BLOCK_INTERVAL_MS) {
        return false;
    }
    int proposer = find_node(&node->genesis, &block->proposer);
    return proposer != NO_NODE && get_validators(node)->powers[proposer] > 0;
}

static uint64_t choose_timestamp(Node *node) {
    uint64_t now = host_read_wall_clock(node->host);
    uint64_t earliest = node->last_block_timestamp + 1;
    uint64_t latest = node->last_block_timestamp + MAX_BLOCK_INTERVAL_MS;
    if (now < earliest) {
        return earliest;
    }
    return now > latest ? latest : now;
}

void write_new_block(Node *node, Buffer *buffer) {
    write_u64(buffer, node->height);
    write_id(buffer, node->last_block_id);
    write_u64(buffer, choose_timestamp(node));
    write_address(buffer, &node->genesis.addresses[node->index]);
    write_certificate(buffer, &node->last_certificate);
    mempool_write_transactions(&node->mempool, buffer);
}

void execute_decided_block(Node *node, const Block *block, Id block_id) {
    Execution execution;
    ledger_execute_block(&node->ledger, block, &node->scratch, &execution);
    node->last_block_id = block_id;
    node->last_block_timestamp = block->timestamp;

    Finalization finalization = {.height = block->height,
                                 .weights = node->ledger.next_validators.powers,
                                 .weight_count = node->genesis.node_count,
                                 .detail = {execution.detail, execution.detail_length}};
    store_id(finalization.value, block_id);
    store_id(finalization.value + sizeof(Id), execution.state_root);
    host_report_finalization(node->host, &finalization);

    mempool_remove_included(&node->mempool, block);
}
