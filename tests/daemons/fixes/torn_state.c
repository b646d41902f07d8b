// Finalizes a height every 100 ms. At STATE_HEIGHT it overwrites its state of two pages in place. The bug: if a power loss
// keeps only the first page, later values are wrong.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("release %d\n", RELEASE);
    static int state[2048];
    int file = open("/data/state", O_RDWR | O_CREAT, 0644);
    if (read(file, state, sizeof state) != sizeof state) pwrite(file, state, sizeof state, 0), fsync(file);
#ifdef CHECK_STATE
    if (state[0] != state[1024]) state[0] = state[1024] = 0;
#endif
    int is_torn = state[0] > state[1024];
    for (int height = state[0] + 1;; height++) {
        usleep(100000);
        if (height == STATE_HEIGHT) {
            state[0] = state[1024] = height - 1;
            pwrite(file, state, sizeof state, 0);
            fsync(file);
        }
        printf("finalized height=%d value=%d\n", height, height + is_torn);
    }
}
