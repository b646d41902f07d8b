// A second thread changes a file or a directory during a sync. The first argument names that sync.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static const char *mode;
static int file, is_directory;
static volatile int has_synced, has_overlapped;

static void change(const char *text) {
    if (is_directory) close(creat(text, 0600));
    else write(file, text, 1);
}

static void *change_later(void *unused) {
    usleep(5);
    change("b");
    has_overlapped = !has_synced;
    if (!strcmp(mode, "twice")) fdatasync(file);
    return unused;
}

int main(int count, char **arguments) {
    mode = arguments[1], is_directory = !strcmp(mode, "directory");
    chdir("/data");
    if (!access("log", F_OK)) {
        char content[3] = "";
        read(open("log", O_RDONLY), content, 2);
        dprintf(2, "recovered %s%s%s\n", content, access("a", F_OK) ? "" : "a", access("b", F_OK) ? "" : "b");
        dprintf(1, "height=2 value=a\n"), pause();
    }
    int directory = open(".", O_RDONLY);
    file = creat("log", 0600), fsync(directory);
    change("a");
    pthread_t thread;
    pthread_create(&thread, NULL, change_later, NULL);
    if (is_directory) fsync(directory);
    else if (!strcmp(mode, "syncfs")) syncfs(file);
    else if (!strcmp(mode, "sync")) sync();
    else if (!strcmp(mode, "fsync")) fsync(file);
    else fdatasync(file);
    has_synced = 1;
    pthread_join(thread, NULL);
    dprintf(2, "overlapped %d\n", has_overlapped);
    dprintf(1, "height=1 value=a\n"), sleep(2);
    dprintf(1, "height=2 value=a\n"), pause();
}
