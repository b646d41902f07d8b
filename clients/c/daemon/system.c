#include "system.h"

#include <err.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>

uint64_t read_clock_ms(clockid_t clock) {
    struct timespec now;
    if (clock_gettime(clock, &now) != 0) {
        err(EXIT_FAILURE, "clock_gettime");
    }
    return now.tv_sec < 0 ? 0 : (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

int create_epoll(void) {
    int epoll = epoll_create1(EPOLL_CLOEXEC);
    if (epoll < 0) {
        err(EXIT_FAILURE, "epoll_create1");
    }
    return epoll;
}

void watch_descriptor(int epoll, int descriptor, uint32_t events, void *context) {
    struct epoll_event event = {.events = events, .data.ptr = context};
    if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) != 0) {
        err(EXIT_FAILURE, "epoll_ctl");
    }
}

int wait_for_events(int epoll, struct epoll_event events[MAX_EPOLL_EVENTS], uint64_t deadline_ms) {
    int timeout_ms = -1;
    if (deadline_ms != NO_DEADLINE) {
        uint64_t now = read_clock_ms(CLOCK_MONOTONIC);
        timeout_ms = deadline_ms > now ? (int)(deadline_ms - now) : 0;
    }
    int count = epoll_wait(epoll, events, MAX_EPOLL_EVENTS, timeout_ms);
    if (count < 0 && errno != EINTR) {
        err(EXIT_FAILURE, "epoll_wait");
    }
    return count < 0 ? 0 : count;
}

void enable_socket_option(int socket, int level, int option) {
    int enabled = 1;
    if (setsockopt(socket, level, option, &enabled, sizeof enabled) != 0) {
        warn("setsockopt %d", option);
    }
}
