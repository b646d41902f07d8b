/* The consensus rules and timeouts (protocol sections 8.2 and 8.4). */
#ifndef NEROVA_CONSENSUS_H
#define NEROVA_CONSENSUS_H

#include "node.h"

void apply_rules(Node *node);
/* Handles the expiry of any timer except TIMER_CATCH_UP. */
void handle_consensus_timeout(Node *node, TimerId timer);
/* Commits the valid block `encoded_block`, which `certificate` decides, and enters the next
 * height. */
void finalize_block(Node *node, Bytes encoded_block, const VoteSet *certificate);

#endif
