// Sends each peer one Note for each height, and logs those that it receives. A large index is fatal.
#include <arpa/inet.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { PORT = 7000, MAX_NODES = 8, NOTE_CHANNEL = 1, RAW_CHANNEL = 2, HEIGHT_MS = 100, INDEX_OFFSET = 3 };

struct peer {
    long padding;
    int descriptor;
};

__attribute__((noinline)) long send_message(struct peer *peer, uint8_t channel, const uint8_t *data, size_t size) {
    uint8_t datagram[2048] = {channel};
    if (size >= sizeof datagram) return -1;
    memcpy(datagram + 1, data, size);
    send(peer->descriptor, datagram, size + 1, 0);
    return (long)size;
}

__attribute__((noinline)) long send_unused(struct peer *peer, uint8_t channel, const uint8_t *data, size_t size) {
    return send_message(peer, channel + 1, data, size) + 1;
}

static long read_time_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void receive_until(int listener, long end_ms) {
    struct pollfd entry = {listener, POLLIN, 0};
    for (long left; (left = end_ms - read_time_ms()) > 0 && poll(&entry, 1, (int)left) > 0;) {
        uint8_t datagram[2048];
        struct sockaddr_in source;
        socklen_t source_size = sizeof source;
        long size = recvfrom(listener, datagram, sizeof datagram, 0, (struct sockaddr *)&source, &source_size);
        if (datagram[0] != NOTE_CHANNEL) continue;
        printf("from %u: ", (ntohl(source.sin_addr.s_addr) & 0xFF) - 1);
        for (long index = 1; index < size; index++) printf("%02x", datagram[index]);
        printf("\n");
        int has_large_index = size > INDEX_OFFSET + 1 && datagram[INDEX_OFFSET] == 0x10 && datagram[INDEX_OFFSET + 1] >= 0x80;
        if (has_large_index && getenv("TRUSTS_INDEX")) abort();
    }
}

int main(int argument_count, char **arguments) {
    int own_index = atoi(arguments[1]), node_count = atoi(arguments[2]), listener = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(PORT)};
    struct peer peers[MAX_NODES];
    setvbuf(stdout, NULL, _IOLBF, 0);
    bind(listener, (struct sockaddr *)&address, sizeof address);
    for (int node = 0; node < node_count; node++) {
        address.sin_addr.s_addr = htonl(0x0A000001 + node);
        peers[node].descriptor = socket(AF_INET, SOCK_DGRAM, 0);
        connect(peers[node].descriptor, (struct sockaddr *)&address, sizeof address);
    }
    for (uint8_t height = 1;; height++) {
        const uint8_t note[] = {0x08, height & 0x7F, 0x10, own_index + 1, 0x1A, 2, 'h', 'i'};
        for (int node = 0; node < node_count; node++) {
            if (node == own_index) continue;
            send_message(&peers[node], RAW_CHANNEL, (const uint8_t *)"\xff", 1);
            if (send_message(&peers[node], NOTE_CHANNEL, note, sizeof note) <= 0) abort();
        }
        if (argument_count > 3) send_unused(peers, 0, note, 0);
        receive_until(listener, read_time_ms() + HEIGHT_MS);
        printf("height=%d value=v\n", height);
    }
}
