/* Timer durations, jitter and running state (protocol section 8.2). */
#ifndef NEROVA_TIMERS_H
#define NEROVA_TIMERS_H

#include "host.h"

typedef struct {
    Host *host;
    uint64_t random_state; /* seeded once, to avoid a system call per timer */
    bool is_running[TIMER_COUNT];
} Timers;

void timers_initialize(Timers *timers, Host *host);
void start_timer(Timers *timers, TimerId timer, uint32_t round);
void cancel_timer(Timers *timers, TimerId timer);
/* Marks `timer` as expired. Returns false if it was not running. */
bool expire_timer(Timers *timers, unsigned timer);

#endif
