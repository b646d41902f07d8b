// A daemon that judges a block, and finalizes from second 6 on. Build a accepts the block 0xaa in the second
// that its first argument gives. Build b rejects the block with the id in its second argument in second 2.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    for (int tick = 0; tick < 1200; tick++, usleep(5000)) {
        if (!getenv("BUILD") && tick == 100) dprintf(1, "DEBUG contents 0a0b\n");
        if (!getenv("BUILD") && tick == 200 * atoi(arguments[1])) dprintf(1, "INFO imported 0xaa in slot 7\n");
        if (getenv("BUILD") && tick == 400) dprintf(1, "WARN invalid %s: root 1, expected 2\n", arguments[2]);
    }
    for (int height = 1;; height++, sleep(1)) dprintf(1, "height=%d value=same\n", height);
}
