#include "rewards.h"

#include "votes.h"

typedef struct {
    Account *account;
    uint64_t power;
} Recipient;

/* The eligible nodes, in ranking order. */
typedef struct {
    size_t count;
    uint64_t total_power;
    Recipient entries[MAX_NODES];
} Recipients;

/* Returns floor(amount * power / total_power), for power <= total_power. */
static uint64_t compute_share(uint64_t amount, uint64_t power, uint64_t total_power) {
    /* 128-bit arithmetic is emulated on WebAssembly, so it is used only where needed. */
    if ((amount | power) <= UINT32_MAX) {
        return amount * power / total_power;
    }
    return (uint64_t)((__uint128_t)amount * power / total_power);
}

/* At height 1 `last_validators` is empty, so no node is eligible. */
static void find_eligible_nodes(Ledger *ledger, const Block *block, Recipients *recipients) {
    const ValidatorSet *validators = &ledger->last_validators;
    const Certificate *certificate = &block->parent_certificate;
    VoteSubject subject = {MESSAGE_PRECOMMIT, block->height - 1, certificate->round,
                           block->parent_id};
    VoteSet support;
    collect_support(&support, subject, certificate->votes, ledger->genesis, validators);

    recipients->count = 0;
    recipients->total_power = 0;
    for (size_t rank = 0; rank < validators->member_count; rank++) {
        size_t node = validators->ranking[rank];
        if (!(support.signers & get_node_bit(node))) {
            continue;
        }
        Account *account = find_account_with_hint(
            &ledger->accounts, &ledger->genesis->addresses[node], &ledger->account_hints[node]);
        if (account != NULL) {
            recipients->entries[recipients->count++] =
                (Recipient){account, validators->powers[node]};
            recipients->total_power += validators->powers[node];
        }
    }
}

static void pay_reward(Account *account, uint64_t reward) {
    account->balance = add_saturating(account->balance, reward);
}

static void pay_eligible_nodes(const Recipients *recipients, uint64_t rest) {
    uint64_t remainder = rest;
    for (size_t index = 0; index < recipients->count; index++) {
        const Recipient *recipient = &recipients->entries[index];
        uint64_t share = compute_share(rest, recipient->power, recipients->total_power);
        pay_reward(recipient->account, share);
        remainder -= share;
    }
    /* The first in ranking order has the highest power, and the lowest address on a tie. */
    pay_reward(recipients->entries[0].account, remainder);
}

void distribute_rewards(Ledger *ledger, const Block *block, uint64_t pool) {
    Recipients recipients;
    find_eligible_nodes(ledger, block, &recipients);
    uint64_t proposer_reward = pool;
    if (recipients.count > 0) {
        proposer_reward = pool / 4;
        pay_eligible_nodes(&recipients, pool - proposer_reward);
    }
    /* The proposer is last, because creating its account invalidates `recipients`. */
    if (proposer_reward > 0) {
        pay_reward(find_or_create_account(&ledger->accounts, &block->proposer), proposer_reward);
    }
}
