#include "validators.h"

#include "hash.h"

static void add_member(ValidatorSet *set, uint8_t node, uint64_t power) {
    set->ranking[set->member_count++] = node;
    set->powers[node] = power;
    set->total_power += power;
}

static void compute_thresholds(ValidatorSet *set) {
    uint64_t total = set->total_power;
    /* Divides first, because 2 * total can overflow. */
    set->quorum_threshold = total / 3 * 2 + total % 3 * 2 / 3;
    set->third_threshold = total / 3;
}

static bool ranks_before(const Genesis *genesis, const uint64_t *stakes, size_t left,
                         size_t right) {
    if (stakes[left] != stakes[right]) {
        return stakes[left] > stakes[right];
    }
    return compare_addresses(&genesis->addresses[left], &genesis->addresses[right]) < 0;
}

void select_validators(ValidatorSet *set, const Genesis *genesis, const uint64_t *stakes) {
    uint8_t ranking[MAX_NODES];
    size_t ranked_count = 0;
    for (size_t node = 0; node < genesis->node_count; node++) {
        if (stakes[node] == 0) {
            continue;
        }
        size_t rank = ranked_count++;
        for (; rank > 0 && ranks_before(genesis, stakes, node, ranking[rank - 1]); rank--) {
            ranking[rank] = ranking[rank - 1];
        }
        ranking[rank] = (uint8_t)node;
    }
    if (ranked_count == 0) {
        return;
    }
    *set = (ValidatorSet){0};
    for (size_t rank = 0; rank < ranked_count && rank < genesis->max_validators; rank++) {
        add_member(set, ranking[rank], stakes[ranking[rank]]);
    }
    compute_thresholds(set);
}

size_t select_proposer(const ValidatorSet *set, const Genesis *genesis, uint64_t height,
                       uint32_t round) {
    uint8_t input[12];
    store_u64(input, height);
    store_u32(input + 8, round);
    uint64_t target =
        hash64(genesis->proposer_seed, (Bytes){input, sizeof input}) % set->total_power;
    size_t node = 0;
    uint64_t cumulative_power = set->powers[0];
    while (cumulative_power <= target) {
        cumulative_power += set->powers[++node];
    }
    return node;
}

void write_validators(Buffer *buffer, const ValidatorSet *set) {
    write_varint(buffer, set->member_count);
    for (size_t rank = 0; rank < set->member_count; rank++) {
        write_u8(buffer, set->ranking[rank]);
        write_u64(buffer, set->powers[set->ranking[rank]]);
    }
}

void read_validators(Reader *reader, const Genesis *genesis, ValidatorSet *set) {
    *set = (ValidatorSet){0};
    for (size_t count = read_count(reader, 1, genesis->node_count); count > 0; count--) {
        uint8_t node = read_u8(reader);
        uint64_t power = read_u64(reader);
        if (node >= genesis->node_count || set->powers[node] != 0 || power == 0 ||
            power > UINT64_MAX - set->total_power) {
            reader_fail(reader);
            return;
        }
        add_member(set, node, power);
    }
    compute_thresholds(set);
}
