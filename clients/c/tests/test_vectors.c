/* The specification's test vectors. spec/vectors/README.md describes the files. */
#include <err.h>
#include <stdio.h>
#include <stdlib.h>

#include "cluster.h"
#include "hash.h"

enum { MAX_FIELDS = 6 };

typedef void CheckRecord(char **fields);

static uint64_t parse_integer(const char *text) { return strtoull(text, NULL, 10); }

/* Decodes in place. */
static Bytes parse_hex(char *text) {
    size_t length = strlen(text) / 2;
    for (size_t index = 0; index < length; index++) {
        text[index] = (char)strtoul((char[]){text[2 * index], text[2 * index + 1], '\0'}, NULL, 16);
    }
    return (Bytes){(const uint8_t *)text, length};
}

/* Returns the number of values. */
static size_t parse_list(char *text, uint64_t values[MAX_NODES]) {
    size_t count = 0;
    while (text != NULL) {
        CHECK(count < MAX_NODES);
        values[count++] = parse_integer(strsep(&text, ","));
    }
    return count;
}

static void check_hash(char **fields) {
    uint64_t key = parse_integer(fields[0]);
    Bytes data = parse_hex(fields[1]);
    Id expected = load_id(parse_hex(fields[2]).data);
    CHECK(ids_equal(hash(key, data), expected) && hash64(key, data) == expected.low);
}

static void check_varint(char **fields) {
    Bytes encoded = parse_hex(fields[0]);
    Reader reader = make_reader(encoded);
    uint64_t value = read_varint(&reader);
    bool is_malformed = strcmp(fields[1], "malformed") == 0;
    CHECK(reader_is_complete(&reader) != is_malformed);
    if (!is_malformed) {
        Buffer buffer = {0};
        write_varint(&buffer, value);
        CHECK(value == parse_integer(fields[1]) && bytes_equal(buffer_view(&buffer), encoded));
        buffer_free(&buffer);
    }
}

static void check_signature(char **fields) {
    uint64_t key = parse_integer(fields[2]);
    CHECK(hash64(parse_integer(fields[0]), parse_hex(fields[1])) == key);
    Bytes expected = parse_hex(fields[3]);
    Buffer message = {0};
    write_raw(&message, (Bytes){expected.data, expected.length - SIGNATURE_LENGTH});
    sign_message(&message, key);
    CHECK(bytes_equal(buffer_view(&message), expected));
    buffer_free(&message);
}

static void check_encoding(char **fields) {
    Bytes encoded = parse_hex(fields[1]);
    bool is_well_formed;
    if (strcmp(fields[0], "transaction") == 0) {
        is_well_formed = decode_transaction(encoded, &(Transaction){0});
    } else if (strcmp(fields[0], "block") == 0) {
        is_well_formed = decode_block(encoded, &(Block){0});
    } else {
        is_well_formed = decode_message(encoded, &(Message){0});
    }
    check_condition(is_well_formed == (strcmp(fields[2], "ok") == 0), fields[3], __FILE__,
                    __LINE__);
}

static void check_proposer(char **fields) {
    Genesis genesis = {.proposer_seed = parse_integer(fields[0]), .max_validators = MAX_NODES};
    genesis.node_count = parse_list(fields[1], genesis.stakes);
    ValidatorSet set;
    select_validators(&set, &genesis, genesis.stakes);
    CHECK(select_proposer(&set, &genesis, parse_integer(fields[2]),
                          (uint32_t)parse_integer(fields[3])) == parse_integer(fields[4]));
}

/* Holds the one node that follows the current chain. */
static Cluster chain_cluster;

static void check_weights(const Node *node, char *field) {
    uint64_t expected[MAX_NODES] = {0};
    CHECK(parse_list(field, expected) == node->genesis.node_count);
    CHECK(memcmp(get_validators(node)->powers, expected, sizeof expected) == 0);
}

static void check_genesis(char **fields) {
    cluster_free(&chain_cluster);
    chain_cluster = (Cluster){.node_count = 1, .hosts[0].cluster = &chain_cluster};
    write_raw(&chain_cluster.genesis, parse_hex(fields[2]));
    Host *host = &chain_cluster.hosts[0];
    restart_node(host, false);
    CHECK(ids_equal(host->node->genesis.id, load_id(parse_hex(fields[3]).data)));
    check_weights(host->node, fields[4]);
}

/* Restarts after every block, so that snapshots and replay must reach the same values too. */
static void check_block(char **fields) {
    Host *host = &chain_cluster.hosts[0];
    uint64_t height = host->node->height;
    Buffer message = {0};
    write_header(&message, MESSAGE_BLOCKS, height, 0);
    write_varint(&message, 1);
    write_bytes(&message, parse_hex(fields[1]));
    write_raw(&message, parse_hex(fields[2]));
    node_handle_message(host->node, 1, buffer_view(&message));
    buffer_free(&message);

    CHECK(host->finalized_height == height);
    Bytes value = parse_hex(fields[3]);
    const uint8_t *reported = chain_cluster.finalized_values.data + (height - 1) * value.length;
    CHECK(bytes_equal((Bytes){reported, value.length}, value));
    CHECK(bytes_equal(buffer_view(&host->last_detail), parse_hex(fields[5])));
    restart_node(host, true);
    check_weights(host->node, fields[4]);
}

static void check_chain_record(char **fields) {
    if (strcmp(fields[0], "genesis") == 0) {
        check_genesis(fields);
    } else {
        check_block(fields);
    }
}

static void check_file(const char *vector_directory, const char *name, CheckRecord *check_record) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", vector_directory, name);
    FILE *file = fopen(path, "r");
    if (file == NULL) {
        err(EXIT_FAILURE, "cannot open %s", path);
    }
    char *line = NULL;
    size_t line_capacity = 0;
    size_t record_count = 0;
    while (getline(&line, &line_capacity, file) > 0) {
        if (line[0] == '#' || line[0] == '\n') {
            continue;
        }
        char *fields[MAX_FIELDS];
        char *rest = line;
        for (size_t index = 0; index < MAX_FIELDS; index++) {
            fields[index] = strsep(&rest, " \n");
        }
        check_record(fields);
        record_count++;
    }
    CHECK(record_count > 0);
    printf("%s: %zu records\n", name, record_count);
    free(line);
    fclose(file);
}

void run_vector_tests(const char *vector_directory) {
    check_file(vector_directory, "hash.txt", check_hash);
    check_file(vector_directory, "varint.txt", check_varint);
    check_file(vector_directory, "signature.txt", check_signature);
    check_file(vector_directory, "encoding.txt", check_encoding);
    check_file(vector_directory, "proposer.txt", check_proposer);
    check_file(vector_directory, "chains.txt", check_chain_record);
    cluster_free(&chain_cluster);
}
