/* Primitive encodings (protocol section 1), a bounds-checked reader and a growable buffer. */
#ifndef NEROVA_CODEC_H
#define NEROVA_CODEC_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "loads assume a little-endian target");

enum { MAX_ADDRESS_LENGTH = 32 };

/* A borrowed byte range. */
typedef struct {
    const uint8_t *data;
    size_t length;
} Bytes;

typedef struct {
    uint64_t low, high;
} Id;

#define NIL ((Id){0, 0})

/* `content` is zero-padded, so that addresses compare a word at a time. */
typedef struct {
    uint8_t content[MAX_ADDRESS_LENGTH];
    uint8_t length;
} Address;

/* A failure is sticky and later reads return zeros, so a decoder checks only once, at the end. */
typedef struct {
    Bytes rest;
    bool failed;
} Reader;

/* The zero value is an empty buffer. */
typedef struct {
    uint8_t *data;
    size_t length, capacity;
} Buffer;

/* Like realloc, but aborts when memory is exhausted. */
void *resize_memory(void *memory, size_t size);
/* Makes room for `extra_length` more bytes. */
void buffer_reserve(Buffer *buffer, size_t extra_length);
void buffer_free(Buffer *buffer);

uint64_t read_varint(Reader *reader);
/* Reads a length or a list count. Returns 0 and fails if it is outside `minimum..maximum`. */
size_t read_count(Reader *reader, size_t minimum, size_t maximum);
Bytes read_bytes(Reader *reader, size_t maximum_length);
void read_address(Reader *reader, Address *address);

void write_varint(Buffer *buffer, uint64_t value);
void write_raw(Buffer *buffer, Bytes bytes);
void write_bytes(Buffer *buffer, Bytes bytes);
void write_address(Buffer *buffer, const Address *address);

/* Returns a negative number, zero or a positive number, as memcmp does. */
int compare_addresses(const Address *left, const Address *right);

static inline bool ids_equal(Id left, Id right) {
    return left.low == right.low && left.high == right.high;
}

static inline uint32_t load_u32(const uint8_t *source) {
    uint32_t value;
    memcpy(&value, source, sizeof value);
    return value;
}

static inline uint64_t load_u64(const uint8_t *source) {
    uint64_t value;
    memcpy(&value, source, sizeof value);
    return value;
}

static inline Id load_id(const uint8_t *source) {
    return (Id){load_u64(source), load_u64(source + 8)};
}

static inline void store_u32(uint8_t *target, uint32_t value) {
    memcpy(target, &value, sizeof value);
}

static inline void store_u64(uint8_t *target, uint64_t value) {
    memcpy(target, &value, sizeof value);
}

static inline void store_id(uint8_t *target, Id id) {
    store_u64(target, id.low);
    store_u64(target + 8, id.high);
}

static inline Reader make_reader(Bytes input) { return (Reader){input, false}; }

static inline void reader_fail(Reader *reader) {
    reader->failed = true;
    reader->rest.length = 0;
}

/* True if every read succeeded and no byte is left. */
static inline bool reader_is_complete(const Reader *reader) {
    return !reader->failed && reader->rest.length == 0;
}

/* Returns an empty range on failure. */
static inline Bytes read_raw(Reader *reader, size_t length) {
    if (length > reader->rest.length) {
        reader_fail(reader);
        length = 0;
    }
    Bytes bytes = {reader->rest.data, length};
    if (length > 0) {
        reader->rest.data += length;
        reader->rest.length -= length;
    }
    return bytes;
}

static inline uint8_t read_u8(Reader *reader) {
    Bytes bytes = read_raw(reader, 1);
    return bytes.length ? bytes.data[0] : 0;
}

static inline uint32_t read_u32(Reader *reader) {
    Bytes bytes = read_raw(reader, 4);
    return bytes.length ? load_u32(bytes.data) : 0;
}

static inline uint64_t read_u64(Reader *reader) {
    Bytes bytes = read_raw(reader, 8);
    return bytes.length ? load_u64(bytes.data) : 0;
}

static inline Id read_id(Reader *reader) {
    Bytes bytes = read_raw(reader, 16);
    return bytes.length ? load_id(bytes.data) : NIL;
}

static inline Bytes buffer_view(const Buffer *buffer) {
    return (Bytes){buffer->data, buffer->length};
}

/* Appends `length` (above 0) uninitialized bytes and returns their address. */
static inline uint8_t *buffer_extend(Buffer *buffer, size_t length) {
    if (length > buffer->capacity - buffer->length) {
        buffer_reserve(buffer, length);
    }
    uint8_t *start = buffer->data + buffer->length;
    buffer->length += length;
    return start;
}

/* Empties `buffer`, keeps its memory and returns it. */
static inline Buffer *buffer_reset(Buffer *buffer) {
    buffer->length = 0;
    return buffer;
}

static inline void write_u8(Buffer *buffer, uint8_t value) { *buffer_extend(buffer, 1) = value; }

static inline void write_u32(Buffer *buffer, uint32_t value) {
    store_u32(buffer_extend(buffer, 4), value);
}

static inline void write_u64(Buffer *buffer, uint64_t value) {
    store_u64(buffer_extend(buffer, 8), value);
}

static inline void write_id(Buffer *buffer, Id id) { store_id(buffer_extend(buffer, 16), id); }

#endif
