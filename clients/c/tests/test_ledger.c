/* Edge cases of block execution (protocol section 6). */
#include "support.h"
#include "votes.h"

typedef struct {
    Genesis genesis;
    Ledger ledger;
    Buffer scratch, parent_votes;
    uint64_t pool;
} Fixture;

static void set_up(Fixture *fixture, GenesisSpec spec) {
    *fixture = (Fixture){0};
    write_genesis(&fixture->scratch, &spec);
    CHECK(ledger_load_genesis(&fixture->ledger, &fixture->genesis, buffer_view(&fixture->scratch)));
}

static void tear_down(Fixture *fixture) {
    ledger_free(&fixture->ledger);
    buffer_free(&fixture->scratch);
    buffer_free(&fixture->parent_votes);
}

static Account *get_account(Fixture *fixture, const char *name) {
    Address address = make_address(name);
    return find_account(&fixture->ledger.accounts, &address);
}

static Block make_next_block(const Fixture *fixture) {
    return (Block){.height = fixture->ledger.height + 1,
                   .timestamp = GENESIS_TIMESTAMP + 1,
                   .proposer = make_address("a"),
                   .parent_certificate.votes = buffer_view(&fixture->parent_votes)};
}

/* Executes the transaction in `fixture->scratch` as part of the next block. */
static ResultCode execute_scratch(Fixture *fixture) {
    Block block = make_next_block(fixture);
    return execute_transaction(&fixture->ledger, &block, buffer_view(&fixture->scratch),
                               &fixture->pool);
}

/* Uses the sender's current nonce, and a fee of 1. */
static ResultCode execute_steps(Fixture *fixture, const char *sender, const StepSpec *steps,
                                size_t step_count) {
    write_transaction(buffer_reset(&fixture->scratch), sender, get_account(fixture, sender)->nonce,
                      1, UINT64_MAX, steps, step_count);
    return execute_scratch(fixture);
}

static ResultCode execute_header(Fixture *fixture, const char *sender, uint64_t nonce, uint64_t fee,
                                 uint64_t expiry) {
    write_transaction(buffer_reset(&fixture->scratch), sender, nonce, fee, expiry,
                      STEPS({STEP_TRANSFER, sender, 0}));
    return execute_scratch(fixture);
}

static void finish_block(Fixture *fixture) {
    Block block = make_next_block(fixture);
    Execution execution;
    ledger_execute_block(&fixture->ledger, &block, &fixture->scratch, &execution);
    buffer_reset(&fixture->parent_votes);
}

static void add_parent_vote(Fixture *fixture, size_t signer) {
    VoteSubject subject = {MESSAGE_PRECOMMIT, fixture->ledger.height, 0, NIL};
    write_unsigned_vote(buffer_reset(&fixture->scratch), &subject, signer);
    sign_message(&fixture->scratch, fixture->genesis.keys[signer]);
    write_raw(&fixture->parent_votes, buffer_view(&fixture->scratch));
}

static void test_rejected_transactions_keep_the_nonce(void) {
    Fixture fixture;
    set_up(&fixture, (GenesisSpec){0, 1, 1, {10}});
    CHECK(execute_header(&fixture, "", 0, 0, 0) == RESULT_MALFORMED);
    CHECK(execute_header(&fixture, "unknown", 1, 0, 0) == RESULT_UNKNOWN_SENDER);
    CHECK(execute_header(&fixture, "user", 1, 0, GENESIS_TIMESTAMP) == RESULT_EXPIRED);
    CHECK(execute_header(&fixture, "user", 1, 1001, UINT64_MAX) == RESULT_BAD_NONCE);
    CHECK(execute_header(&fixture, "user", 0, 1001, UINT64_MAX) == RESULT_FEE_UNPAID);
    CHECK(execute_header(&fixture, "user", 0, 1000, GENESIS_TIMESTAMP + 1) == RESULT_OK);
    CHECK(execute_header(&fixture, "whale", 0, UINT64_MAX, UINT64_MAX) == RESULT_OK);
    CHECK(fixture.pool == UINT64_MAX);
    get_account(&fixture, "user")->nonce = UINT64_MAX;
    CHECK(execute_header(&fixture, "user", UINT64_MAX, 0, UINT64_MAX) == RESULT_BAD_NONCE);
    tear_down(&fixture);
}

static void test_failed_step_undoes_everything_but_fee_and_nonce(void) {
    Fixture fixture;
    set_up(&fixture, (GenesisSpec){0, 1, 1, {10}});
    CHECK(execute_steps(&fixture, "user",
                        STEPS({STEP_TRANSFER, "new", 5}, {STEP_TRANSFER, "new", 5},
                              {STEP_BOND, "a", 5}, {STEP_CLOSE, "a", 0},
                              {STEP_TRANSFER, "a", 0})) == RESULT_SENDER_CLOSED);
    CHECK(get_account(&fixture, "new") == NULL && fixture.ledger.queue_length == 0);
    CHECK(get_account(&fixture, "a")->balance == 1000);
    CHECK(get_account(&fixture, "user")->balance == 999);
    CHECK(get_account(&fixture, "user")->nonce == 1);
    tear_down(&fixture);
}

static void test_step_failure_codes(void) {
    static const struct {
        const char *sender;
        StepSpec step;
        ResultCode expected;
    } CASES[] = {
        {"user", {STEP_TRANSFER, "user", 1000}, RESULT_INSUFFICIENT_FUNDS},
        {"user", {STEP_TRANSFER, "whale", 1}, RESULT_OVERFLOW},
        {"whale", {STEP_TRANSFER, "whale", UINT64_MAX - 1}, RESULT_OK},
        {"user", {STEP_BOND, "user", UINT64_MAX}, RESULT_NOT_A_NODE},
        {"user", {STEP_BOND, "a", UINT64_MAX}, RESULT_INSUFFICIENT_FUNDS},
        {"whale", {STEP_BOND, "a", UINT64_MAX - 9}, RESULT_OVERFLOW},
        {"whale", {STEP_BOND, "a", UINT64_MAX - 10}, RESULT_OK},
        {"user", {STEP_UNBOND, NULL, 0}, RESULT_NOT_A_NODE},
        {"a", {STEP_UNBOND, NULL, 11}, RESULT_INSUFFICIENT_STAKE},
        {"user", {STEP_CLOSE, "user", 0}, RESULT_BAD_BENEFICIARY},
        {"user", {STEP_CLOSE, "whale", 0}, RESULT_OVERFLOW},
    };
    for (size_t index = 0; index < COUNT_OF(CASES); index++) {
        Fixture fixture;
        set_up(&fixture, (GenesisSpec){0, 1, 1, {10}});
        CHECK(execute_steps(&fixture, CASES[index].sender, &CASES[index].step, 1) ==
              CASES[index].expected);
        tear_down(&fixture);
    }
}

static void test_queue_limits(void) {
    Fixture fixture;
    set_up(&fixture, (GenesisSpec){0, 1, 1, {10}});
    CHECK(execute_steps(&fixture, "a", STEPS({STEP_UNBOND, NULL, 6})) == RESULT_OK);
    CHECK(execute_steps(&fixture, "a", STEPS({STEP_UNBOND, NULL, 5})) == RESULT_INSUFFICIENT_STAKE);
    while (fixture.ledger.queue_length < MAX_QUEUE_LENGTH) {
        CHECK(execute_steps(&fixture, "a", STEPS({STEP_BOND, "a", 0})) == RESULT_OK);
    }
    CHECK(execute_steps(&fixture, "user", STEPS({STEP_BOND, "a", 5})) == RESULT_QUEUE_FULL);
    CHECK(get_account(&fixture, "user")->balance == 999);
    tear_down(&fixture);
}

static void test_last_unbond_keeps_the_set_and_recreates_the_account(void) {
    Fixture fixture;
    set_up(&fixture, (GenesisSpec){0, 1, 1, {10}});
    CHECK(execute_steps(&fixture, "a", STEPS({STEP_UNBOND, NULL, 10}, {STEP_CLOSE, "user", 0})) ==
          RESULT_OK);
    finish_block(&fixture);
    CHECK(get_account(&fixture, "a") == NULL && fixture.ledger.stakes[0] == 10);
    finish_block(&fixture);
    CHECK(get_account(&fixture, "a")->balance == 10 && get_account(&fixture, "a")->nonce == 0);
    CHECK(fixture.ledger.stakes[0] == 0 && fixture.ledger.next_validators.powers[0] == 10);
    tear_down(&fixture);
}

static void test_rewards_count_each_signer_once_without_overflow(void) {
    const uint64_t stake = UINT64_MAX / 4;
    Fixture fixture;
    set_up(&fixture, (GenesisSpec){101, 3, 4, {stake + 1, stake, stake, stake}});
    finish_block(&fixture);
    CHECK(get_account(&fixture, "a")->balance == 1101);
    fixture.genesis.block_reward = 100;
    for (size_t repetition = 0; repetition < 2; repetition++) {
        add_parent_vote(&fixture, 3); /* loses the tie for the last member, so has power 0 */
        add_parent_vote(&fixture, 2);
        add_parent_vote(&fixture, 1);
    }
    finish_block(&fixture);
    CHECK(get_account(&fixture, "a")->balance == 1101 + 25);
    CHECK(get_account(&fixture, "b")->balance == 1000 + 38);
    CHECK(get_account(&fixture, "c")->balance == 1000 + 37);
    CHECK(get_account(&fixture, "d")->balance == 1000);
    tear_down(&fixture);
}

static void test_thresholds_are_exact(void) {
    static const uint64_t TOTALS[] = {1, 2, 3, 4, UINT64_MAX - 2, UINT64_MAX - 1, UINT64_MAX};
    for (size_t index = 0; index < COUNT_OF(TOTALS); index++) {
        Fixture fixture;
        set_up(&fixture, (GenesisSpec){0, 1, 1, {TOTALS[index]}});
        const ValidatorSet *set = &fixture.ledger.next_validators;
        uint64_t two_thirds = (uint64_t)((__uint128_t)TOTALS[index] * 2 / 3);
        CHECK(!is_quorum(set, two_thirds) && is_quorum(set, two_thirds + 1));
        CHECK(!is_third(set, TOTALS[index] / 3) && is_third(set, TOTALS[index] / 3 + 1));
        tear_down(&fixture);
    }
}

void run_ledger_tests(void) {
    test_rejected_transactions_keep_the_nonce();
    test_failed_step_undoes_everything_but_fee_and_nonce();
    test_step_failure_codes();
    test_queue_limits();
    test_last_unbond_keeps_the_set_and_recreates_the_account();
    test_rewards_count_each_signer_once_without_overflow();
    test_thresholds_are_exact();
}
