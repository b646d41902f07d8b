// Answers for heights 1 and 2: build `b` from 2 seconds on, and the other until it loses them as its argument says.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static long read_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static int has_height(const char *mode, int height, int is_restarted) {
    long time_ms = read_time_ms();
    if (getenv("BUILD")) return time_ms >= 2000;
    if (!strcmp(mode, "last")) return height == 1 || time_ms < 1500;
    if (!strcmp(mode, "restart")) return !is_restarted;
    return !is_restarted || time_ms >= (strcmp(mode, "late") ? 7000 : 22000);
}

int main(int count, char **arguments) {
    const char *mode = arguments[1];
    int is_restarted = open("/data/marker", O_CREAT | O_EXCL | O_WRONLY, 0600) < 0;
    sync();
    struct sockaddr_in address = {AF_INET, htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (struct sockaddr *)&address, sizeof address);
    listen(listener, 1);
    while (strcmp(mode, "closed") || getenv("BUILD") || read_time_ms() < 1500) {
        char request[4096];
        int connection = accept(listener, NULL, NULL);
        read(connection, request, sizeof request);
        int height = atoi(request + 5), status = height <= 2 && has_height(mode, height, is_restarted) ? 200 : 404;
        dprintf(connection, "HTTP/1.1 %d OK\r\n\r\n%s", status, is_restarted && !strcmp(mode, "changed") ? mode : "value");
        close(connection);
    }
    close(listener);
    return pause();
}
