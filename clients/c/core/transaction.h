/* Transaction decoding and execution (protocol section 6.1). */
#ifndef NEROVA_TRANSACTION_H
#define NEROVA_TRANSACTION_H

#include "ledger.h"

enum { MAX_MEMO_LENGTH = 256, MAX_STEPS = 8 };

typedef enum { STEP_TRANSFER = 1, STEP_BOND = 2, STEP_UNBOND = 3, STEP_CLOSE = 4 } StepKind;

typedef enum {
    RESULT_OK = 0,
    RESULT_MALFORMED = 1,
    RESULT_UNKNOWN_SENDER = 2,
    RESULT_EXPIRED = 3,
    RESULT_BAD_NONCE = 4,
    RESULT_FEE_UNPAID = 5,
    RESULT_SENDER_CLOSED = 6,
    RESULT_INSUFFICIENT_FUNDS = 7,
    RESULT_OVERFLOW = 8,
    RESULT_NOT_A_NODE = 9,
    RESULT_INSUFFICIENT_STAKE = 10,
    RESULT_QUEUE_FULL = 11,
    RESULT_BAD_BENEFICIARY = 12,
} ResultCode;

typedef struct {
    uint8_t kind;
    Address target; /* the recipient, validator or beneficiary */
    uint64_t amount;
} Step;

typedef struct {
    Address sender;
    uint64_t nonce, fee, expiry;
    size_t step_count;
    Step steps[MAX_STEPS];
} Transaction;

bool decode_transaction(Bytes encoded, Transaction *transaction);
/* Executes one transaction of `block`, and adds its fee to `*pool`. */
ResultCode execute_transaction(Ledger *ledger, const Block *block, Bytes encoded, uint64_t *pool);

#endif
