// Finalizes a height each 100 ms, beside a second thread. BUG selects a wrong value or a crash at height 3.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char *bug;

static long compute_value(long height, long previous) {
    long value = previous * 31 + height;
    if (height == 3 && !strcmp(bug, "value")) {
        value += 1000; // faulty line
    }
    if (height == 3 && !strcmp(bug, "crash")) {
        *(volatile long *)8 = value; // crashing line
    }
    return value;
}

static void *count_ticks(void *unused) {
    for (;;) {
        usleep(30000);
    }
    return unused;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, count_ticks, NULL);
    bug = getenv("BUG");
    for (long height = 1, value = 7;; height++) {
        usleep(100000); // sleeping line
        value = compute_value(height, value);
        printf("finalized %ld %ld\n", height, value);
        fflush(stdout);
    }
}
