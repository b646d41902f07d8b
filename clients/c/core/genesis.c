#include "genesis.h"

#include "hash.h"

void read_genesis_parameters(Reader *reader, Genesis *genesis) {
    genesis->id = hash(0, reader->rest);
    uint64_t chain_id = read_u64(reader);
    genesis->proposer_seed = read_u64(reader);
    genesis->timestamp = read_u64(reader);
    genesis->block_reward = read_varint(reader);
    genesis->max_validators = read_count(reader, 1, MAX_NODES);
    genesis->node_count = read_count(reader, 1, MAX_NODES);
    for (size_t node = 0; node < genesis->node_count; node++) {
        Address *address = &genesis->addresses[node];
        read_address(reader, address);
        genesis->keys[node] = hash64(chain_id, (Bytes){address->content, address->length});
        genesis->stakes[node] = read_u64(reader);
    }
}

int find_node(const Genesis *genesis, const Address *address) {
    for (size_t node = 0; node < genesis->node_count; node++) {
        if (compare_addresses(&genesis->addresses[node], address) == 0) {
            return (int)node;
        }
    }
    return NO_NODE;
}
