#include "ledger.h"

#include <stdlib.h>

#include "hash.h"
#include "rewards.h"
#include "transaction.h"

bool ledger_load_genesis(Ledger *ledger, Genesis *genesis, Bytes encoded) {
    Reader reader = make_reader(encoded);
    read_genesis_parameters(&reader, genesis);
    read_accounts(&reader, MAX_GENESIS_ACCOUNTS, &ledger->accounts);
    ledger->genesis = genesis;
    memcpy(ledger->stakes, genesis->stakes, genesis->node_count * sizeof(uint64_t));
    select_validators(&ledger->next_validators, genesis, ledger->stakes);
    return reader_is_complete(&reader) && ledger->next_validators.total_power > 0;
}

void ledger_free(Ledger *ledger) { free(ledger->accounts.entries); }

/* Section 6.3. Returns true if an entry was due. */
static bool apply_stake_changes(Ledger *ledger, uint64_t height) {
    size_t kept_count = 0;
    for (size_t index = 0; index < ledger->queue_length; index++) {
        StakeChange change = ledger->queue[index];
        if (change.due_height != height) {
            ledger->queue[kept_count++] = change;
        } else if (change.kind == STEP_BOND) {
            ledger->stakes[change.node] += change.amount;
        } else {
            ledger->stakes[change.node] -= change.amount;
            const Address *address = &ledger->genesis->addresses[change.node];
            Account *account = find_or_create_account(&ledger->accounts, address);
            account->balance = add_saturating(account->balance, change.amount);
        }
    }
    bool has_changed = kept_count != ledger->queue_length;
    ledger->queue_length = kept_count;
    return has_changed;
}

static void write_stakes(Buffer *buffer, const Ledger *ledger) {
    size_t node_count = ledger->genesis->node_count;
    write_varint(buffer, node_count);
    write_raw(buffer, (Bytes){(const uint8_t *)ledger->stakes, node_count * sizeof(uint64_t)});
}

static void read_stakes(Reader *reader, Ledger *ledger) {
    size_t count = read_count(reader, ledger->genesis->node_count, ledger->genesis->node_count);
    for (size_t node = 0; node < count; node++) {
        ledger->stakes[node] = read_u64(reader);
    }
}

static void write_queue(Buffer *buffer, const Ledger *ledger) {
    write_varint(buffer, ledger->queue_length);
    for (size_t index = 0; index < ledger->queue_length; index++) {
        const StakeChange *change = &ledger->queue[index];
        write_u64(buffer, change->due_height);
        write_u8(buffer, change->node);
        write_u8(buffer, change->kind);
        write_u64(buffer, change->amount);
    }
}

static void read_queue(Reader *reader, Ledger *ledger) {
    ledger->queue_length = read_count(reader, 0, MAX_QUEUE_LENGTH);
    for (size_t index = 0; index < ledger->queue_length; index++) {
        StakeChange *change = &ledger->queue[index];
        change->due_height = read_u64(reader);
        change->node = read_u8(reader);
        change->kind = read_u8(reader);
        change->amount = read_u64(reader);
        if (change->node >= ledger->genesis->node_count ||
            (change->kind != STEP_BOND && change->kind != STEP_UNBOND)) {
            reader_fail(reader);
        }
    }
}

/* Section 6.5. */
static void compute_state_root(const Ledger *ledger, Bytes result_codes, Buffer *scratch,
                               Execution *execution) {
    Id digests[DIGEST_COUNT];
    write_accounts(buffer_reset(scratch), &ledger->accounts);
    digests[0] = hash(1, buffer_view(scratch));

    write_bytes(buffer_reset(scratch), result_codes);
    digests[1] = hash(2, buffer_view(scratch));
    memcpy(execution->detail + sizeof digests, scratch->data, scratch->length);
    execution->detail_length = sizeof digests + scratch->length;

    write_stakes(buffer_reset(scratch), ledger);
    digests[2] = hash(3, buffer_view(scratch));

    write_queue(buffer_reset(scratch), ledger);
    digests[3] = hash(4, buffer_view(scratch));

    write_validators(buffer_reset(scratch), &ledger->next_validators);
    digests[4] = hash(5, buffer_view(scratch));

    memcpy(execution->detail, digests, sizeof digests);
    execution->state_root = hash(6, (Bytes){execution->detail, sizeof digests});
}

void ledger_execute_block(Ledger *ledger, const Block *block, Buffer *scratch,
                          Execution *execution) {
    uint64_t pool = ledger->genesis->block_reward;
    uint8_t result_codes[MAX_BLOCK_TRANSACTIONS];
    for (size_t index = 0; index < block->transaction_count; index++) {
        result_codes[index] =
            (uint8_t)execute_transaction(ledger, block, block->transactions[index], &pool);
    }
    distribute_rewards(ledger, block, pool);
    bool have_stakes_changed = apply_stake_changes(ledger, block->height);

    ledger->height = block->height;
    ledger->last_validators = ledger->next_validators;
    if (have_stakes_changed) {
        select_validators(&ledger->next_validators, ledger->genesis, ledger->stakes);
    }
    compute_state_root(ledger, (Bytes){result_codes, block->transaction_count}, scratch, execution);
}

void ledger_write_snapshot(const Ledger *ledger, Buffer *buffer) {
    write_u64(buffer, ledger->height);
    write_accounts(buffer, &ledger->accounts);
    write_stakes(buffer, ledger);
    write_queue(buffer, ledger);
    write_validators(buffer, &ledger->next_validators);
    write_validators(buffer, &ledger->last_validators);
}

/* True if no queued change can take a stake below 0 or the total above UINT64_MAX. Execution
 * preserves this, and relies on it. */
static bool are_stakes_in_range(const Ledger *ledger) {
    uint64_t total = 0;
    uint64_t available[MAX_NODES];
    bool has_overflowed = false;
    for (size_t node = 0; node < MAX_NODES; node++) {
        available[node] = ledger->stakes[node];
        has_overflowed |= __builtin_add_overflow(total, ledger->stakes[node], &total);
    }
    for (size_t index = 0; index < ledger->queue_length; index++) {
        const StakeChange *change = &ledger->queue[index];
        uint64_t *stake = &available[change->node];
        has_overflowed |= change->kind == STEP_BOND
                              ? __builtin_add_overflow(total, change->amount, &total)
                              : __builtin_sub_overflow(*stake, change->amount, stake);
    }
    return !has_overflowed;
}

bool ledger_load_snapshot(Ledger *ledger, Bytes snapshot) {
    Reader reader = make_reader(snapshot);
    Ledger loaded = {.genesis = ledger->genesis};
    loaded.height = read_u64(&reader);
    read_accounts(&reader, snapshot.length, &loaded.accounts);
    read_stakes(&reader, &loaded);
    read_queue(&reader, &loaded);
    read_validators(&reader, loaded.genesis, &loaded.next_validators);
    read_validators(&reader, loaded.genesis, &loaded.last_validators);
    if (!reader_is_complete(&reader) || !are_stakes_in_range(&loaded)) {
        ledger_free(&loaded);
        return false;
    }
    ledger_free(ledger);
    *ledger = loaded;
    return true;
}
