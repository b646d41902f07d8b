/* An in-memory cluster, which is the host of the tests. It fails the test if two nodes finalize
 * different values, a node signs conflicting messages, or an effect precedes a required sync. */
#ifndef NEROVA_TESTS_CLUSTER_H
#define NEROVA_TESTS_CLUSTER_H

#include "node.h"
#include "support.h"

enum { MAX_CLUSTER_SIZE = 8 };

typedef struct Cluster Cluster;

typedef struct {
    Buffer current, durable;
} SimulatedFile;

struct Host {
    Cluster *cluster;
    unsigned index;
    Node *node;                      /* NULL while crashed */
    uint64_t remaining_effect_count; /* until the node crashes, possibly inside a handler */
    uint64_t timer_deadlines_ms[TIMER_COUNT];
    SimulatedFile files[FILE_COUNT];
    Buffer signed_messages; /* length-prefixed, at the height of the newest */
    uint64_t finalized_height;
    Buffer last_detail;
};

typedef struct {
    unsigned source, destination;
    uint64_t arrival_ms;
    Buffer message;
} Packet;

struct Cluster {
    uint64_t random_state, now_ms;
    unsigned drop_percent, max_delay_ms;
    /* Called for each delivered message, before its delivery. May be NULL. */
    void (*on_delivery)(Cluster *cluster, const Packet *packet);
    Buffer genesis;
    unsigned node_count;
    Host hosts[MAX_CLUSTER_SIZE];
    Packet *packets;
    size_t packet_count;
    Buffer finalized_values; /* by height */
};

void cluster_start(Cluster *cluster, const GenesisSpec *spec, uint64_t seed);
void cluster_free(Cluster *cluster);
/* Returns a number from 0 to `limit - 1`. */
uint64_t draw_below(Cluster *cluster, uint64_t limit);
void cluster_advance(Cluster *cluster, uint64_t duration_ms);
/* Restarts a node from its disk. `has_lost_power` can lose or tear its unsynced writes. */
void restart_node(Host *host, bool has_lost_power);

#endif
