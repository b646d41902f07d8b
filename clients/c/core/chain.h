/* Validating, building and executing the block of the node's height. */
#ifndef NEROVA_CHAIN_H
#define NEROVA_CHAIN_H

#include "node.h"

bool is_block_valid(const Node *node, const Block *block);
void write_new_block(Node *node, Buffer *buffer);
/* Executes a decided block, reports its finalized value and updates the mempool. */
void execute_decided_block(Node *node, const Block *block, Id block_id);

#endif
