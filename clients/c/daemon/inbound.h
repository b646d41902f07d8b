/* Accepted connections, which the consensus thread reads. */
#ifndef NEROVA_INBOUND_H
#define NEROVA_INBOUND_H

#include <netinet/in.h>

#include "node.h"

typedef struct {
    int epoll;
    int listener;
} Inbound;

void inbound_listen(Inbound *inbound, const struct sockaddr_in *address);
/* Waits for data until the monotonic `deadline_ms`, and gives every complete frame to `node`. */
void inbound_poll(const Inbound *inbound, Node *node, uint64_t deadline_ms);

#endif
