#include "transaction.h"

/* An account as it was before a step credited it. */
typedef struct {
    const Address *address;
    bool existed;
    uint64_t balance;
} UndoEntry;

/* A transaction whose steps are running. */
typedef struct {
    Ledger *ledger;
    uint64_t due_height;
    const Address *sender;
    uint64_t sender_balance; /* written back only if every step succeeds */
    bool is_sender_closed;
    size_t undo_count;
    UndoEntry undo_log[MAX_STEPS];
} StepContext;

static void read_step(Reader *reader, Step *step) {
    step->kind = read_u8(reader);
    switch (step->kind) {
    case STEP_TRANSFER:
    case STEP_BOND:
        read_address(reader, &step->target);
        step->amount = read_varint(reader);
        break;
    case STEP_UNBOND:
        step->amount = read_varint(reader);
        break;
    case STEP_CLOSE:
        read_address(reader, &step->target);
        break;
    default:
        reader_fail(reader);
    }
}

bool decode_transaction(Bytes encoded, Transaction *transaction) {
    Reader reader = make_reader(encoded);
    read_address(&reader, &transaction->sender);
    transaction->nonce = read_varint(&reader);
    transaction->fee = read_varint(&reader);
    transaction->expiry = read_u64(&reader);
    read_bytes(&reader, MAX_MEMO_LENGTH);
    transaction->step_count = read_count(&reader, 1, MAX_STEPS);
    for (size_t index = 0; index < transaction->step_count; index++) {
        read_step(&reader, &transaction->steps[index]);
    }
    return reader_is_complete(&reader);
}

/* Moves `amount` from the sender to a different address. */
static ResultCode move_funds(StepContext *context, const Address *recipient, uint64_t amount) {
    Accounts *accounts = &context->ledger->accounts;
    size_t previous_count = accounts->count;
    Account *account = find_or_create_account(accounts, recipient);
    context->undo_log[context->undo_count++] =
        (UndoEntry){recipient, accounts->count == previous_count, account->balance};
    if (amount > UINT64_MAX - account->balance) {
        return RESULT_OVERFLOW;
    }
    context->sender_balance -= amount;
    account->balance += amount;
    return RESULT_OK;
}

static void undo_credits(StepContext *context) {
    Accounts *accounts = &context->ledger->accounts;
    while (context->undo_count > 0) {
        const UndoEntry *entry = &context->undo_log[--context->undo_count];
        if (entry->existed) {
            find_account(accounts, entry->address)->balance = entry->balance;
        } else {
            delete_account(accounts, entry->address);
        }
    }
}

static ResultCode enqueue_stake_change(StepContext *context, int node, const Step *step) {
    Ledger *ledger = context->ledger;
    if (ledger->queue_length == MAX_QUEUE_LENGTH) {
        return RESULT_QUEUE_FULL;
    }
    ledger->queue[ledger->queue_length++] =
        (StakeChange){context->due_height, (uint8_t)node, step->kind, step->amount};
    return RESULT_OK;
}

static uint64_t sum_stakes_and_queued_bonds(const Ledger *ledger) {
    uint64_t total = 0;
    for (size_t node = 0; node < ledger->genesis->node_count; node++) {
        total += ledger->stakes[node];
    }
    for (size_t index = 0; index < ledger->queue_length; index++) {
        if (ledger->queue[index].kind == STEP_BOND) {
            total += ledger->queue[index].amount;
        }
    }
    return total;
}

static uint64_t sum_queued_unbonds(const Ledger *ledger, int node) {
    uint64_t total = 0;
    for (size_t index = 0; index < ledger->queue_length; index++) {
        if (ledger->queue[index].kind == STEP_UNBOND && ledger->queue[index].node == node) {
            total += ledger->queue[index].amount;
        }
    }
    return total;
}

static ResultCode execute_transfer(StepContext *context, const Step *step) {
    if (context->sender_balance < step->amount) {
        return RESULT_INSUFFICIENT_FUNDS;
    }
    if (compare_addresses(&step->target, context->sender) == 0) {
        return RESULT_OK;
    }
    return move_funds(context, &step->target, step->amount);
}

static ResultCode execute_bond(StepContext *context, const Step *step) {
    int node = find_node(context->ledger->genesis, &step->target);
    if (node == NO_NODE) {
        return RESULT_NOT_A_NODE;
    }
    if (context->sender_balance < step->amount) {
        return RESULT_INSUFFICIENT_FUNDS;
    }
    if (step->amount > UINT64_MAX - sum_stakes_and_queued_bonds(context->ledger)) {
        return RESULT_OVERFLOW;
    }
    context->sender_balance -= step->amount;
    return enqueue_stake_change(context, node, step);
}

static ResultCode execute_unbond(StepContext *context, const Step *step) {
    const Ledger *ledger = context->ledger;
    int node = find_node(ledger->genesis, context->sender);
    if (node == NO_NODE) {
        return RESULT_NOT_A_NODE;
    }
    if (step->amount > ledger->stakes[node] - sum_queued_unbonds(ledger, node)) {
        return RESULT_INSUFFICIENT_STAKE;
    }
    return enqueue_stake_change(context, node, step);
}

static ResultCode execute_close(StepContext *context, const Step *step) {
    if (compare_addresses(&step->target, context->sender) == 0) {
        return RESULT_BAD_BENEFICIARY;
    }
    context->is_sender_closed = true;
    return move_funds(context, &step->target, context->sender_balance);
}

static ResultCode execute_step(StepContext *context, const Step *step) {
    if (context->is_sender_closed) {
        return RESULT_SENDER_CLOSED;
    }
    switch (step->kind) {
    case STEP_TRANSFER:
        return execute_transfer(context, step);
    case STEP_BOND:
        return execute_bond(context, step);
    case STEP_UNBOND:
        return execute_unbond(context, step);
    default:
        return execute_close(context, step);
    }
}

/* Applies all the steps, or none of them. */
static ResultCode execute_steps(Ledger *ledger, uint64_t height, const Transaction *transaction,
                                uint64_t sender_balance) {
    StepContext context = {.ledger = ledger,
                           .due_height = height + 1,
                           .sender = &transaction->sender,
                           .sender_balance = sender_balance};
    size_t previous_queue_length = ledger->queue_length;
    for (size_t index = 0; index < transaction->step_count; index++) {
        ResultCode result = execute_step(&context, &transaction->steps[index]);
        if (result != RESULT_OK) {
            undo_credits(&context);
            ledger->queue_length = previous_queue_length;
            return result;
        }
    }
    if (context.is_sender_closed) {
        delete_account(&ledger->accounts, context.sender);
    } else {
        find_account(&ledger->accounts, context.sender)->balance = context.sender_balance;
    }
    return RESULT_OK;
}

ResultCode execute_transaction(Ledger *ledger, const Block *block, Bytes encoded, uint64_t *pool) {
    Transaction transaction;
    if (!decode_transaction(encoded, &transaction)) {
        return RESULT_MALFORMED;
    }
    Account *sender = find_account(&ledger->accounts, &transaction.sender);
    if (sender == NULL) {
        return RESULT_UNKNOWN_SENDER;
    }
    if (transaction.expiry < block->timestamp) {
        return RESULT_EXPIRED;
    }
    if (transaction.nonce != sender->nonce || transaction.nonce == UINT64_MAX) {
        return RESULT_BAD_NONCE;
    }
    if (sender->balance < transaction.fee) {
        return RESULT_FEE_UNPAID;
    }
    sender->balance -= transaction.fee;
    *pool = add_saturating(*pool, transaction.fee);
    sender->nonce++;
    return execute_steps(ledger, block->height, &transaction, sender->balance);
}
