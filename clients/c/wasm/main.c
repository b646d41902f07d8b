/* The WebAssembly reactor: translates the records of the client ABI to and from the core. */
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "node.h"

enum { INBOX_CAPACITY = 131072, RECORD_HEADER_LENGTH = 8, RECORD_ALIGNMENT = 8 };

typedef enum {
    RECORD_FILE = 1,
    RECORD_START = 2,
    RECORD_MESSAGE = 3,
    RECORD_TIMER = 4,
    RECORD_SUBMIT = 5,
    RECORD_SEND = 16,
    RECORD_SET_TIMER = 17,
    RECORD_CANCEL_TIMER = 18,
    RECORD_WRITE = 19,
    RECORD_TRUNCATE = 20,
    RECORD_SYNC = 21,
    RECORD_FINALIZE = 22,
    RECORD_STATE = 23,
} RecordKind;

struct Host {
    Buffer outbox;
    Buffer files[FILE_COUNT]; /* only until START */
    bool has_started;
    Node node;
};

static Host instance;
static _Alignas(RECORD_ALIGNMENT) uint8_t inbox[INBOX_CAPACITY];

static size_t pad_length(size_t length) {
    return (length + RECORD_ALIGNMENT - 1) / RECORD_ALIGNMENT * RECORD_ALIGNMENT;
}

/* Appends a record to the outbox, and returns its payload for the caller to fill. */
static uint8_t *append_record(Host *host, RecordKind kind, unsigned argument, size_t length) {
    size_t record_length = RECORD_HEADER_LENGTH + pad_length(length);
    uint8_t *record = buffer_extend(&host->outbox, record_length);
    /* Zeroes the padding, so that the output does not depend on earlier steps. */
    store_u64(record + record_length - 8, 0);
    store_u32(record, (uint32_t)kind | argument << 16);
    store_u32(record + 4, (uint32_t)length);
    return record + RECORD_HEADER_LENGTH;
}

void host_send(Host *host, unsigned peer, Bytes message) {
    memcpy(append_record(host, RECORD_SEND, peer, message.length), message.data, message.length);
}

void host_set_timer(Host *host, TimerId timer, uint64_t delay_ms) {
    store_u64(append_record(host, RECORD_SET_TIMER, timer, 8), delay_ms);
}

void host_cancel_timer(Host *host, TimerId timer) {
    append_record(host, RECORD_CANCEL_TIMER, timer, 0);
}

void host_write_file(Host *host, FileId file, uint64_t offset, Bytes data) {
    uint8_t *payload = append_record(host, RECORD_WRITE, file, 8 + data.length);
    store_u64(payload, offset);
    memcpy(payload + 8, data.data, data.length);
}

void host_truncate_file(Host *host, FileId file, uint64_t length) {
    store_u64(append_record(host, RECORD_TRUNCATE, file, 8), length);
}

void host_sync_file(Host *host, FileId file) { append_record(host, RECORD_SYNC, file, 0); }

void host_report_finalization(Host *host, const Finalization *finalization) {
    size_t weights_offset = 16 + sizeof finalization->value;
    size_t weights_length = finalization->weight_count * sizeof(uint64_t);
    size_t detail_offset = weights_offset + weights_length;
    uint8_t *payload =
        append_record(host, RECORD_FINALIZE, 0, detail_offset + finalization->detail.length);
    store_u64(payload, finalization->height);
    store_u32(payload + 8, sizeof finalization->value);
    store_u32(payload + 12, (uint32_t)finalization->weight_count);
    memcpy(payload + 16, finalization->value, sizeof finalization->value);
    memcpy(payload + weights_offset, finalization->weights, weights_length);
    memcpy(payload + detail_offset, finalization->detail.data, finalization->detail.length);
}

void host_report_state(Host *host, const StateReport *state) {
    uint8_t *payload = append_record(host, RECORD_STATE, 0, 16);
    store_u64(payload, state->height);
    store_u32(payload + 8, state->round);
    store_u32(payload + 12, state->code);
}

uint64_t host_read_wall_clock(Host *host) {
    (void)host;
    struct timespec now;
    if (clock_gettime(CLOCK_REALTIME, &now) != 0) {
        abort();
    }
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

uint64_t host_draw_entropy(Host *host) {
    (void)host;
    uint64_t entropy;
    if (getentropy(&entropy, sizeof entropy) != 0) {
        abort();
    }
    return entropy;
}

static void start_node(Host *host, unsigned index, Bytes genesis) {
    if (!node_initialize(&host->node, host, index, genesis)) {
        abort();
    }
    Bytes files[FILE_COUNT];
    for (size_t file = 0; file < FILE_COUNT; file++) {
        files[file] = buffer_view(&host->files[file]);
    }
    node_start(&host->node, files);
    for (size_t file = 0; file < FILE_COUNT; file++) {
        buffer_free(&host->files[file]);
    }
    host->has_started = true;
}

static void handle_record(Host *host, unsigned kind, unsigned argument, Bytes payload) {
    if (!host->has_started) {
        if (kind == RECORD_FILE && argument < FILE_COUNT) {
            write_raw(&host->files[argument], payload);
        } else if (kind == RECORD_START) {
            start_node(host, argument, payload);
        }
    } else if (kind == RECORD_MESSAGE) {
        node_handle_message(&host->node, argument, payload);
    } else if (kind == RECORD_TIMER) {
        node_handle_timer(&host->node, argument);
    } else if (kind == RECORD_SUBMIT) {
        node_handle_submission(&host->node, payload);
    }
}

__attribute__((export_name("forkhunt_inbox"))) uint8_t *forkhunt_inbox(void) { return inbox; }

__attribute__((export_name("forkhunt_step"))) uint64_t forkhunt_step(size_t length) {
    Buffer *outbox = buffer_reset(&instance.outbox);
    size_t end = length < INBOX_CAPACITY ? length : INBOX_CAPACITY;
    size_t offset = 0;
    while (offset + RECORD_HEADER_LENGTH <= end) {
        uint32_t tag = load_u32(inbox + offset);
        size_t payload_length = load_u32(inbox + offset + 4);
        offset += RECORD_HEADER_LENGTH;
        if (payload_length > end - offset) {
            break;
        }
        handle_record(&instance, tag & 0xFFFF, tag >> 16, (Bytes){inbox + offset, payload_length});
        offset += pad_length(payload_length);
    }
    return (uint64_t)(uintptr_t)outbox->data << 32 | outbox->length;
}
