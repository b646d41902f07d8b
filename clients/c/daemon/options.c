#include "options.h"

#include <arpa/inet.h>
#include <ctype.h>
#include <err.h>
#include <getopt.h>
#include <stdlib.h>

enum { EXIT_USAGE = 2 };

static _Noreturn void exit_with_usage(void) {
    errx(EXIT_USAGE, "usage: --index N --genesis FILE --data-dir DIR --peers IP:PORT,IP:PORT,...");
}

static size_t parse_number(const char *name, const char *text, size_t minimum, size_t maximum) {
    char *end;
    size_t value = strtoul(text, &end, 10);
    if (!isdigit((unsigned char)text[0]) || *end != '\0' || value < minimum || value > maximum) {
        errx(EXIT_USAGE, "%s must be from %zu to %zu, not '%s'", name, minimum, maximum, text);
    }
    return value;
}

static void parse_peer(const char *text, size_t length, struct sockaddr_in *address) {
    char *host = strndup(text, length);
    char *separator = host != NULL ? strchr(host, ':') : NULL;
    if (separator == NULL) {
        errx(EXIT_USAGE, "--peers entry '%.*s' is not IP:PORT", (int)length, text);
    }
    *separator = '\0';
    uint16_t port = (uint16_t)parse_number("a port in --peers", separator + 1, 1, UINT16_MAX);
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host, &address->sin_addr) != 1) {
        errx(EXIT_USAGE, "'%s' in --peers is not an IPv4 address", host);
    }
    free(host);
}

static void parse_peers(const char *text, Options *options) {
    options->peer_count = 0;
    do {
        if (options->peer_count == MAX_NODES) {
            errx(EXIT_USAGE, "--peers has more than %d entries", MAX_NODES);
        }
        size_t length = strcspn(text, ",");
        parse_peer(text, length, &options->peers[options->peer_count++]);
        text += length;
    } while (*text++ == ',');
}

void parse_options(int argument_count, char **arguments, Options *options) {
    static const struct option LONG_OPTIONS[] = {
        {"index", required_argument, NULL, 'i'},
        {"genesis", required_argument, NULL, 'g'},
        {"data-dir", required_argument, NULL, 'd'},
        {"peers", required_argument, NULL, 'p'},
        {0},
    };
    *options = (Options){0};
    const char *index_text = NULL;
    int option;
    while ((option = getopt_long(argument_count, arguments, "", LONG_OPTIONS, NULL)) != -1) {
        switch (option) {
        case 'i':
            index_text = optarg;
            break;
        case 'g':
            options->genesis_path = optarg;
            break;
        case 'd':
            options->data_directory = optarg;
            break;
        case 'p':
            parse_peers(optarg, options);
            break;
        default:
            exit_with_usage();
        }
    }
    if (optind != argument_count || index_text == NULL || options->genesis_path == NULL ||
        options->data_directory == NULL || options->peer_count == 0) {
        exit_with_usage();
    }
    options->index = parse_number("--index", index_text, 0, options->peer_count - 1);
}
