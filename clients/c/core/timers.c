#include "timers.h"

#include "hash.h"

static const struct {
    uint32_t base_ms, per_round_ms;
} DURATIONS[TIMER_COUNT] = {
    [TIMER_PROPOSE] = {400, 200}, [TIMER_PREVOTE] = {200, 100}, [TIMER_PRECOMMIT] = {200, 100},
    [TIMER_PAUSE] = {100, 0},     [TIMER_RESEND] = {1000, 0},   [TIMER_CATCH_UP] = {300, 0},
};

void timers_initialize(Timers *timers, Host *host) {
    *timers = (Timers){.host = host, .random_state = host_draw_entropy(host)};
}

/* SplitMix64. */
static uint64_t draw_random(Timers *timers) {
    timers->random_state += 0x9E3779B97F4A7C15;
    return mix_bits(timers->random_state);
}

void start_timer(Timers *timers, TimerId timer, uint32_t round) {
    uint64_t duration = DURATIONS[timer].base_ms + (uint64_t)DURATIONS[timer].per_round_ms * round;
    uint64_t jitter = draw_random(timers) % (duration / 10 + 1);
    timers->is_running[timer] = true;
    host_set_timer(timers->host, timer, duration + jitter);
}

void cancel_timer(Timers *timers, TimerId timer) {
    if (timers->is_running[timer]) {
        timers->is_running[timer] = false;
        host_cancel_timer(timers->host, timer);
    }
}

bool expire_timer(Timers *timers, unsigned timer) {
    if (timer >= TIMER_COUNT || !timers->is_running[timer]) {
        return false;
    }
    timers->is_running[timer] = false;
    return true;
}
