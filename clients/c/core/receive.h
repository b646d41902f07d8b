/* The checks on proposals and votes (protocol section 8.3). */
#ifndef NEROVA_RECEIVE_H
#define NEROVA_RECEIVE_H

#include "node.h"

/* Check 1. */
bool is_message_acceptable(const Node *node, const Message *message);
/* Checks 1 to 6. */
void receive_signed_message(Node *node, unsigned peer, const Message *message);
/* Checks 4 to 6, for a message of the current height that passed check 1. */
void store_signed_message(Node *node, const Message *message);
/* Stores the messages that were buffered for the height that the node has just entered. */
void drain_buffered_messages(Node *node);

#endif
