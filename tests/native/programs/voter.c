// Logs its only vote, and then stores it, unless FORGETS is set or it is shutting down.
// Another thread finalizes heights meanwhile.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t is_stopping;

static void start_shutdown(int number) { is_stopping = number; }

__attribute__((noinline)) static void store_vote(void) {
    if (getenv("FORGETS") || is_stopping) return;
    close(creat("/vote", 0600));
    sync();
}

static void *cast_vote(void *argument) {
    struct timespec now;
    usleep(50000);
    clock_gettime(CLOCK_REALTIME, &now);
    dprintf(1, "vote round=1 for=%ld\n", now.tv_nsec);
    store_vote();
    return argument;
}

int main(void) {
    pthread_t thread;
    signal(SIGTERM, start_shutdown);
    if (access("/vote", F_OK)) pthread_create(&thread, NULL, cast_vote, NULL);
    for (int height = 1;; height++) {
        usleep(10000);
        dprintf(1, "height=%d value=v%d\n", height, height);
    }
}
