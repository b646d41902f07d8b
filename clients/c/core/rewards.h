/* Block rewards (protocol section 6.2). */
#ifndef NEROVA_REWARDS_H
#define NEROVA_REWARDS_H

#include "ledger.h"

/* Pays out `pool`. `ledger->last_validators` must still be the set of the parent's height. */
void distribute_rewards(Ledger *ledger, const Block *block, uint64_t pool);

#endif
