/* Messages, blocks and commits (protocol section 5). Decoded values borrow from their input. */
#ifndef NEROVA_MESSAGE_H
#define NEROVA_MESSAGE_H

#include "codec.h"

#define NO_ROUND UINT32_MAX

enum {
    MAX_MESSAGE_LENGTH = 65536,
    MAX_ROUND = 1023,
    MAX_BLOCK_LENGTH = 40000,
    MAX_BLOCK_TRANSACTIONS = 32,
    MAX_TRANSACTION_LENGTH = 1024,
    MAX_VOTE_LIST_COUNT = 128,
    MAX_COMMITS_PER_MESSAGE = 8,
    HEADER_LENGTH = 13,
    SIGNATURE_LENGTH = 8,
    VOTE_LENGTH = 38,
};

typedef enum {
    MESSAGE_PROPOSAL = 1,
    MESSAGE_PREVOTE = 2,
    MESSAGE_PRECOMMIT = 3,
    MESSAGE_TRANSACTION = 4,
    MESSAGE_STATUS = 5,
    MESSAGE_BLOCKS = 6,
} MessageType;

typedef struct {
    uint32_t round;
    Bytes votes; /* VOTE_LENGTH bytes each */
} Certificate;

typedef struct {
    Bytes block;
    Certificate certificate;
} Commit;

typedef struct {
    uint64_t height;
    Id parent_id;
    uint64_t timestamp;
    Address proposer;
    Certificate parent_certificate;
    size_t transaction_count;
    Bytes transactions[MAX_BLOCK_TRANSACTIONS];
} Block;

typedef struct {
    Bytes encoded;
    uint8_t type;
    uint64_t height;
    uint32_t round;
    uint8_t signer;     /* proposals and votes */
    uint64_t signature; /* proposals and votes */
    union {
        Id block_id; /* votes */
        struct {
            uint32_t valid_round;
            Bytes justification;
            Bytes block;
        } proposal;
        Bytes transaction;
        struct {
            size_t count;
            Commit commits[MAX_COMMITS_PER_MESSAGE];
        } blocks;
    };
} Message;

/* Each decoder returns false if `encoded` is malformed. */
bool decode_message(Bytes encoded, Message *message);
bool decode_block(Bytes encoded, Block *block);
bool decode_commit(Bytes encoded, Commit *commit);
Bytes read_vote_list(Reader *reader);

void store_header(uint8_t *header, MessageType type, uint64_t height, uint32_t round);
void write_header(Buffer *buffer, MessageType type, uint64_t height, uint32_t round);
Id compute_block_id(Bytes encoded_block);

#endif
