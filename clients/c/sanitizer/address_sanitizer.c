/* A runtime for LLVM's AddressSanitizer in WebAssembly, which traps at the first invalid access.
 * The Makefile has the flags that it needs. Memory holds the stack, the shadow, the globals and the
 * heap, in that order. A shadow byte describes 8 bytes: 0 if all are valid, N if the first N are,
 * and a negative value if none is. */
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <wasi/api.h>

#pragma clang attribute push(__attribute__((no_sanitize("kernel-address"))), apply_to = function)

/* The ordinary allocator, under other names. A chunk's header is the red zone between two chunks. */
#define RED_ZONE_SIZE 16
#define malloc unchecked_malloc
#define free unchecked_free
#define realloc unchecked_realloc
#include "../wasm/allocator.c"
#undef malloc
#undef free
#undef realloc

enum { GRANULE_SIZE = 8 };
/* Lower addresses are offsets from a null pointer. The shadow does not reach the higher ones. */
enum { FIRST_VALID_ADDRESS = 4096, CHECKED_END = GRANULE_SIZE * (GLOBAL_BASE - SHADOW_OFFSET) };
/* A freed chunk stays invalid until this many more have been freed. */
enum { QUARANTINE_LENGTH = 64 };

/* LLVM's description of a global variable. */
typedef struct {
    uintptr_t address, size, padded_size, unused[5];
} Global;

static Chunk *quarantine[QUARANTINE_LENGTH];
static size_t free_count;

static int8_t *get_shadow(uintptr_t address) {
    return (int8_t *)(SHADOW_OFFSET + (address < CHECKED_END ? address : CHECKED_END) / GRANULE_SIZE);
}

/* Makes the first `size` bytes at the aligned `address` valid, and the rest of `capacity` not. */
static void mark_range(uintptr_t address, size_t size, size_t capacity) {
    int8_t *start = get_shadow(address), *valid_end = get_shadow(address + size);
    int8_t *end = get_shadow(address + capacity);
    memset(start, 0, (size_t)(valid_end - start));
    memset(valid_end, -1, (size_t)(end - valid_end));
    if (size % GRANULE_SIZE != 0 && valid_end < end) {
        *valid_end = (int8_t)(size % GRANULE_SIZE);
    }
}

static void log_text(const char *text, size_t length) {
    __wasi_ciovec_t vector = {(const uint8_t *)text, length};
    __wasi_size_t written_length;
    (void)__wasi_fd_write(2, &vector, 1, &written_length);
}

#define LOG_LITERAL(text) log_text(text, sizeof(text) - 1)

static void log_number(uintptr_t value, unsigned base) {
    char digits[10];
    size_t start = sizeof(digits);
    do {
        digits[--start] = "0123456789abcdef"[value % base];
    } while ((value /= base) != 0);
    log_text(digits + start, sizeof(digits) - start);
}

/* A trap has no message, but a client failure quotes the last line of the log. */
static __attribute__((noinline)) void log_access(uintptr_t address, size_t size, bool is_write) {
    is_write ? LOG_LITERAL("invalid write of size ") : LOG_LITERAL("invalid read of size ");
    log_number(size, 10);
    LOG_LITERAL(" at address 0x");
    log_number(address, 16);
    address < FIRST_VALID_ADDRESS ? LOG_LITERAL(", through a null pointer\n") : LOG_LITERAL("\n");
}

/* The prefix `__` keeps a function out of the first line of a client failure. */
static void __check_access(uintptr_t start, size_t size, bool is_write) {
    uintptr_t address = start;
    if (size != 0 && address < FIRST_VALID_ADDRESS) {
        log_access(start, size, is_write);
        __builtin_trap();
    }
    uintptr_t end = address + size < CHECKED_END ? address + size : CHECKED_END;
    while (address < end) {
        uintptr_t granule = address - address % GRANULE_SIZE;
        int8_t valid_size = *get_shadow(granule);
        if (valid_size != 0 && (intptr_t)(end - granule) > valid_size) {
            log_access(start, size, is_write);
            __builtin_trap();
        }
        address = granule + GRANULE_SIZE;
    }
}

void __asan_loadN(uintptr_t address, size_t size) { __check_access(address, size, false); }

void __asan_storeN(uintptr_t address, size_t size) { __check_access(address, size, true); }

#define DEFINE_CHECKS(size)                                                                        \
    void __asan_load##size(uintptr_t address) { __check_access(address, size, false); }            \
    void __asan_store##size(uintptr_t address) { __check_access(address, size, true); }
DEFINE_CHECKS(1)
DEFINE_CHECKS(2)
DEFINE_CHECKS(4)
DEFINE_CHECKS(8)
DEFINE_CHECKS(16)

void *__asan_memmove(void *target, const void *source, size_t size) {
    __asan_loadN((uintptr_t)source, size);
    __asan_storeN((uintptr_t)target, size);
    return memmove(target, source, size);
}

void *__asan_memcpy(void *target, const void *source, size_t size) {
    return __asan_memmove(target, source, size);
}

void *__asan_memset(void *target, int value, size_t size) {
    __asan_storeN((uintptr_t)target, size);
    return memset(target, value, size);
}

void __asan_register_globals(const Global *globals, size_t count) {
    for (size_t index = 0; index < count; index++) {
        mark_range(globals[index].address, globals[index].size, globals[index].padded_size);
    }
}

void __asan_handle_no_return(void) {}

void *malloc(size_t size) {
    void *memory = unchecked_malloc(size);
    if (memory != NULL) {
        Chunk *chunk = (Chunk *)memory - 1;
        chunk->size = size;
        mark_range((uintptr_t)chunk, 0, sizeof(Chunk));
        /* The next header may not exist yet. */
        mark_range((uintptr_t)memory, size, ((size_t)1 << chunk->size_class) + sizeof(Chunk));
    }
    return memory;
}

void free(void *memory) {
    if (memory == NULL) {
        return;
    }
    Chunk *chunk = (Chunk *)memory - 1;
    __asan_storeN((uintptr_t)memory, chunk->size);
    mark_range((uintptr_t)memory, 0, (size_t)1 << chunk->size_class);
    Chunk **oldest = &quarantine[free_count++ % QUARANTINE_LENGTH];
    if (*oldest != NULL) {
        unchecked_free(*oldest + 1);
    }
    *oldest = chunk;
}

void *realloc(void *memory, size_t size) {
    void *resized = malloc(size);
    if (memory != NULL && resized != NULL) {
        size_t old_size = ((Chunk *)memory - 1)->size;
        __asan_memcpy(resized, memory, old_size < size ? old_size : size);
        free(memory);
    }
    return resized;
}

#pragma clang attribute pop
