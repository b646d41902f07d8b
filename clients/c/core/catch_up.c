#include "catch_up.h"

#include "chain.h"
#include "consensus.h"

void send_status(Node *node, unsigned peer) {
    Buffer *message = buffer_reset(&node->outgoing);
    write_header(message, MESSAGE_STATUS, node->height, node->round);
    host_send(node->host, peer, buffer_view(message));
}

void handle_status(Node *node, unsigned peer, uint64_t peer_height) {
    if (peer_height < 1 || peer_height >= node->height) {
        return;
    }
    Buffer *message = buffer_reset(&node->outgoing);
    write_header(message, MESSAGE_BLOCKS, peer_height, 0);
    write_u8(message, 0); /* the count, whose varint is always one byte */
    uint8_t count = 0;
    for (; count < MAX_COMMITS_PER_MESSAGE && peer_height + count < node->height; count++) {
        Bytes commit = storage_get_commit(&node->storage, peer_height + count);
        if (message->length + commit.length > MAX_MESSAGE_LENGTH) {
            break;
        }
        write_raw(message, commit);
    }
    message->data[HEADER_LENGTH] = count;
    host_send(node->host, peer, buffer_view(message));
}

/* Returns false if the commits after `commit` must be ignored. */
static bool import_commit(Node *node, const Commit *commit) {
    Block block;
    if (!decode_block(commit->block, &block)) {
        return false;
    }
    if (block.height < node->height) {
        return true;
    }
    if (!is_block_valid(node, &block)) {
        return false;
    }
    VoteSubject subject = {MESSAGE_PRECOMMIT, node->height, commit->certificate.round,
                           compute_block_id(commit->block)};
    VoteSet certificate;
    uint64_t power = collect_support(&certificate, subject, commit->certificate.votes,
                                     &node->genesis, get_validators(node));
    if (!is_quorum(get_validators(node), power)) {
        return false;
    }
    finalize_block(node, commit->block, &certificate);
    return true;
}

void handle_blocks(Node *node, unsigned peer, const Message *message) {
    uint64_t previous_height = node->height;
    for (size_t index = 0; index < message->blocks.count; index++) {
        if (!import_commit(node, &message->blocks.commits[index])) {
            break;
        }
    }
    if (node->height > previous_height) {
        send_status(node, peer);
    }
}
