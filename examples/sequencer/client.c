#include <stdint.h>
#include <string.h>
#include <unistd.h>

enum { FILE_CHUNK = 1, START, MESSAGE, TIMER };
enum { SEND = 16, SET_TIMER, WRITE = 19, SYNC = 21, FINALIZE };
enum { REQUEST = 1, VALUE };

typedef struct { uint16_t kind, argument; uint32_t length; } Header;
typedef struct { uint32_t type, round; uint64_t height, value, checksum; } Message;

static uint64_t inbox[131072 / 8], outbox[1 << 19], values[100001];
static uint64_t outbox_size, file_size, height, last_height, own_index;

/* Every payload here is a multiple of 8 bytes, so none needs padding. */
static void emit_record(uint16_t kind, uint16_t argument, const void *payload, uint32_t length) {
    Header *header = (Header *)((char *)outbox + outbox_size);
    *header = (Header){kind, argument, length};
    memcpy(header + 1, payload, length);
    outbox_size += sizeof *header + length;
}

static uint64_t compute_checksum(const Message *message) {
    uint64_t hash = 0xcbf29ce484222325;
    for (int i = 0; i < 24; i++) hash = (hash ^ ((const uint8_t *)message)[i]) * 0x100000001b3;
    return hash;
}

static void send_message(uint16_t receiver, Message message) {
    message.checksum = compute_checksum(&message);
    emit_record(SEND, receiver, &message, sizeof message);
}

static void finalize_value(uint64_t value) {
    values[height++] = value;
    emit_record(FINALIZE, 0, (uint64_t[]){height, sizeof value, value}, 24);
}

static void handle_timer(void) {
    if (height >= last_height) return;
    emit_record(SET_TIMER, 0, &(uint64_t){100}, 8);
    if (own_index != 0) {
        send_message(0, (Message){.type = REQUEST, .height = height + 1});
        return;
    }
    uint64_t value;
    getentropy(&value, sizeof value);
    emit_record(WRITE, 0, (uint64_t[]){8 * height, value}, 16);
#ifndef SKIP_SYNC
    emit_record(SYNC, 0, "", 0);
#endif
    finalize_value(value);
}

static void handle_message(uint16_t sender, const Message *message, uint32_t length) {
    if (length != sizeof *message || message->checksum != compute_checksum(message)) return;
    if (message->type == REQUEST && message->height <= height)
        send_message(sender, (Message){VALUE, 0, message->height, values[message->height - 1]});
    if (message->type == VALUE && own_index != 0 && message->height == height + 1)
        finalize_value(message->value);
}

__attribute__((export_name("forkhunt_inbox"))) void *get_inbox(void) { return inbox; }

__attribute__((export_name("forkhunt_step"))) uint64_t run_step(uint32_t length) {
    outbox_size = 0;
    for (uint32_t offset = 0; offset < length;) {
        Header *header = (Header *)((char *)inbox + offset);
        void *payload = header + 1;
        offset += sizeof *header + (header->length + 7) / 8 * 8;
        if (header->kind == FILE_CHUNK) {
            memcpy((char *)values + file_size, payload, header->length);
            file_size += header->length;
        } else if (header->kind == START) {
            own_index = header->argument;
            last_height = *(uint64_t *)payload;
            /* A write that survived a process crash may not be durable yet. */
            if (file_size) emit_record(SYNC, 0, "", 0);
            while (height < file_size / 8) finalize_value(values[height]);
            handle_timer();
        } else if (header->kind == MESSAGE) {
            handle_message(header->argument, payload, header->length);
        } else if (header->kind == TIMER) {
            handle_timer();
        }
    }
    return (uint64_t)(uintptr_t)outbox << 32 | outbox_size;
}
