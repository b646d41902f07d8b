// Finalizes a height every 100 ms, but not while its wall clock is behind the time of the last one.
// With -DHALTS, a clock that has once moved back stops it for good.
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("release %d\n", RELEASE);
    for (time_t last_time = 0, height = 1; usleep(100000), 1;) {
        if (time(NULL) >= last_time) {
            last_time = time(NULL);
            printf("finalized height=%ld value=%ld\n", height, height);
            height++;
        }
#ifdef HALTS
        else pause();
#endif
    }
}
