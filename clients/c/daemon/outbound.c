#include "outbound.h"

#include <err.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include "host.h"
#include "system.h"

enum {
    MAX_QUEUED_MESSAGES = 1024,
    BATCH_LENGTH = 65536,
    RETRY_DELAY_MS = 150,
    CONNECT_TIMEOUT_MS = 2000,
};

/* Encoded frames, oldest first, from `start` to the end of `frames`. */
typedef struct {
    Buffer frames;
    size_t start, count;
} FrameQueue;

typedef enum { DISCONNECTED, CONNECTING, CONNECTED } ConnectionState;

/* Every field except `queue` belongs to the sender thread. */
typedef struct {
    unsigned index;
    struct sockaddr_in address;
    FrameQueue queue;
    ConnectionState state;
    int socket;
    bool is_writable;
    uint64_t deadline_ms; /* of the retry delay or the connect timeout */
    Buffer batch;
    size_t batch_offset;
} Peer;

struct Outbound {
    uint32_t own_index;
    int epoll, wakeup;
    pthread_mutex_t mutex; /* guards `is_wakeup_pending` and every queue */
    bool is_wakeup_pending;
    size_t peer_count;
    Peer peers[MAX_NODES];
};

/* The result is valid until the next push_frame. */
static Bytes pop_frame(FrameQueue *queue) {
    const uint8_t *frame = queue->frames.data + queue->start;
    size_t length = sizeof(uint32_t) + load_u32(frame);
    queue->start += length;
    queue->count--;
    return (Bytes){frame, length};
}

static void push_frame(FrameQueue *queue, Bytes message) {
    if (queue->count == MAX_QUEUED_MESSAGES) {
        pop_frame(queue);
    }
    Buffer *frames = &queue->frames;
    if (queue->start > frames->length / 2) {
        frames->length -= queue->start;
        memmove(frames->data, frames->data + queue->start, frames->length);
        queue->start = 0;
    }
    write_u32(frames, (uint32_t)message.length);
    write_raw(frames, message);
    queue->count++;
}

void outbound_send(Outbound *outbound, unsigned peer, Bytes message) {
    pthread_mutex_lock(&outbound->mutex);
    for (size_t index = 0; index < outbound->peer_count; index++) {
        if (peer == ALL_PEERS || peer == outbound->peers[index].index) {
            push_frame(&outbound->peers[index].queue, message);
        }
    }
    bool needs_wakeup = !outbound->is_wakeup_pending;
    outbound->is_wakeup_pending = true;
    pthread_mutex_unlock(&outbound->mutex);
    if (needs_wakeup && eventfd_write(outbound->wakeup, 1) != 0) {
        err(EXIT_FAILURE, "eventfd_write");
    }
}

static void acknowledge_wakeup(Outbound *outbound) {
    eventfd_t count;
    eventfd_read(outbound->wakeup, &count);
    pthread_mutex_lock(&outbound->mutex);
    outbound->is_wakeup_pending = false;
    pthread_mutex_unlock(&outbound->mutex);
}

static void disconnect_peer(Peer *peer) {
    if (peer->socket >= 0) {
        close(peer->socket);
    }
    peer->state = DISCONNECTED;
    peer->deadline_ms = read_clock_ms(CLOCK_MONOTONIC) + RETRY_DELAY_MS;
}

static void connect_peer(Outbound *outbound, Peer *peer) {
    peer->socket = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (peer->socket < 0) {
        disconnect_peer(peer);
        return;
    }
    enable_socket_option(peer->socket, IPPROTO_TCP, TCP_NODELAY);
    if (connect(peer->socket, (struct sockaddr *)&peer->address, sizeof peer->address) != 0 &&
        errno != EINPROGRESS) {
        disconnect_peer(peer);
        return;
    }
    watch_descriptor(outbound->epoll, peer->socket, EPOLLOUT | EPOLLRDHUP | EPOLLET, peer);
    peer->state = CONNECTING;
    peer->deadline_ms = read_clock_ms(CLOCK_MONOTONIC) + CONNECT_TIMEOUT_MS;
    /* The rest of an interrupted batch is dropped, as it may start in the middle of a frame. */
    write_u32(buffer_reset(&peer->batch), outbound->own_index);
    peer->batch_offset = 0;
}

/* Returns false if the queue is empty. */
static bool refill_batch(Outbound *outbound, Peer *peer) {
    buffer_reset(&peer->batch);
    peer->batch_offset = 0;
    pthread_mutex_lock(&outbound->mutex);
    while (peer->queue.count > 0 && peer->batch.length < BATCH_LENGTH) {
        write_raw(&peer->batch, pop_frame(&peer->queue));
    }
    pthread_mutex_unlock(&outbound->mutex);
    return peer->batch.length > 0;
}

static void flush_peer(Outbound *outbound, Peer *peer) {
    while (peer->is_writable &&
           (peer->batch_offset < peer->batch.length || refill_batch(outbound, peer))) {
        ssize_t length = send(peer->socket, peer->batch.data + peer->batch_offset,
                              peer->batch.length - peer->batch_offset, MSG_NOSIGNAL);
        if (length >= 0) {
            peer->batch_offset += (size_t)length;
        } else if (errno == EAGAIN) {
            peer->is_writable = false;
        } else {
            disconnect_peer(peer);
            return;
        }
    }
}

static void handle_socket_event(Peer *peer, uint32_t events) {
    if (events & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) {
        disconnect_peer(peer);
    } else {
        peer->state = CONNECTED;
        peer->is_writable = true;
        peer->deadline_ms = NO_DEADLINE;
    }
}

/* Returns the earliest deadline of any peer. */
static uint64_t service_peers(Outbound *outbound) {
    uint64_t now = read_clock_ms(CLOCK_MONOTONIC);
    uint64_t earliest_deadline = NO_DEADLINE;
    for (size_t index = 0; index < outbound->peer_count; index++) {
        Peer *peer = &outbound->peers[index];
        if (peer->state == CONNECTED) {
            flush_peer(outbound, peer);
        } else if (peer->deadline_ms <= now && peer->state == CONNECTING) {
            disconnect_peer(peer);
        } else if (peer->deadline_ms <= now) {
            connect_peer(outbound, peer);
        }
        if (peer->deadline_ms < earliest_deadline) {
            earliest_deadline = peer->deadline_ms;
        }
    }
    return earliest_deadline;
}

static void *run_sender(void *argument) {
    Outbound *outbound = argument;
    for (;;) {
        struct epoll_event events[MAX_EPOLL_EVENTS];
        int event_count = wait_for_events(outbound->epoll, events, service_peers(outbound));
        for (int index = 0; index < event_count; index++) {
            if (events[index].data.ptr == NULL) {
                acknowledge_wakeup(outbound);
            } else {
                handle_socket_event(events[index].data.ptr, events[index].events);
            }
        }
    }
}

Outbound *outbound_start(const Options *options) {
    Outbound *outbound = resize_memory(NULL, sizeof *outbound);
    *outbound = (Outbound){.own_index = (uint32_t)options->index,
                           .epoll = create_epoll(),
                           .wakeup = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
    if (outbound->wakeup < 0) {
        err(EXIT_FAILURE, "eventfd");
    }
    watch_descriptor(outbound->epoll, outbound->wakeup, EPOLLIN, NULL);
    pthread_mutex_init(&outbound->mutex, NULL);
    for (unsigned index = 0; index < options->peer_count; index++) {
        if (index != options->index) {
            outbound->peers[outbound->peer_count++] =
                (Peer){.index = index, .address = options->peers[index]};
        }
    }
    pthread_t thread;
    int error = pthread_create(&thread, NULL, run_sender, outbound);
    if (error != 0) {
        errx(EXIT_FAILURE, "pthread_create: %s", strerror(error));
    }
    return outbound;
}
