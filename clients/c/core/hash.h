/* The protocol's hash function (protocol section 2). */
#ifndef NEROVA_HASH_H
#define NEROVA_HASH_H

#include "codec.h"

uint64_t mix_bits(uint64_t value);
Id hash(uint64_t key, Bytes data);
uint64_t hash64(uint64_t key, Bytes data);

#endif
