/* Serving and fetching finalized blocks (protocol section 8.5). */
#ifndef NEROVA_CATCH_UP_H
#define NEROVA_CATCH_UP_H

#include "node.h"

void send_status(Node *node, unsigned peer);
void handle_status(Node *node, unsigned peer, uint64_t peer_height);
void handle_blocks(Node *node, unsigned peer, const Message *message);

#endif
