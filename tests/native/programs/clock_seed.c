// Prints the seeds that a generator would take from the clocks at the start, and then finalizes heights.
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(void) {
    struct timeval time;
    gettimeofday(&time, NULL);
    long wall_ns = read_clock(CLOCK_REALTIME), monotonic_ns = read_clock(CLOCK_MONOTONIC);
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("seeds %ld %ld %ld\n", wall_ns, monotonic_ns, (long)time.tv_usec);
    for (int height = 1;; height++) {
        usleep(100000);
        printf("height=%d value=same\n", height);
    }
}
