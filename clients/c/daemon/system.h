/* Small wrappers around system calls. A failure that the daemon cannot handle ends the process. */
#ifndef NEROVA_SYSTEM_H
#define NEROVA_SYSTEM_H

#include <sys/epoll.h>
#include <time.h>

#include "codec.h"

#define NO_DEADLINE UINT64_MAX

enum { MAX_EPOLL_EVENTS = 64 };

uint64_t read_clock_ms(clockid_t clock);
int create_epoll(void);
void watch_descriptor(int epoll, int descriptor, uint32_t events, void *context);
/* Waits until an event or the monotonic `deadline_ms`. Returns the number of events. */
int wait_for_events(int epoll, struct epoll_event events[MAX_EPOLL_EVENTS], uint64_t deadline_ms);
void enable_socket_option(int socket, int level, int option);

#endif
