#include "cluster.h"

#include <stdlib.h>

#include "hash.h"

enum { TICK_MS = 10 };

uint64_t draw_below(Cluster *cluster, uint64_t limit) {
    cluster->random_state += 0x9E3779B97F4A7C15;
    return mix_bits(cluster->random_state) % limit;
}

/* Returns false if the node crashed before this effect. */
static bool begin_effect(Host *host) {
    if (host->remaining_effect_count == 0) {
        return false;
    }
    host->remaining_effect_count--;
    return true;
}

static bool is_synced(const SimulatedFile *file) {
    return bytes_equal(buffer_view(&file->current), buffer_view(&file->durable));
}

static void check_signed_message(Host *host, const Message *message) {
    CHECK(is_synced(&host->files[FILE_LOG]));
    Reader reader = make_reader(buffer_view(&host->signed_messages));
    Message earlier;
    while (decode_message(read_bytes(&reader, MAX_MESSAGE_LENGTH), &earlier)) {
        CHECK(earlier.height <= message->height);
        if (earlier.height < message->height) {
            buffer_reset(&host->signed_messages);
            break;
        }
        if (earlier.type == message->type && earlier.round == message->round) {
            CHECK(bytes_equal(earlier.encoded, message->encoded));
            return;
        }
    }
    write_bytes(&host->signed_messages, message->encoded);
}

static void enqueue_packet(Cluster *cluster, unsigned source, unsigned destination, Bytes message) {
    if (draw_below(cluster, 100) < cluster->drop_percent) {
        return;
    }
    uint64_t delay_ms = 1 + draw_below(cluster, cluster->max_delay_ms);
    Packet packet = {source, destination, cluster->now_ms + delay_ms, {0}};
    write_raw(&packet.message, message);
    cluster->packets = resize_memory(cluster->packets, (cluster->packet_count + 1) * sizeof packet);
    cluster->packets[cluster->packet_count++] = packet;
}

void host_send(Host *host, unsigned peer, Bytes message) {
    if (!begin_effect(host)) {
        return;
    }
    Message decoded;
    CHECK(decode_message(message, &decoded));
    if (decoded.type <= MESSAGE_PRECOMMIT) {
        check_signed_message(host, &decoded);
    }
    for (unsigned index = 0; index < host->cluster->node_count; index++) {
        if (index != host->index && (peer == ALL_PEERS || peer == index)) {
            enqueue_packet(host->cluster, host->index, index, message);
        }
    }
}

void host_set_timer(Host *host, TimerId timer, uint64_t delay_ms) {
    host->timer_deadlines_ms[timer] = host->cluster->now_ms + delay_ms;
}

void host_cancel_timer(Host *host, TimerId timer) { host->timer_deadlines_ms[timer] = UINT64_MAX; }

void host_write_file(Host *host, FileId file, uint64_t offset, Bytes data) {
    if (begin_effect(host)) {
        CHECK(offset == host->files[file].current.length);
        write_raw(&host->files[file].current, data);
    }
}

void host_truncate_file(Host *host, FileId file, uint64_t length) {
    if (begin_effect(host)) {
        CHECK(length <= host->files[file].current.length);
        host->files[file].current.length = length;
    }
}

void host_sync_file(Host *host, FileId file) {
    if (begin_effect(host)) {
        write_raw(buffer_reset(&host->files[file].durable),
                  buffer_view(&host->files[file].current));
    }
}

void host_report_finalization(Host *host, const Finalization *finalization) {
    if (!begin_effect(host)) {
        return;
    }
    CHECK(is_synced(&host->files[FILE_BLOCKS]));
    CHECK(finalization->height <= host->finalized_height + 1);
    if (finalization->height > host->finalized_height) {
        host->finalized_height = finalization->height;
    }
    write_raw(buffer_reset(&host->last_detail), finalization->detail);
    Buffer *values = &host->cluster->finalized_values;
    Bytes value = {finalization->value, sizeof finalization->value};
    size_t offset = (finalization->height - 1) * value.length;
    if (offset == values->length) {
        write_raw(values, value);
    }
    CHECK(bytes_equal((Bytes){values->data + offset, value.length}, value));
}

void host_report_state(Host *host, const StateReport *state) {
    CHECK(state->height == host->node->height && state->code < 36);
}

uint64_t host_read_wall_clock(Host *host) { return host->cluster->now_ms; }

uint64_t host_draw_entropy(Host *host) { return draw_below(host->cluster, UINT64_MAX); }

static void stop_node(Host *host) {
    if (host->node != NULL) {
        node_free(host->node);
        free(host->node);
        host->node = NULL;
    }
}

static void simulate_power_loss(Cluster *cluster, SimulatedFile *file) {
    Bytes durable = buffer_view(&file->durable);
    bool is_append_only = file->current.length >= durable.length &&
                          bytes_equal((Bytes){file->current.data, durable.length}, durable);
    if (is_append_only) {
        file->current.length -= draw_below(cluster, file->current.length - durable.length + 1);
    } else if (draw_below(cluster, 2) == 0) {
        write_raw(buffer_reset(&file->current), durable);
    }
    write_raw(buffer_reset(&file->durable), buffer_view(&file->current));
}

void restart_node(Host *host, bool has_lost_power) {
    stop_node(host);
    /* Copies, because recovery changes the files while it reads them. */
    Buffer copies[FILE_COUNT] = {0};
    Bytes files[FILE_COUNT];
    for (size_t file = 0; file < FILE_COUNT; file++) {
        if (has_lost_power) {
            simulate_power_loss(host->cluster, &host->files[file]);
        }
        write_raw(&copies[file], buffer_view(&host->files[file].current));
        files[file] = buffer_view(&copies[file]);
    }
    memset(host->timer_deadlines_ms, 0xFF, sizeof host->timer_deadlines_ms);
    host->remaining_effect_count = UINT64_MAX;
    host->node = memset(resize_memory(NULL, sizeof(Node)), 0, sizeof(Node));
    CHECK(node_initialize(host->node, host, host->index, buffer_view(&host->cluster->genesis)));
    node_start(host->node, files);
    for (size_t file = 0; file < FILE_COUNT; file++) {
        buffer_free(&copies[file]);
    }
}

void cluster_start(Cluster *cluster, const GenesisSpec *spec, uint64_t seed) {
    *cluster = (Cluster){.random_state = seed,
                         .now_ms = GENESIS_TIMESTAMP,
                         .max_delay_ms = 20,
                         .node_count = (unsigned)spec->node_count};
    write_genesis(&cluster->genesis, spec);
    for (unsigned index = 0; index < cluster->node_count; index++) {
        cluster->hosts[index] = (Host){.cluster = cluster, .index = index};
        restart_node(&cluster->hosts[index], false);
    }
}

void cluster_free(Cluster *cluster) {
    for (Host *host = cluster->hosts; host < cluster->hosts + cluster->node_count; host++) {
        stop_node(host);
        buffer_free(&host->signed_messages);
        buffer_free(&host->last_detail);
        for (size_t file = 0; file < FILE_COUNT; file++) {
            buffer_free(&host->files[file].current);
            buffer_free(&host->files[file].durable);
        }
    }
    for (size_t index = 0; index < cluster->packet_count; index++) {
        buffer_free(&cluster->packets[index].message);
    }
    free(cluster->packets);
    buffer_free(&cluster->genesis);
    buffer_free(&cluster->finalized_values);
}

static void deliver_packets(Cluster *cluster) {
    for (size_t index = 0; index < cluster->packet_count;) {
        Packet packet = cluster->packets[index];
        if (packet.arrival_ms > cluster->now_ms) {
            index++;
            continue;
        }
        cluster->packets[index] = cluster->packets[--cluster->packet_count];
        Node *node = cluster->hosts[packet.destination].node;
        if (node != NULL) {
            if (cluster->on_delivery != NULL) {
                cluster->on_delivery(cluster, &packet);
            }
            node_handle_message(node, packet.source, buffer_view(&packet.message));
        }
        buffer_free(&packet.message);
    }
}

static void fire_timers(Host *host) {
    for (unsigned timer = 0; timer < TIMER_COUNT && host->node != NULL; timer++) {
        if (host->timer_deadlines_ms[timer] <= host->cluster->now_ms) {
            host->timer_deadlines_ms[timer] = UINT64_MAX;
            node_handle_timer(host->node, timer);
        }
    }
}

void cluster_advance(Cluster *cluster, uint64_t duration_ms) {
    for (uint64_t elapsed_ms = 0; elapsed_ms < duration_ms; elapsed_ms += TICK_MS) {
        cluster->now_ms += TICK_MS;
        deliver_packets(cluster);
        for (Host *host = cluster->hosts; host < cluster->hosts + cluster->node_count; host++) {
            fire_timers(host);
            if (host->remaining_effect_count == 0) {
                stop_node(host);
            }
        }
    }
}
