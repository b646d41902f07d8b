/* Connections to the peers. A sender thread writes them, so sends overlap the consensus thread's
 * disk syncs. */
#ifndef NEROVA_OUTBOUND_H
#define NEROVA_OUTBOUND_H

#include "options.h"

typedef struct Outbound Outbound;

/* Starts the sender thread, which runs until the process ends. */
Outbound *outbound_start(const Options *options);
/* Queues `message` for a node index or ALL_PEERS. Never waits for the network. */
void outbound_send(Outbound *outbound, unsigned peer, Bytes message);

#endif
