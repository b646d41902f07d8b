// Usage: releases MODE NAME HEIGHT. Finalizes 16 heights. The modes that start with "faulty" have a bug.
// *-checkpoint: writes the file NAME at HEIGHT. A crash right after its creation keeps the faulty modes from
// starting again: one aborts, and one hangs. *-vote: logs a vote as NAME. The faulty mode does not sync it.
// *-record: the faulty mode stores an invalid record, on which any mode aborts.
// "pid" adds a file at the start, "log" a write at each height, and "twice" a checkpoint at height 1.
// After each height's work, "late" writes another file, and "rewrite" writes NAME.
// "pair" adds a second checkpoint, NAMEx, and "summary" another file at height 4.
// "recovery" creates /data/marker, or with "renamed" /data/flag, at height 2, and writes nothing else unless
// that file existed at the start.
// With the variables FAILURE_LINE and START_LINE, it logs one instead of aborting, and one at each start.
// "many" creates 9 more files after a checkpoint, and "shards" 70.
// It logs RECOVERY_LINE after it has read a checkpoint.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

static void write_checkpoint(const char *path, int height, int is_faulty) {
    const char *first_path = is_faulty ? path : "/data/temporary";
    int file = open(first_path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    write(file, &height, sizeof height);
    fsync(file);
    rename(first_path, path);
}

static void cast_vote(const char *text, int height, int is_faulty) {
    unsigned value = 0;
    int file = open("/data/votes", O_RDWR | O_CREAT, 0644);
    pread(file, &value, sizeof value, height * sizeof value);
    if (!value) {
        getrandom(&value, sizeof value, 0);
        pwrite(file, &value, sizeof value, height * sizeof value);
    }
    if (!is_faulty) {
        fsync(file);
    }
    close(file);
    printf("%s height=%d value=%x\n", text, height, value);
}

static void update_record(int is_faulty) {
    unsigned char record = 1;
    int file = open("/data/record", O_RDWR | O_CREAT, 0644);
    if (pread(file, &record, 1, 0) == 1 && !record) {
        abort();
    }
    getrandom(&record, 1, 0);
    record = record % 8 + !is_faulty;
    pwrite(file, &record, 1, 0);
    fsync(file);
    close(file);
}

int main(int argument_count, char **arguments) {
    const char *mode = arguments[1], *name = arguments[2];
    int is_faulty = strstr(mode, "faulty") != NULL, height = 0, file = open(name, O_RDONLY);
    const char *marker_path = strstr(mode, "renamed") ? "/data/flag" : "/data/marker";
    int is_writing = !strstr(mode, "recovery") || !access(marker_path, F_OK);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (strstr(mode, "pid")) {
        close(open("/data/pid", O_WRONLY | O_CREAT, 0644));
    }
    if (file >= 0 && read(file, &height, sizeof height) != sizeof height) {
        while (strstr(mode, "hanging")) {
            sleep(1000);
        }
        if (!getenv("FAILURE_LINE")) {
            abort();
        }
        puts(getenv("FAILURE_LINE"));
    } else if (file >= 0 && getenv("RECOVERY_LINE")) {
        puts(getenv("RECOVERY_LINE"));
    }
    if (getenv("START_LINE")) {
        puts(getenv("START_LINE"));
    }
    for (; height < 16; usleep(20000)) {
        height++;
        if (!is_writing) {
            if (height == 2) {
                close(open(marker_path, O_WRONLY | O_CREAT, 0644));
            }
            printf("finalized height=%d value=%d\n", height, height);
            continue;
        }
        if (height == 4 && strstr(mode, "summary")) {
            close(open("/data/summary", O_WRONLY | O_CREAT, 0644));
        }
        if (strstr(mode, "log")) {
            int log_file = open("/data/log", O_WRONLY | O_CREAT | O_APPEND, 0644);
            write(log_file, &height, sizeof height);
            close(log_file);
        }
        if (strstr(mode, "vote")) {
            cast_vote(name, height, is_faulty);
        } else if (strstr(mode, "record")) {
            update_record(is_faulty);
        } else if (height == atoi(arguments[3]) || (height == 1 && strstr(mode, "twice"))) {
            write_checkpoint(name, height, is_faulty);
            for (char path[] = "/data/p"; strstr(mode, "many") && path[6] < 'y'; path[6]++) {
                close(open(path, O_WRONLY | O_CREAT, 0644));
            }
            for (int index = 0; strstr(mode, "shards") && index < 70; index++) {
                char path[16];
                snprintf(path, sizeof path, "/data/%c%c", 'g' + index / 10, 'g' + index % 10);
                close(open(path, O_WRONLY | O_CREAT, 0644));
            }
            if (strstr(mode, "pair")) {
                char copy[64];
                snprintf(copy, sizeof copy, "%sx", name);
                write_checkpoint(copy, height, is_faulty);
            }
        }
        if (strstr(mode, "late") || strstr(mode, "rewrite")) {
            int late_file = open(strstr(mode, "late") ? "/data/late" : name, O_WRONLY | O_CREAT, 0644);
            write(late_file, &height, sizeof height);
            close(late_file);
        }
        printf("finalized height=%d value=%d\n", height, height);
    }
    for (;;) {
        sleep(1000);
    }
}
