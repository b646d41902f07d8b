/* Assertions and input builders that the tests share. */
#ifndef NEROVA_TESTS_SUPPORT_H
#define NEROVA_TESTS_SUPPORT_H

#include "transaction.h"

#define CHECK(condition) check_condition((condition), #condition, __FILE__, __LINE__)
#define COUNT_OF(array) (sizeof(array) / sizeof(array)[0])
/* Expands to an array of StepSpec and its length. */
#define STEPS(...) (StepSpec[]){__VA_ARGS__}, sizeof((StepSpec[]){__VA_ARGS__}) / sizeof(StepSpec)

#define GENESIS_TIMESTAMP UINT64_C(1700000000000)

typedef struct {
    StepKind kind;
    const char *target;
    uint64_t amount;
} StepSpec;

/* The nodes are named "a", "b" and so on. Each has an account, and so do "user" and "whale". */
typedef struct {
    uint64_t block_reward;
    size_t max_validators, node_count;
    uint64_t stakes[MAX_NODES];
} GenesisSpec;

enum { INITIAL_BALANCE = 1000 }; /* except for "whale", whose balance is UINT64_MAX */

void check_condition(bool condition, const char *expression, const char *file, int line);
bool bytes_equal(Bytes left, Bytes right);
Address make_address(const char *name);
void write_genesis(Buffer *buffer, const GenesisSpec *spec);
void write_transaction(Buffer *buffer, const char *sender, uint64_t nonce, uint64_t fee,
                       uint64_t expiry, const StepSpec *steps, size_t step_count);

void run_vector_tests(const char *vector_directory);
void run_ledger_tests(void);
void run_cluster_tests(void);

#endif
