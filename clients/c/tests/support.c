#include "support.h"

#include <err.h>
#include <stdlib.h>

void check_condition(bool condition, const char *expression, const char *file, int line) {
    if (!condition) {
        errx(EXIT_FAILURE, "%s:%d: check failed: %s", file, line, expression);
    }
}

bool bytes_equal(Bytes left, Bytes right) {
    return left.length == right.length &&
           (left.length == 0 || memcmp(left.data, right.data, left.length) == 0);
}

Address make_address(const char *name) {
    Address address = {.length = (uint8_t)strlen(name)};
    memcpy(address.content, name, address.length);
    return address;
}

static void write_name(Buffer *buffer, const char *name) {
    write_bytes(buffer, (Bytes){(const uint8_t *)name, strlen(name)});
}

static void write_account(Buffer *buffer, const char *name, uint64_t balance) {
    write_name(buffer, name);
    write_u64(buffer, balance);
    write_u64(buffer, 0);
}

void write_genesis(Buffer *buffer, const GenesisSpec *spec) {
    write_u64(buffer, 1);
    write_u64(buffer, 2);
    write_u64(buffer, GENESIS_TIMESTAMP);
    write_varint(buffer, spec->block_reward);
    write_varint(buffer, spec->max_validators);
    write_varint(buffer, spec->node_count);
    for (size_t node = 0; node < spec->node_count; node++) {
        write_name(buffer, (char[]){(char)('a' + node), '\0'});
        write_u64(buffer, spec->stakes[node]);
    }
    write_varint(buffer, spec->node_count + 2);
    write_account(buffer, "whale", UINT64_MAX);
    write_account(buffer, "user", INITIAL_BALANCE);
    for (size_t node = 0; node < spec->node_count; node++) {
        write_account(buffer, (char[]){(char)('a' + node), '\0'}, INITIAL_BALANCE);
    }
}

void write_transaction(Buffer *buffer, const char *sender, uint64_t nonce, uint64_t fee,
                       uint64_t expiry, const StepSpec *steps, size_t step_count) {
    write_name(buffer, sender);
    write_varint(buffer, nonce);
    write_varint(buffer, fee);
    write_u64(buffer, expiry);
    write_name(buffer, "memo");
    write_varint(buffer, step_count);
    for (const StepSpec *step = steps; step < steps + step_count; step++) {
        write_u8(buffer, (uint8_t)step->kind);
        if (step->kind != STEP_UNBOND) {
            write_name(buffer, step->target);
        }
        if (step->kind != STEP_CLOSE) {
            write_varint(buffer, step->amount);
        }
    }
}
