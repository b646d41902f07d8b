/* Starting from the disk (protocol section 9). */
#ifndef NEROVA_RECOVERY_H
#define NEROVA_RECOVERY_H

#include "node.h"

/* Takes a node in its genesis state through steps 1 to 4, except for applying the rules. */
void recover_node(Node *node, const Bytes files[FILE_COUNT]);

#endif
