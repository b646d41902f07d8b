// A daemon that finalizes a height every 300 ms. Build b has the bug `arguments[1]` after `arguments[2]`.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static void run_bug(const char *bug) {
    if (!strcmp(bug, "fork")) fork();
    if (!strcmp(bug, "call")) for (;;) access("/", F_OK);
    // The state never repeats, and any calls are too rare for their limit to come first.
    for (volatile unsigned long count = 1;; count++)
        if (!strcmp(bug, "count_and_call") && count % (1 << 22) == 0) access("/", F_OK);
}

int main(int count, char **arguments) {
    int is_restarted = mkdir("/data/old", 0700) != 0;
    fsync(open("/data", O_RDONLY));
    for (time_t height = 1, last_time = time(NULL);; height++, last_time = time(NULL)) {
        usleep(300000);
        int is_triggered = strcmp(arguments[2], "restart") ? time(NULL) - last_time > 600 : is_restarted;
        if (is_triggered && getenv("BUILD")) run_bug(arguments[1]);
        // It catches up with each second that it has missed.
        for (long calls = getenv("CATCHES_UP") ? 40 * (time(NULL) - last_time) : 0; calls > 0; calls--) access("/", F_OK);
        dprintf(1, "height=%ld value=same\n", height);
    }
}
