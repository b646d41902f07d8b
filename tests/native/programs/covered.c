// A daemon with code that runs always, only after a restart, and never. The argument selects a use of its own code.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

__attribute__((noinline)) static void recover(void) {
    dprintf(2, "recovered\n");  // after a restart
}

__attribute__((noinline)) static void repair(void) {
    dprintf(2, "repaired\n");  // never
}

static unsigned hash_file(const char *path) {
    unsigned char byte[4096];
    unsigned hash = 0;
    int file = open(path, O_RDONLY);
    for (long size; (size = read(file, byte, sizeof byte)) > 0;)
        for (long index = 0; index < size; index++) hash = 31 * hash + byte[index];
    return hash;
}

int main(int count, char **arguments) {
    const char *mode = arguments[1];
    unsigned value = 0;
    if (!strcmp(mode, "hash_file")) value = hash_file("/proc/self/exe");
    if (!strcmp(mode, "read_code")) value = *(volatile unsigned char *)repair;
    if (!strcmp(mode, "generate_code")) mmap(NULL, 4096, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (!access("/data/log", F_OK)) {
        if (!strcmp(mode, "check_code") && *(volatile unsigned char *)repair == 0xCC) return 1;
        recover();
    }
    if (!access("/data/damaged", F_OK)) repair();
    fsync(creat("/data/log", 0600));
    dprintf(1, "height=1 value=v%u\n", value);  // always
    sleep(2);
    dprintf(1, "height=2 value=v\n");
    pause();
}
