// Small daemons and commands. The first argument selects one, and the second is its parameter.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static long read_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static long log_result(const char *name, long result) {
    dprintf(2, "%s: %s at %ld s\n", name, result < 0 ? strerror(errno) : "ok", read_time_ms() / 1000);
    return result;
}

static int open_socket(int (*call)(int, const struct sockaddr *, socklen_t), const char *host) {
    struct sockaddr_in address = {AF_INET, htons(7000), {inet_addr(host)}};
    int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    return call(descriptor, (struct sockaddr *)&address, sizeof address) ? -1 : descriptor;
}

// Moves a synced file, removes its emptied directory, and syncs only the parent.
static void move_file(void) {
    if (mkdir("/data/new", 0700) == 0) {
        mkdir("/data/old", 0700);
        fsync(creat("/data/old/log", 0600));
        rename("/data/old/log", "/data/new/log");
        rmdir("/data/old");
        fsync(open("/data", O_RDONLY));
    }
    dprintf(1, "height=1 value=%s\n", access("/data/new/log", F_OK) == 0 ? "kept" : "lost");
}

// Renames a file, and then overwrites the file `log_path` and calls `sync_log` on it.
static void rename_file(int (*sync_log)(int), const char *log_path) {
    int log = open(log_path, O_CREAT | O_EXCL | O_WRONLY, 0600);
    if (log < 0) {
        log_result("WARN renamed", access("/data/b", F_OK));
        return;
    }
    write(log, "old", 3);
    fsync(log);
    fsync(creat("/data/a", 0600));
    rename("/data/a", "/data/b");
    log_result("move", rename("/data/b", "/wal/b"));
    pwrite(log, "new", 3, 0);
    sync_log(log);
    write(log, "unsynced", 8);
}

// Node 0 accepts one connection. Node 1 reads from it, and then connects again.
static void watch_connection(const char *mode, int index) {
    int one = 1;
    if (index == 0) {
        int listener = open_socket(bind, "0.0.0.0");
        listen(listener, 1);
        log_result("bind", open_socket(bind, "10.0.0.1"));
        int connection = accept(listener, NULL, NULL);
        if (!strcmp(mode, "linger")) {
            setsockopt(connection, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
            close(connection);
        } else if (!strcmp(mode, "exit")) {
            exit(sleep(1));
        }
        return;
    }
    int connection = open_socket(connect, "10.0.0.1");
    if (!strcmp(mode, "keepalive")) {
        setsockopt(connection, SOL_SOCKET, SO_KEEPALIVE, &one, sizeof one);
        setsockopt(connection, IPPROTO_TCP, TCP_KEEPIDLE, &one, sizeof one);
        setsockopt(connection, IPPROTO_TCP, TCP_KEEPINTVL, &one, sizeof one);
        setsockopt(connection, IPPROTO_TCP, TCP_KEEPCNT, &(int){3}, sizeof one);
    }
    log_result("read", read(connection, &one, 1));
    log_result("connect", open_socket(connect, "10.0.0.1"));
}

int main(int count, char **arguments) {
    const char *mode = arguments[1], *parameter = arguments[count - 1];
    if (!strcmp(mode, "move")) {
        move_file();
    } else if (!strcmp(mode, "fsync") || !strcmp(mode, "fdatasync")) {
        rename_file(strcmp(mode, "fsync") ? fdatasync : fsync, parameter);
    } else {
        watch_connection(mode, atoi(parameter));
    }
    sleep(2);
    dprintf(1, "height=2 value=done\n");
    for (;;) sleep(100);
}
