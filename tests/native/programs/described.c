// Small daemons and commands. The first argument selects one, and the second is its parameter.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/un.h>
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

static void enable_keepalive(int descriptor) {
    setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, sizeof(int));
    setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &(int){1}, sizeof(int));
    setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, &(int){1}, sizeof(int));
    setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPCNT, &(int){3}, sizeof(int));
}

static int connect_with_keepalive(int descriptor, const struct sockaddr *address, socklen_t size) {
    enable_keepalive(descriptor);
    return connect(descriptor, address, size);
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
    int connection = open_socket(strcmp(mode, "early_keepalive") ? connect : connect_with_keepalive, "10.0.0.1");
    if (!strcmp(mode, "keepalive")) enable_keepalive(connection);
    log_result("read", read(connection, &one, 1));
    log_result("connect", open_socket(connect, "10.0.0.1"));
}

static const struct sockaddr_un UNIX_ADDRESS = {AF_UNIX, "/data/socket"};

// Serves one request on each connection: a number asks for that value, and any other text adds a value.
static void serve_values(void) {
    char values[8][32] = {0}, request[32];
    read(open("/data/setup", O_RDONLY), values[1], 31);
    int listener = socket(AF_UNIX, SOCK_STREAM, 0), count = 2;
    unlink(UNIX_ADDRESS.sun_path);
    bind(listener, (struct sockaddr *)&UNIX_ADDRESS, sizeof UNIX_ADDRESS);
    listen(listener, 1);
    lockf(creat("/data/lock", 0600), F_TLOCK, 0);
    for (;;) {
        int connection = accept(listener, NULL, NULL);
        request[read(connection, request, 31)] = 0;
        if (atoi(request)) {
            dprintf(connection, "%s", values[atoi(request)]);
        } else if (count < 8) {
            strcpy(values[count++], request);
        }
        close(connection);
    }
}

static int send_request(const char *request) {
    char response[32] = {0};
    int connection = socket(AF_UNIX, SOCK_STREAM, 0);
    if (connect(connection, (struct sockaddr *)&UNIX_ADDRESS, sizeof UNIX_ADDRESS)) return 1;
    dprintf(connection, "%s", request);
    read(connection, response, 31);
    return puts(response) < 0;
}

// Build 1 logs another value than build 0, and fails in the same step.
static void finalize_and_fail(const char *failure, int index) {
    if (!index && !strcmp(failure, "fork")) usleep(100000);
    dprintf(1, "height=1 value=build%d\n", index);
    if (!index) return;
    if (!strcmp(failure, "exit")) exit(2);
    if (!strcmp(failure, "fork")) fork();
    if (!strcmp(failure, "instruction")) {
        usleep(10000);
        __asm__ volatile(".byte 0x0f, 0x0e");  // femms, which no supported processor has.
    }
    if (!strcmp(failure, "empty")) usleep(10000), dprintf(1, "height=2 value=\n");
    if (!strcmp(failure, "abort")) abort();
    if (!strcmp(failure, "log")) dprintf(2, "FATAL\n");
    for (volatile int is_looping = !strcmp(failure, "loop"); is_looping;) continue;
}

// Logs votes for the block `id`, and finalizes it. Build 1 also prevotes `other_id`.
static void log_votes(const char *id, const char *other_id) {
    dprintf(1, "prevote 1 0 %s\nprevote 1 0 %s\n", id, getenv("BUILD") ? other_id : id), usleep(10000);
    dprintf(1, "precommit 1 0 %s\n", id), usleep(10000);
    dprintf(1, "height=1 value=%s\nprevote 2 0 short_id\n", id), pause();
}

static void log_source_address(void) {
    struct sockaddr_in address = {AF_INET, htons(7000), {inet_addr("10.0.0.1")}};
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    connect(descriptor, (struct sockaddr *)&address, sizeof address);
    getsockname(descriptor, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    dprintf(2, "%s\n", inet_ntoa(address.sin_addr));
}

// Build 1 has pruned what the path /results asks for.
static void serve_response(const char *headers, const char *body) {
    int listener = open_socket(bind, "0.0.0.0");
    listen(listener, 1);
    for (char request[4096];;) {
        int connection = accept(listener, NULL, NULL);
        read(connection, request, sizeof request);
        int is_pruned = getenv("BUILD") && !strncmp(request, "GET /results", 12);
        dprintf(connection, "HTTP/1.1 200 OK\r\n%s\r\n\r\n%s", headers, is_pruned ? "pruned" : body);
        close(connection);
    }
}

static void *answer_from_archive(void *connection) {
    static const char response[] = "HTTP/1.1 200 OK\r\n\r\nfirst";
    sleep(6);
    send((long)connection, response, sizeof response - 1, MSG_NOSIGNAL);
    close((long)connection);
    return NULL;
}

// From 1.5 seconds on, node 0 answers height 1 with `mode`. Height 2 exists from 2 seconds on, and 20 never.
static void rewrite_value(const char *mode, int index) {
    if (!strcmp(mode, "restarted") && read_time_ms() < 10) mode = "first";
    int listener = open_socket(bind, "0.0.0.0");
    listen(listener, 1);
    for (char request[4096];;) {
        int connection = accept(listener, NULL, NULL);
        read(connection, request, sizeof request);
        const char *body = read_time_ms() >= 2000 && atoi(request + 5) == 2 ? "second" : "absent";
        if (request[5] == '1') body = !index && read_time_ms() >= 1500 ? mode : "first";
        if (!strcmp(body, "delayed") && read_time_ms() < 3000) body = "absent";
        if (!strcmp(body, "outage") && read_time_ms() < 9000) body = "absent";
        // Node 0 has an outage from 1.5 seconds on, except for two answers for height 2.
        static int second_count;
        if (!strcmp(mode, "flapping") && !index) {
            second_count += !strcmp(body, "second");
            if (!strcmp(body, mode) || second_count > 2) body = "absent";
        }
        // Node 0 gives one answer in 4 seconds, and changes height 2 after the first.
        static long answer_count;
        if (!strcmp(mode, "limited") && read_time_ms() >= 1500) {
            body = request[5] == '1' ? "first" : index || !answer_count ? "second" : "limited";
            if (read_time_ms() < 2000 + 4000 * answer_count * !index) body = "absent";
            answer_count += strcmp(body, "absent") != 0;
        }
        // Node 0 loses height 1. It changes height 2 after its first answer, and refuses the next request for it.
        static int request_count;
        if (!strcmp(mode, "gap")) {
            if (!strcmp(body, "gap")) body = "absent";
            if (!index && !strcmp(body, "second") && request_count++) body = request_count == 2 ? "absent" : "other";
        }
        if (!strcmp(body, "hang")) continue;
        // A correct daemon, in which another thread needs 6 seconds to fetch height 1 from an archive.
        if (!strcmp(body, "archived")) {
            pthread_create(&(pthread_t){0}, NULL, answer_from_archive, (void *)(long)connection);
            continue;
        }
        dprintf(connection, "HTTP/1.1 %d OK\r\n\r\n%s", strcmp(body, "absent") ? 200 : 404, body);
        close(connection);
    }
}

// Answers heights 1 to 4 on two paths. From its second request for height 2 on, it lacks some answers.
static void serve_history(const char *mode) {
    int listener = open_socket(bind, "0.0.0.0"), request_count = 0;
    listen(listener, 1);
    for (char request[4096];;) {
        int connection = accept(listener, NULL, NULL);
        read(connection, request, sizeof request);
        int height = atoi(request + 7), is_results = request[5] == 'r';
        request_count += height == 2 && !is_results;
        int is_lost = !strcmp(mode, "compaction") ? height <= 2 : height == 2 && is_results == !strcmp(mode, "results");
        int status = height > 4 || (request_count > 1 && is_lost) ? 500 : 200;
        dprintf(connection, "HTTP/1.1 %d OK\r\n\r\n%s", status, is_results && !strcmp(mode, "pruned") ? mode : "value");
        close(connection);
    }
}

int main(int count, char **arguments) {
    const char *mode = arguments[1], *parameter = arguments[count - 1];
    if (!strcmp(mode, "request")) return send_request(parameter);
    if (!strcmp(mode, "fail_before")) return log_result("started", read_time_ms() < atol(parameter));
    if (!strcmp(mode, "lock")) return !log_result("lock", lockf(open("/data/lock", O_WRONLY), F_TLOCK, 0));
    if (!strcmp(mode, "append")) {
        return dprintf(open("/data/setup", O_CREAT | O_WRONLY | O_APPEND, 0600), "%s", parameter) < 0;
    }
    if (!strcmp(mode, "serve")) {
        serve_values();
    } else if (!strcmp(mode, "finalize_and_fail")) {
        finalize_and_fail(parameter, getenv("BUILD") != NULL);
    } else if (!strcmp(mode, "source_address")) {
        log_source_address();
    } else if (!strcmp(mode, "vote")) {
        log_votes(arguments[2], parameter);
    } else if (!strcmp(mode, "respond")) {
        serve_response(arguments[2], arguments[3 + atoi(parameter)]);
    } else if (!strcmp(mode, "finalize_and_call")) {
        finalize_and_fail("", getenv("BUILD") != NULL);
        for (int index = 0; getenv("BUILD") && index < atoi(parameter); index++) access("/", F_OK);
    } else if (!strcmp(mode, "run_ahead")) {
        // Build b is faster, and has a value of the node's own at height 3.
        for (int height = 1, is_fast = getenv("BUILD") != NULL;; height++) {
            usleep(is_fast ? 100000 : 400000);
            dprintf(1, "height=%d value=%s\n", height, is_fast && height == 3 ? parameter : "0");
        }
    } else if (!strcmp(mode, "history")) {
        serve_history(parameter);
    } else if (!strcmp(mode, "rewrite")) {
        rewrite_value(arguments[2], atoi(parameter));
    } else if (!strcmp(mode, "poll_clock")) {
        while (read_time_ms() < atol(parameter)) continue;
    } else if (!strcmp(mode, "move")) {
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
