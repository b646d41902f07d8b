#include "votes.h"

#include "hash.h"

void sign_message(Buffer *message, uint64_t key) {
    write_u64(message, hash64(key, buffer_view(message)));
}

bool is_authentic(const Message *message, const Genesis *genesis) {
    Bytes signed_bytes = {message->encoded.data, message->encoded.length - SIGNATURE_LENGTH};
    return message->signer < genesis->node_count &&
           message->signature == hash64(genesis->keys[message->signer], signed_bytes);
}

static bool has_subject(const Message *vote, const VoteSubject *subject) {
    return vote->type == subject->type && vote->height == subject->height &&
           vote->round == subject->round && ids_equal(vote->block_id, subject->block_id);
}

uint64_t add_supporting_vote(VoteSet *set, const Message *vote, const Genesis *genesis,
                             const ValidatorSet *validators) {
    if (!has_subject(vote, &set->subject) || !is_authentic(vote, genesis)) {
        return 0;
    }
    uint64_t power = validators->powers[vote->signer];
    if (power == 0 || (set->signers & get_node_bit(vote->signer))) {
        return 0;
    }
    set->signers |= get_node_bit(vote->signer);
    set->signatures[vote->signer] = vote->signature;
    return power;
}

uint64_t collect_support(VoteSet *set, VoteSubject subject, Bytes vote_list, const Genesis *genesis,
                         const ValidatorSet *validators) {
    set->subject = subject;
    set->signers = 0;
    uint64_t power = 0;
    for (size_t offset = 0; offset < vote_list.length; offset += VOTE_LENGTH) {
        Message vote;
        if (decode_message((Bytes){vote_list.data + offset, VOTE_LENGTH}, &vote)) {
            power += add_supporting_vote(set, &vote, genesis, validators);
        }
    }
    return power;
}

void write_unsigned_vote(Buffer *buffer, const VoteSubject *subject, size_t signer) {
    uint8_t *vote = buffer_extend(buffer, VOTE_LENGTH - SIGNATURE_LENGTH);
    store_header(vote, subject->type, subject->height, subject->round);
    vote[HEADER_LENGTH] = (uint8_t)signer;
    store_id(vote + HEADER_LENGTH + 1, subject->block_id);
}

void write_vote_list(Buffer *buffer, const VoteSet *set) {
    write_varint(buffer, (uint64_t)__builtin_popcountll(set->signers));
    for (NodeMask remaining = set->signers; remaining != 0; remaining &= remaining - 1) {
        size_t signer = (size_t)__builtin_ctzll(remaining);
        write_unsigned_vote(buffer, &set->subject, signer);
        write_u64(buffer, set->signatures[signer]);
    }
}

void write_certificate(Buffer *buffer, const VoteSet *set) {
    write_u32(buffer, set->subject.round);
    write_vote_list(buffer, set);
}
