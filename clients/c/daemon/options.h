/* The command line. */
#ifndef NEROVA_OPTIONS_H
#define NEROVA_OPTIONS_H

#include <netinet/in.h>

#include "genesis.h"

typedef struct {
    size_t index;
    const char *genesis_path;
    const char *data_directory;
    size_t peer_count;
    struct sockaddr_in peers[MAX_NODES];
} Options;

/* Exits with a message if an option is missing or invalid. */
void parse_options(int argument_count, char **arguments, Options *options);

#endif
