// A daemon that finalizes a height every 200 ms. Two bugs, in rare code, change its last value alike.
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile int is_damaged;

static long read_seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec;
}

// Only a node that has restarted runs this, for 20 ms.
__attribute__((noinline)) static void check_files(void) {
    fsync(creat("/data/checking", 0600));
    usleep(20000);
    unlink("/data/checking");
    sync();
}

__attribute__((noinline)) static void resume_check(void) {
    dprintf(2, "resuming\n");
    is_damaged = 1;
}

__attribute__((noinline)) static void follow_clock(void) {
    dprintf(2, "the clock has jumped\n");
    is_damaged = 1;
}

int main(void) {
    int has_restarted = !access("/data/log", F_OK), log = open("/data/log", O_CREAT | O_WRONLY, 0600);
    long offset = read_seconds(CLOCK_REALTIME) - read_seconds(CLOCK_MONOTONIC);
    if (!access("/data/checking", F_OK)) resume_check();
    for (int height = 1;; height++) {
        dprintf(log, "%d\n", height);
        fsync(log);
        usleep(200000);
        if (has_restarted && height == 2) check_files();
        if (read_seconds(CLOCK_REALTIME) - read_seconds(CLOCK_MONOTONIC) > offset + 1000000) follow_clock();
        dprintf(1, "height=%d value=v%d\n", height, height >= 4 && is_damaged);
    }
}
