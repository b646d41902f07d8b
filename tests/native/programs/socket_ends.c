/* Prints the result of each call after each end of a local connection. Its output must equal that on Linux. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <sys/un.h>
#include <unistd.h>

static int own, peer, listener;
static char buffer[16];

/* `kind` is 'p' for a socket pair, 'u' for a Unix listener, and 't' for TCP. */
static void connect_ends(char kind, int accepts) {
    struct sockaddr_storage address = {AF_UNIX};
    socklen_t size = sizeof(struct sockaddr_un);
    listener = peer = -1;
    if (kind == 'p') {
        int ends[2];
        socketpair(AF_UNIX, SOCK_STREAM, 0, ends), own = ends[0], peer = ends[1];
        return;
    }
    if (kind == 't') *(struct sockaddr_in *)&address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    if (kind == 'u') unlink(strcpy(((struct sockaddr_un *)&address)->sun_path, "socket"));
    bind(listener = socket(address.ss_family, SOCK_STREAM, 0), (void *)&address, size), listen(listener, 1);
    getsockname(listener, (void *)&address, &size);
    connect(own = socket(address.ss_family, SOCK_STREAM, 0), (void *)&address, size);
    if (accepts) peer = accept(listener, NULL, NULL);
}

/* Capital letters act on the peer. */
static long run_operation(char operation) {
    struct pollfd entry = {own, POLLIN | POLLOUT | POLLRDHUP};
    int value = 0;
    switch (operation) {
        case 'C': return close(peer), peer = -1, 0;
        case 'L': return setsockopt(peer, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
        case 'N': return close(listener), listener = -1, 0;
        case 'W': return send(peer, "ab", 2, MSG_NOSIGNAL);
        case 'R': return recv(peer, buffer, 9, MSG_DONTWAIT);
        case 'S': return shutdown(peer, SHUT_WR);
        case 'I': return shutdown(peer, SHUT_RD);
        case 'B': return shutdown(peer, SHUT_RDWR);
        case 'w': return send(own, "ab", 2, MSG_NOSIGNAL);
        case 'z': return send(own, "", 0, MSG_NOSIGNAL);
        case 'r': return recv(own, buffer, 9, MSG_DONTWAIT);
        case 'k': return recv(own, buffer, 9, MSG_PEEK | MSG_DONTWAIT);
        case 'a': return recv(own, buffer, 9, MSG_WAITALL);
        case 'm': return recv(own, buffer, 9, MSG_WAITALL | MSG_PEEK);
        case 's': return shutdown(own, SHUT_WR);
        case 'p': return poll(&entry, 1, 0), entry.revents;
        case 'e': return getsockopt(own, SOL_SOCKET, SO_ERROR, &value, &(socklen_t){4}), value;
        default: return getpeername(own, (void *)buffer, &(socklen_t){sizeof buffer});
    }
}

int main(int count, char **arguments) {
    const char *ends[] = {"W", "C", "WC", "wC", "WwC", "LC", "WLC", "SC", "SwC", "SLC", "sC", "swC", "wsC", "S", "Ss",
                          "I", "wI", "B", "wB", "N", "wN"};
    const char *sequences[] = {"prrpw", "wpwpwr", "wrrw", "wep", "eprw", "kkr", "aap", "mmr", "zzw", "nspn", "wnsR"};
    for (int end = 0; end < sizeof ends / sizeof *ends; end++) {
        for (int index = 0; index < sizeof sequences / sizeof *sequences; index++) {
            char line[256], operations[16], *next = line;
            if (arguments[1][0] == 'p' && strchr(ends[end], 'N')) continue;
            connect_ends(arguments[1][0], !strchr(ends[end], 'N'));
            setsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000}, sizeof(struct timeval));
            sprintf(operations, "%s%s", ends[end], sequences[index]);
            for (char *operation = operations; *operation; operation++) {
                long result = run_operation(*operation);
                next += sprintf(next, "%c=%ld ", *operation, result < 0 ? -errno : result);
                usleep(300);  /* Linux can deliver a segment on loopback after the call has returned. */
            }
            dprintf(1, "%s\n", line), close(own), close(peer), close(listener);
        }
    }
    while (access("/client", F_OK) == 0) pause();
}
