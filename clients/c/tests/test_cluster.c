/* Agreement and progress under message loss, crashes and hostile input. */
#include "cluster.h"

enum { SEED_COUNT = 30, FAULT_PERIOD_COUNT = 200, FAULT_PERIOD_MS = 100 };

/* Node "e" starts outside the validator set. Node "a" always has less than a third. */
static const GenesisSpec SPEC = {100, 4, 5, {100, 110, 120, 130, 95}};
enum { BYZANTINE_NODE = 0 };

static void submit_random_transaction(Cluster *cluster) {
    static const char *const NAMES[] = {"a", "b", "c", "d", "e", "user", "new"};
    Node *node = cluster->hosts[draw_below(cluster, cluster->node_count)].node;
    if (node == NULL) {
        return;
    }
    const char *sender = NAMES[draw_below(cluster, COUNT_OF(NAMES))];
    StepSpec steps[2];
    for (size_t index = 0; index < COUNT_OF(steps); index++) {
        steps[index].kind = (StepKind)(1 + draw_below(cluster, 4));
        steps[index].target = NAMES[draw_below(cluster, COUNT_OF(NAMES))];
        steps[index].amount = draw_below(cluster, 6);
    }
    Address address = make_address(sender);
    const Account *account = find_account(&node->ledger.accounts, &address);
    Buffer transaction = {0};
    write_transaction(&transaction, sender, account ? account->nonce : 0, 1, UINT64_MAX, steps,
                      COUNT_OF(steps));
    node_handle_submission(node, buffer_view(&transaction));
    buffer_free(&transaction);
}

static void crash_or_restart_random_node(Cluster *cluster) {
    Host *host = &cluster->hosts[draw_below(cluster, cluster->node_count)];
    if (host->node == NULL) {
        restart_node(host, draw_below(cluster, 2) == 0);
    } else if (draw_below(cluster, 4) == 0) {
        host->remaining_effect_count = draw_below(cluster, 12);
    }
}

/* Ends every fault, and checks that every node then finalizes new heights. */
static void check_progress(Cluster *cluster) {
    cluster->drop_percent = 0;
    cluster->max_delay_ms = 20;
    cluster->on_delivery = NULL;
    uint64_t height = cluster->finalized_values.length / (2 * sizeof(Id));
    for (unsigned index = 0; index < cluster->node_count; index++) {
        restart_node(&cluster->hosts[index], true);
    }
    cluster_advance(cluster, 10000);
    for (unsigned index = 0; index < cluster->node_count; index++) {
        CHECK(cluster->hosts[index].finalized_height > height + 10);
    }
}

/* Delivers a corrupted copy before the original. The Byzantine node's copy is signed again, so it
 * conflicts with the original. Unsigned messages are corrupted whoever sent them. */
static void deliver_corrupted_copy(Cluster *cluster, const Packet *packet) {
    Node *node = cluster->hosts[packet->destination].node;
    Buffer copy = {0};
    write_raw(&copy, buffer_view(&packet->message));
    size_t offset = draw_below(cluster, copy.length - SIGNATURE_LENGTH);
    switch (draw_below(cluster, 4)) {
    case 0:
        copy.length = offset + SIGNATURE_LENGTH;
        break;
    case 1:
        store_u64(copy.data + offset, UINT64_MAX);
        break;
    default:
        copy.data[offset] ^= (uint8_t)(1 << draw_below(cluster, 8));
    }
    if (packet->source == BYZANTINE_NODE && packet->message.data[0] <= MESSAGE_PRECOMMIT) {
        copy.length -= SIGNATURE_LENGTH;
        sign_message(&copy, node->genesis.keys[BYZANTINE_NODE]);
    }
    /* An exact allocation lets a sanitizer detect a read past the end. */
    copy.data = resize_memory(copy.data, copy.length);
    node_handle_message(node, packet->source, buffer_view(&copy));
    node_handle_submission(node, buffer_view(&copy));
    buffer_free(&copy);
}

static void test_faults(uint64_t seed, bool has_hostile_input) {
    Cluster cluster;
    cluster_start(&cluster, &SPEC, seed);
    cluster.drop_percent = (unsigned)draw_below(&cluster, 25);
    cluster.max_delay_ms = 1 + (unsigned)draw_below(&cluster, 600);
    cluster.on_delivery = has_hostile_input ? deliver_corrupted_copy : NULL;
    for (int period = 0; period < FAULT_PERIOD_COUNT; period++) {
        submit_random_transaction(&cluster);
        crash_or_restart_random_node(&cluster);
        cluster_advance(&cluster, FAULT_PERIOD_MS);
    }
    check_progress(&cluster);
    cluster_free(&cluster);
}

static void test_late_node_catches_up(void) {
    Cluster cluster;
    cluster_start(&cluster, &SPEC, 0);
    Host *late_host = &cluster.hosts[1];
    late_host->remaining_effect_count = 0;
    cluster_advance(&cluster, 20000);
    uint64_t height = cluster.hosts[0].finalized_height;
    CHECK(height > (uint64_t)3 * MAX_COMMITS_PER_MESSAGE && late_host->finalized_height == 0);
    restart_node(late_host, false);
    cluster_advance(&cluster, 2000);
    CHECK(late_host->finalized_height >= height);
    cluster_free(&cluster);
}

static void test_lock_survives_power_loss(void) {
    Cluster cluster;
    cluster_start(&cluster, &SPEC, 0);
    Host *host = &cluster.hosts[1];
    while (host->node->locked_round == NO_ROUND) {
        CHECK(cluster.now_ms < GENESIS_TIMESTAMP + 10000);
        cluster_advance(&cluster, 1);
    }
    Id locked_id = host->node->locked_id;
    NodeMask signers = host->node->valid_justification.signers;
    restart_node(host, true);
    const Node *node = host->node;
    CHECK(node->step == PRECOMMIT && node->locked_round == node->round);
    CHECK(ids_equal(node->locked_id, locked_id) && node->valid_justification.signers == signers);
    CHECK(ids_equal(compute_block_id(buffer_view(&node->valid_block)), locked_id));
    cluster_free(&cluster);
}

void run_cluster_tests(void) {
    test_late_node_catches_up();
    test_lock_survives_power_loss();
    for (uint64_t seed = 0; seed < SEED_COUNT; seed++) {
        test_faults(seed, false);
        test_faults(seed, true);
    }
}
