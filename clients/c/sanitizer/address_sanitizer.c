/* A runtime for LLVM's AddressSanitizer in WebAssembly, which traps at the first invalid access.
 * The Makefile has the flags that it needs. Memory holds the stack, the shadow, the globals and the
 * heap, in that order. A shadow byte describes 8 bytes: 0 if all are valid, N if the first N are,
 * and a negative value if none is. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#pragma clang attribute push(__attribute__((no_sanitize("kernel-address"))), apply_to = function)

enum { WASM_PAGE_SIZE = 65536, GRANULE_SIZE = 8, MIN_SIZE_CLASS = 5, MAX_SIZE_CLASS = 28 };
/* Lower addresses are offsets from a null pointer. The shadow does not reach the higher ones. */
enum { FIRST_VALID_ADDRESS = 4096, CHECKED_END = GRANULE_SIZE * (GLOBAL_BASE - SHADOW_OFFSET) };
/* A freed chunk stays invalid until this many more have been freed. */
enum { QUARANTINE_LENGTH = 64 };

/* Precedes an allocation, whose capacity is 2^size_class bytes, and is its left red zone. */
typedef struct Chunk {
    _Alignas(32) struct Chunk *next_free;
    unsigned size_class;
    size_t size;
} Chunk;

/* LLVM's description of a global variable. */
typedef struct {
    uintptr_t address, size, padded_size, unused[5];
} Global;

static uintptr_t heap_top;
static Chunk *free_lists[MAX_SIZE_CLASS + 1];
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

/* The prefix `__` keeps a function out of the first line of a client failure. */
void __asan_loadN(uintptr_t address, size_t size) {
    if (size != 0 && address < FIRST_VALID_ADDRESS) {
        __builtin_trap();
    }
    uintptr_t end = address + size < CHECKED_END ? address + size : CHECKED_END;
    while (address < end) {
        uintptr_t granule = address - address % GRANULE_SIZE;
        int8_t valid_size = *get_shadow(granule);
        if (valid_size != 0 && (intptr_t)(end - granule) > valid_size) {
            __builtin_trap();
        }
        address = granule + GRANULE_SIZE;
    }
}

void __asan_storeN(uintptr_t address, size_t size) { __asan_loadN(address, size); }

#define DEFINE_CHECKS(size)                                                                        \
    void __asan_load##size(uintptr_t address) { __asan_loadN(address, size); }                     \
    void __asan_store##size(uintptr_t address) { __asan_loadN(address, size); }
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

static Chunk *extend_heap(size_t length) {
    size_t memory_size = __builtin_wasm_memory_size(0) * WASM_PAGE_SIZE;
    heap_top = heap_top ? heap_top : memory_size;
    /* The header of the next chunk is this one's right red zone. */
    uintptr_t end = heap_top + length + sizeof(Chunk);
    if (end > memory_size &&
        __builtin_wasm_memory_grow(0, (end - memory_size) / WASM_PAGE_SIZE + 1) == SIZE_MAX) {
        return NULL;
    }
    mark_range(heap_top, 0, end - heap_top);
    heap_top += length;
    return (Chunk *)(heap_top - length);
}

void *malloc(size_t size) {
    if (size > (size_t)1 << MAX_SIZE_CLASS) {
        return NULL;
    }
    unsigned size_class = MIN_SIZE_CLASS;
    while ((size_t)1 << size_class < size) {
        size_class++;
    }
    Chunk *chunk = free_lists[size_class];
    if (chunk != NULL) {
        free_lists[size_class] = chunk->next_free;
    } else if ((chunk = extend_heap(sizeof(Chunk) + ((size_t)1 << size_class))) == NULL) {
        return NULL;
    }
    chunk->size_class = size_class;
    chunk->size = size;
    mark_range((uintptr_t)(chunk + 1), size, (size_t)1 << size_class);
    return chunk + 1;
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
        (*oldest)->next_free = free_lists[(*oldest)->size_class];
        free_lists[(*oldest)->size_class] = *oldest;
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
