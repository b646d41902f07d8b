#include "message.h"

#include "hash.h"

Bytes read_vote_list(Reader *reader) {
    return read_raw(reader, read_count(reader, 0, MAX_VOTE_LIST_COUNT) * VOTE_LENGTH);
}

static void read_certificate(Reader *reader, Certificate *certificate) {
    certificate->round = read_u32(reader);
    certificate->votes = read_vote_list(reader);
}

static void read_commit(Reader *reader, Commit *commit) {
    commit->block = read_bytes(reader, MAX_BLOCK_LENGTH);
    read_certificate(reader, &commit->certificate);
}

/* Votes are most of the traffic and have a fixed layout, so they need only one bounds check. */
static bool decode_vote_body(Bytes body, Message *message) {
    if (body.length != VOTE_LENGTH - HEADER_LENGTH) {
        return false;
    }
    message->signer = body.data[0];
    message->block_id = load_id(body.data + 1);
    message->signature = load_u64(body.data + 1 + sizeof(Id));
    return true;
}

/* Not inlined, which keeps decode_message small enough to inline on the path of a vote. */
__attribute__((noinline)) static bool decode_variable_body(Bytes body, Message *message) {
    Reader reader = make_reader(body);
    switch (message->type) {
    case MESSAGE_PROPOSAL:
        message->signer = read_u8(&reader);
        message->proposal.valid_round = read_u32(&reader);
        message->proposal.justification = read_vote_list(&reader);
        message->proposal.block = read_bytes(&reader, MAX_BLOCK_LENGTH);
        message->signature = read_u64(&reader);
        break;
    case MESSAGE_TRANSACTION:
        message->transaction = read_bytes(&reader, MAX_TRANSACTION_LENGTH);
        break;
    case MESSAGE_STATUS:
        break;
    case MESSAGE_BLOCKS:
        message->blocks.count = read_count(&reader, 1, MAX_COMMITS_PER_MESSAGE);
        for (size_t index = 0; index < message->blocks.count; index++) {
            read_commit(&reader, &message->blocks.commits[index]);
        }
        break;
    default:
        return false;
    }
    return reader_is_complete(&reader);
}

bool decode_message(Bytes encoded, Message *message) {
    if (encoded.length < HEADER_LENGTH || encoded.length > MAX_MESSAGE_LENGTH) {
        return false;
    }
    message->encoded = encoded;
    message->type = encoded.data[0];
    message->height = load_u64(encoded.data + 1);
    message->round = load_u32(encoded.data + 9);
    Bytes body = {encoded.data + HEADER_LENGTH, encoded.length - HEADER_LENGTH};
    if (message->type == MESSAGE_PREVOTE || message->type == MESSAGE_PRECOMMIT) {
        return decode_vote_body(body, message);
    }
    return decode_variable_body(body, message);
}

bool decode_block(Bytes encoded, Block *block) {
    Reader reader = make_reader(encoded);
    block->height = read_u64(&reader);
    block->parent_id = read_id(&reader);
    block->timestamp = read_u64(&reader);
    read_address(&reader, &block->proposer);
    read_certificate(&reader, &block->parent_certificate);
    block->transaction_count = read_count(&reader, 0, MAX_BLOCK_TRANSACTIONS);
    for (size_t index = 0; index < block->transaction_count; index++) {
        block->transactions[index] = read_bytes(&reader, MAX_TRANSACTION_LENGTH);
    }
    return reader_is_complete(&reader);
}

bool decode_commit(Bytes encoded, Commit *commit) {
    Reader reader = make_reader(encoded);
    read_commit(&reader, commit);
    return reader_is_complete(&reader);
}

void store_header(uint8_t *header, MessageType type, uint64_t height, uint32_t round) {
    header[0] = (uint8_t)type;
    store_u64(header + 1, height);
    store_u32(header + 9, round);
}

void write_header(Buffer *buffer, MessageType type, uint64_t height, uint32_t round) {
    store_header(buffer_extend(buffer, HEADER_LENGTH), type, height, round);
}

Id compute_block_id(Bytes encoded_block) { return hash(0, encoded_block); }
