// Finalizes a height every 100 ms, but not while its wall clock is behind the time of the last one.
// With -DHALTS, a clock that has once moved back stops it for good.
// With -DSLEEPS, it sleeps for the difference. With -DSTORES_HALT, a clock that is an hour behind stops it
// beyond any restart.
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("release %d\n", RELEASE);
    if (!access("/data/halted", F_OK)) pause();
    for (time_t last_time = 0, height = 1; usleep(100000), 1;) {
        if (time(NULL) >= last_time) {
            last_time = time(NULL);
            printf("finalized height=%ld value=%ld\n", height, height);
            height++;
        }
#if defined(HALTS)
        else pause();
#elif defined(SLEEPS)
        else sleep(last_time - time(NULL));
#elif defined(STORES_HALT)
        else if (last_time - time(NULL) > 3600) creat("/data/halted", 0644), pause();
#endif
    }
}
