#include "codec.h"

#include <stdlib.h>

enum { INITIAL_BUFFER_CAPACITY = 512 };

void *resize_memory(void *memory, size_t size) {
    void *resized = realloc(memory, size);
    if (resized == NULL) {
        abort();
    }
    return resized;
}

/* Not inlined, which keeps every write small. */
__attribute__((noinline)) void buffer_reserve(Buffer *buffer, size_t extra_length) {
    if (extra_length > SIZE_MAX / 2 - buffer->length) {
        abort();
    }
    size_t capacity = buffer->capacity ? buffer->capacity : INITIAL_BUFFER_CAPACITY;
    while (capacity < buffer->length + extra_length) {
        capacity *= 2;
    }
    if (capacity > buffer->capacity) {
        buffer->data = resize_memory(buffer->data, capacity);
        buffer->capacity = capacity;
    }
}

void buffer_free(Buffer *buffer) {
    free(buffer->data);
    *buffer = (Buffer){0};
}

uint64_t read_varint(Reader *reader) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
        uint8_t byte = read_u8(reader);
        bool is_overlong = byte == 0 && shift > 0;
        bool exceeds_max = shift == 63 && byte > 1;
        if (is_overlong || exceeds_max) {
            break;
        }
        value |= (uint64_t)(byte & 0x7F) << shift;
        if (byte < 0x80) {
            return value;
        }
    }
    reader_fail(reader);
    return 0;
}

size_t read_count(Reader *reader, size_t minimum, size_t maximum) {
    uint64_t count = read_varint(reader);
    if (count < minimum || count > maximum) {
        reader_fail(reader);
        return 0;
    }
    return (size_t)count;
}

Bytes read_bytes(Reader *reader, size_t maximum_length) {
    return read_raw(reader, read_count(reader, 0, maximum_length));
}

void read_address(Reader *reader, Address *address) {
    Bytes content = read_raw(reader, read_count(reader, 1, MAX_ADDRESS_LENGTH));
    *address = (Address){.length = (uint8_t)content.length};
    if (content.length > 0) {
        memcpy(address->content, content.data, content.length);
    }
}

void write_varint(Buffer *buffer, uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
        write_u8(buffer, (uint8_t)(value | 0x80));
    }
    write_u8(buffer, (uint8_t)value);
}

void write_raw(Buffer *buffer, Bytes bytes) {
    if (bytes.length > 0) {
        memcpy(buffer_extend(buffer, bytes.length), bytes.data, bytes.length);
    }
}

void write_bytes(Buffer *buffer, Bytes bytes) {
    write_varint(buffer, bytes.length);
    write_raw(buffer, bytes);
}

void write_address(Buffer *buffer, const Address *address) {
    /* A fixed-size copy compiles to four stores; the padding is then removed. */
    uint8_t *target = buffer_extend(buffer, 1 + MAX_ADDRESS_LENGTH);
    target[0] = address->length;
    memcpy(target + 1, address->content, MAX_ADDRESS_LENGTH);
    buffer->length -= (size_t)(MAX_ADDRESS_LENGTH - address->length);
}

int compare_addresses(const Address *left, const Address *right) {
    for (int offset = 0; offset < MAX_ADDRESS_LENGTH; offset += 8) {
        uint64_t difference = load_u64(left->content + offset) ^ load_u64(right->content + offset);
        if (difference != 0) {
            int index = offset + __builtin_ctzll(difference) / 8;
            return left->content[index] - right->content[index];
        }
    }
    return left->length - right->length;
}
