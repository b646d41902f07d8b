/* Signatures, and the support that vote lists give (protocol sections 2 and 5). */
#ifndef NEROVA_VOTES_H
#define NEROVA_VOTES_H

#include "message.h"
#include "validators.h"

/* What a vote is for. */
typedef struct {
    MessageType type;
    uint64_t height;
    uint32_t round;
    Id block_id;
} VoteSubject;

/* Verified votes for one subject, at most one per signer. */
typedef struct {
    VoteSubject subject;
    NodeMask signers;
    uint64_t signatures[MAX_NODES]; /* defined only for `signers` */
} VoteSet;

/* Appends the signature on everything in `message`. */
void sign_message(Buffer *message, uint64_t key);
/* True if the signer of a proposal or vote is a node index and its signature is correct. */
bool is_authentic(const Message *message, const Genesis *genesis);

/* Adds `vote` to `set` if it supports the subject and its signer is new. Returns the added power.
 */
uint64_t add_supporting_vote(VoteSet *set, const Message *vote, const Genesis *genesis,
                             const ValidatorSet *validators);
/* Fills `set` with the entries of `vote_list` that support `subject`. Returns the list's power. */
uint64_t collect_support(VoteSet *set, VoteSubject subject, Bytes vote_list, const Genesis *genesis,
                         const ValidatorSet *validators);

void write_unsigned_vote(Buffer *buffer, const VoteSubject *subject, size_t signer);
void write_vote_list(Buffer *buffer, const VoteSet *set);
void write_certificate(Buffer *buffer, const VoteSet *set);

#endif
