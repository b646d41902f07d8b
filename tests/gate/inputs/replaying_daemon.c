// Finalizes a height every 100 ms, and starts again from height 1 after a restart.
// With -DCONTRADICTS, its values then differ from those that it finalized before.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("release %d\n", RELEASE);
    int offset = 0;
#ifdef CONTRADICTS
    offset = access("/data/started", F_OK) ? 0 : 100;
#endif
    fsync(creat("/data/started", 0644));
    for (int height = 1; usleep(100000), 1; height++) printf("finalized height=%d value=%d\n", height, height + offset);
}
