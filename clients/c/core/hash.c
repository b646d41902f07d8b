#include "hash.h"

typedef struct {
    uint64_t a, b;
} HashState;

uint64_t mix_bits(uint64_t value) {
    value ^= value >> 30;
    value *= 0xBF58476D1CE4E5B9;
    value ^= value >> 27;
    value *= 0x94D049BB133111EB;
    return value ^ (value >> 31);
}

static inline void absorb_word(HashState *state, uint64_t word) {
    state->a = (state->a ^ word) * 0xFF51AFD7ED558CCD;
    state->a ^= state->a >> 32;
    state->b = ((state->b << 27 | state->b >> 37) + state->a) * 0xC4CEB9FE1A85EC53;
}

/* Returns the last `tail_length` (1 to 7) bytes of `data` as a zero-padded word. */
static inline uint64_t load_tail(Bytes data, size_t tail_length) {
    if (data.length >= 8) {
        return load_u64(data.data + data.length - 8) >> (64 - 8 * tail_length);
    }
    uint64_t word = 0;
    for (size_t index = 0; index < tail_length; index++) {
        word |= (uint64_t)data.data[index] << (8 * index);
    }
    return word;
}

static inline HashState absorb_data(uint64_t key, Bytes data) {
    HashState state = {key ^ 0x9E3779B97F4A7C15, data.length ^ 0xC2B2AE3D27D4EB4F};
    size_t tail_length = data.length % 8;
    for (size_t offset = 0; offset < data.length - tail_length; offset += 8) {
        absorb_word(&state, load_u64(data.data + offset));
    }
    if (tail_length > 0) {
        absorb_word(&state, load_tail(data, tail_length));
    }
    return state;
}

Id hash(uint64_t key, Bytes data) {
    HashState state = absorb_data(key, data);
    uint64_t low = mix_bits(state.a + state.b);
    return (Id){low, mix_bits(state.b ^ low)};
}

uint64_t hash64(uint64_t key, Bytes data) {
    HashState state = absorb_data(key, data);
    return mix_bits(state.a + state.b);
}
