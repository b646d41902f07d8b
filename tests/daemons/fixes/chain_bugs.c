// Finalizes a height every 20 ms. The chain's id is the wall clock of the first start, plus ID_SHIFT.
// RARE_BUG needs one id, and FREQUENT_BUG one in three. Either makes FAULT happen at FAULT_HEIGHT.
// CONSTANT_BUG does so for every id but that of RARE_BUG.
// DAMAGING_BUG stores a flag for one id in three. It gives FAULT on any build with READS_DAMAGE.
// With PLAIN_VALUES, nodes agree even if their wall clocks differ. HIDDEN_ID_SHIFT then changes no value.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#define ABORT abort()
#define WRONG_VALUE value++
#ifndef ID_SHIFT
#define ID_SHIFT 0
#endif
#ifndef HIDDEN_ID_SHIFT
#define HIDDEN_ID_SHIFT 0
#endif
#ifndef RARE_ID
#define RARE_ID 0
#endif
#ifndef BOOT_US
#define BOOT_US 1000000
#endif
#ifndef STEP_US
#define STEP_US 20000
#endif
#ifndef FAULT_HEIGHT
#define FAULT_HEIGHT 4
#endif
int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("release %d\n", RELEASE);
    struct { long id, height, is_damaged; } state = {0};
    int file = open("/data/state", O_RDWR | O_CREAT, 0644);
    if (read(file, &state, sizeof state) != sizeof state) {
        struct timespec now;
        usleep(BOOT_US); // A skew starts after the first step.
        clock_gettime(CLOCK_REALTIME, &now);
        state.id = (now.tv_sec - 1) % 100 * 1000 + now.tv_nsec / 1000000 + ID_SHIFT + HIDDEN_ID_SHIFT, state.height = 0;
    }
    while (usleep(STEP_US), ++state.height) {
#ifdef PLAIN_VALUES
        long value = 1000 * ID_SHIFT + 10 * state.height;
#else
        long value = 1000 * state.id + 10 * state.height;
#endif
#ifdef RARE_BUG
        if (state.height == FAULT_HEIGHT && state.id == RARE_ID) FAULT;
#endif
#ifdef FREQUENT_BUG
        if (state.height == FAULT_HEIGHT && state.id % 3 == 1) FAULT;
#endif
#ifdef CONSTANT_BUG
        if (state.height == FAULT_HEIGHT && state.id != 0) FAULT;
#endif
#ifdef FORKS_FOR_OTHER_IDS
        if (state.id % 3 == 1 && !fork()) _exit(0);
#endif
#ifdef DAMAGING_BUG
        state.is_damaged = state.id % 3 == 1;
#endif
#ifdef READS_DAMAGE
        if (state.height == FAULT_HEIGHT && state.is_damaged) FAULT;
#endif
        pwrite(file, &state, sizeof state, 0);
        printf("finalized height=%ld value=%ld\n", state.height, value);
    }
}
