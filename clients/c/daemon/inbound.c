#include "inbound.h"

#include <err.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

#include "system.h"

#define USER_INDEX UINT32_MAX

enum { READ_LENGTH = 65536, PREFIX_LENGTH = 4 };

typedef struct {
    int socket;
    bool has_sender;
    uint32_t sender;
    Buffer received;
} Connection;

void inbound_listen(Inbound *inbound, const struct sockaddr_in *address) {
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (listener < 0) {
        err(EXIT_FAILURE, "socket");
    }
    enable_socket_option(listener, SOL_SOCKET, SO_REUSEADDR);
    if (bind(listener, (const struct sockaddr *)address, sizeof *address) != 0 ||
        listen(listener, SOMAXCONN) != 0) {
        err(EXIT_FAILURE, "cannot listen on port %d", ntohs(address->sin_port));
    }
    *inbound = (Inbound){create_epoll(), listener};
    /* Edge-triggered, so that running out of descriptors does not cause a busy loop. */
    watch_descriptor(inbound->epoll, listener, EPOLLIN | EPOLLET, NULL);
}

static void accept_connections(const Inbound *inbound) {
    for (;;) {
        int socket = accept4(inbound->listener, NULL, NULL, SOCK_NONBLOCK | SOCK_CLOEXEC);
        if (socket >= 0) {
            /* The node never writes here, so only keepalives detect a peer that lost power. */
            enable_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE);
            Connection *connection = resize_memory(NULL, sizeof *connection);
            *connection = (Connection){.socket = socket};
            watch_descriptor(inbound->epoll, socket, EPOLLIN, connection);
        } else if (errno != ECONNABORTED) {
            return;
        }
    }
}

/* Consumes the complete frames in `*rest`. Returns false on a protocol violation. */
static bool dispatch_frames(Connection *connection, Node *node, Bytes *rest) {
    while (rest->length >= PREFIX_LENGTH) {
        Reader reader = make_reader(*rest);
        uint32_t prefix = read_u32(&reader);
        if (!connection->has_sender) {
            if (prefix != USER_INDEX && prefix >= node->genesis.node_count) {
                return false;
            }
            connection->has_sender = true;
            connection->sender = prefix;
        } else if (prefix > MAX_MESSAGE_LENGTH) {
            return false;
        } else if (prefix > reader.rest.length) {
            break;
        } else if (connection->sender == USER_INDEX) {
            node_handle_submission(node, read_raw(&reader, prefix));
        } else {
            node_handle_message(node, connection->sender, read_raw(&reader, prefix));
        }
        *rest = reader.rest;
    }
    return true;
}

/* Reads once, so that a busy peer cannot starve the others. Returns false to close. */
static bool read_connection(Connection *connection, Node *node) {
    Buffer *received = &connection->received;
    buffer_reserve(received, READ_LENGTH);
    ssize_t length = read(connection->socket, received->data + received->length, READ_LENGTH);
    if (length <= 0) {
        return length < 0 && errno == EAGAIN;
    }
    received->length += (size_t)length;
    Bytes rest = buffer_view(received);
    if (!dispatch_frames(connection, node, &rest)) {
        return false;
    }
    memmove(received->data, rest.data, rest.length);
    received->length = rest.length;
    return true;
}

void inbound_poll(const Inbound *inbound, Node *node, uint64_t deadline_ms) {
    struct epoll_event events[MAX_EPOLL_EVENTS];
    int event_count = wait_for_events(inbound->epoll, events, deadline_ms);
    for (int index = 0; index < event_count; index++) {
        Connection *connection = events[index].data.ptr;
        if (connection == NULL) {
            accept_connections(inbound);
        } else if (!read_connection(connection, node)) {
            close(connection->socket);
            buffer_free(&connection->received);
            free(connection);
        }
    }
}
