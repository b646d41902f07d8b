/* The native daemon. The main thread runs the core, its timers, the disk and the socket reads. */
#include <err.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "disk.h"
#include "inbound.h"
#include "outbound.h"
#include "system.h"

struct Host {
    Node node;
    Disk disk;
    Inbound inbound;
    Outbound *outbound;
    uint64_t timer_deadlines_ms[TIMER_COUNT];
};

void host_send(Host *host, unsigned peer, Bytes message) {
    outbound_send(host->outbound, peer, message);
}

void host_set_timer(Host *host, TimerId timer, uint64_t delay_ms) {
    host->timer_deadlines_ms[timer] = read_clock_ms(CLOCK_MONOTONIC) + delay_ms;
}

void host_cancel_timer(Host *host, TimerId timer) { host->timer_deadlines_ms[timer] = NO_DEADLINE; }

void host_write_file(Host *host, FileId file, uint64_t offset, Bytes data) {
    disk_write(&host->disk, file, offset, data);
}

void host_truncate_file(Host *host, FileId file, uint64_t length) {
    disk_truncate(&host->disk, file, length);
}

void host_sync_file(Host *host, FileId file) { disk_sync(&host->disk, file); }

static void print_hex(Bytes bytes) {
    for (size_t index = 0; index < bytes.length; index++) {
        printf("%02x", bytes.data[index]);
    }
}

static void finish_report(void) {
    if (putchar('\n') == EOF || fflush(stdout) != 0) {
        err(EXIT_FAILURE, "cannot write to standard output");
    }
}

void host_report_finalization(Host *host, const Finalization *finalization) {
    (void)host;
    printf("finalized height=%" PRIu64 " value=", finalization->height);
    print_hex((Bytes){finalization->value, sizeof finalization->value});
    for (size_t node = 0; node < finalization->weight_count; node++) {
        printf("%s%" PRIu64, node == 0 ? " weights=" : ",", finalization->weights[node]);
    }
    printf(" detail=");
    print_hex(finalization->detail);
    finish_report();
}

void host_report_state(Host *host, const StateReport *state) {
    (void)host;
    printf("state height=%" PRIu64 " round=%" PRIu32 " code=%" PRIu32, state->height, state->round,
           state->code);
    finish_report();
}

uint64_t host_read_wall_clock(Host *host) {
    (void)host;
    return read_clock_ms(CLOCK_REALTIME);
}

uint64_t host_draw_entropy(Host *host) {
    (void)host;
    uint64_t entropy;
    if (getentropy(&entropy, sizeof entropy) != 0) {
        err(EXIT_FAILURE, "getentropy");
    }
    return entropy;
}

static void load_genesis(Host *host, const Options *options) {
    Buffer genesis = {0};
    read_whole_file(options->genesis_path, &genesis);
    if (!node_initialize(&host->node, host, options->index, buffer_view(&genesis))) {
        errx(EXIT_FAILURE, "%s is not a valid genesis with a node of index %zu",
             options->genesis_path, options->index);
    }
    if (host->node.genesis.node_count != options->peer_count) {
        errx(EXIT_FAILURE, "--peers has %zu entries, but the genesis has %zu nodes",
             options->peer_count, host->node.genesis.node_count);
    }
    buffer_free(&genesis);
}

static void start_node(Host *host, const char *data_directory) {
    for (unsigned timer = 0; timer < TIMER_COUNT; timer++) {
        host->timer_deadlines_ms[timer] = NO_DEADLINE;
    }
    Buffer contents[FILE_COUNT] = {0};
    disk_open(&host->disk, data_directory, contents);
    Bytes files[FILE_COUNT];
    for (size_t file = 0; file < FILE_COUNT; file++) {
        files[file] = buffer_view(&contents[file]);
    }
    node_start(&host->node, files);
    for (size_t file = 0; file < FILE_COUNT; file++) {
        buffer_free(&contents[file]);
    }
}

/* Returns the deadline of the next timer. */
static uint64_t fire_expired_timers(Host *host) {
    uint64_t now = read_clock_ms(CLOCK_MONOTONIC);
    uint64_t *deadlines = host->timer_deadlines_ms;
    for (;;) {
        unsigned earliest = 0;
        for (unsigned timer = 1; timer < TIMER_COUNT; timer++) {
            if (deadlines[timer] < deadlines[earliest]) {
                earliest = timer;
            }
        }
        if (deadlines[earliest] > now) {
            return deadlines[earliest];
        }
        deadlines[earliest] = NO_DEADLINE;
        node_handle_timer(&host->node, earliest);
    }
}

int main(int argument_count, char **arguments) {
    /* Holds the longest report, so that a crash never leaves half a line. */
    static char output_buffer[4096];
    static Host host;
    setvbuf(stdout, output_buffer, _IOFBF, sizeof output_buffer);

    Options options;
    parse_options(argument_count, arguments, &options);
    load_genesis(&host, &options);
    /* Listening comes first: a second copy of this node then exits before it writes to the disk. */
    inbound_listen(&host.inbound, &options.peers[options.index]);
    host.outbound = outbound_start(&options);
    start_node(&host, options.data_directory);
    for (;;) {
        inbound_poll(&host.inbound, &host.node, fire_expired_timers(&host));
    }
}
