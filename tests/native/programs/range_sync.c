// Changes two distant pages of a synced file, and then syncs in the way that the first argument selects.
// After a crash it logs what survived. Its value of height 2 is the byte of the page that it never synced.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { PAGE = 4096, FAR = 16 * PAGE, END = 32 * PAGE, DSYNC_FLAG = 2, SYNC_FLAG = 4 };

static char read_byte(int file, off_t offset) {
    char byte = '-';
    pread(file, &byte, 1, offset);
    return byte ? byte : '0';
}

static void report_recovery(int file) {
    struct stat status;
    fstat(file, &status);
    dprintf(2, "recovered near=%c neighbor=%c far=%c tail=%c size=%ld renamed=%d\n", read_byte(file, 0),
            read_byte(file, 100), read_byte(file, FAR), read_byte(file, END + PAGE),
            (long)status.st_size, !access("new", F_OK));
    dprintf(1, "height=2 value=%c\n", read_byte(file, FAR));
}

static void write_with_flags(int file, int flags) {
    syscall(SYS_pwritev2, file, &(struct iovec){"N", 1}, 1, 0L, 0L, flags);
}

static void sync_near_page(const char *mode, int file) {
    char *map = mmap(0, END, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    int data_sync = open("log", O_WRONLY | O_DSYNC);
    if (!strcmp(mode, "msync")) {
        map[0] = 'N';
        msync(map, 1, MS_SYNC);
    } else if (!strcmp(mode, "msync_offset")) {
        msync(mmap(0, PAGE, PROT_READ, MAP_SHARED, file, FAR), PAGE, MS_SYNC);
    } else if (!strcmp(mode, "msync_all")) {
        msync(map, END, MS_SYNC);
    } else if (!strcmp(mode, "msync_async")) {
        msync(map, END, MS_ASYNC);
    } else if (!strcmp(mode, "msync_empty")) {
        msync(map, 0, MS_SYNC);
    } else if (!strcmp(mode, "msync_unaligned")) {
        msync(map + 1, END - 1, MS_SYNC);
    } else if (!strcmp(mode, "msync_both_flags")) {
        msync(map, END, MS_SYNC | MS_ASYNC);
    } else if (!strcmp(mode, "msync_private")) {
        msync(mmap(0, END, PROT_READ, MAP_PRIVATE, file, 0), END, MS_SYNC);
    } else if (!strcmp(mode, "msync_read_only")) {
        msync(mmap(0, END, PROT_READ, MAP_SHARED, open("log", O_RDONLY), 0), END, MS_SYNC);
    } else if (!strcmp(mode, "o_dsync")) {
        write(data_sync, "N", 1);
    } else if (!strcmp(mode, "o_dsync_empty")) {
        write(data_sync, "", 0);
    } else if (!strcmp(mode, "o_sync")) {
        pwrite(open("log", O_WRONLY | O_SYNC), "N", 1, 0);
    } else if (!strcmp(mode, "rwf_dsync")) {
        write_with_flags(file, DSYNC_FLAG);
    } else if (!strcmp(mode, "rwf_sync")) {
        write_with_flags(file, SYNC_FLAG);
    } else if (!strcmp(mode, "append")) {
        pwrite(file, "N", 1, END);
        pwrite(data_sync, "N", 1, END + PAGE);
    } else if (!strcmp(mode, "append_later")) {
        pwrite(file, "N", 1, END + PAGE);
        pwrite(data_sync, "N", 1, END);
    } else if (!strcmp(mode, "sync_file_range")) {
        sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    } else if (!strcmp(mode, "then_fdatasync")) {
        write(data_sync, "N", 1);
        fdatasync(file);
    }
}

int main(int count, char **arguments) {
    static char content[END];
    chdir("/data");
    int file = open("log", O_RDWR);
    if (file >= 0) {
        report_recovery(file);
        return pause();
    }
    file = open("log", O_RDWR | O_CREAT, 0600);
    write(file, memset(content, 'o', END), END);
    creat("old", 0600);
    sync();
    usleep(100000);
    rename("old", "new");
    pwrite(file, "N", 1, FAR);
    pwrite(file, "N", 1, 100);
    sync_near_page(arguments[1], file);
    dprintf(1, "height=1 value=a\n");
    sleep(2);
    dprintf(1, "height=2 value=o\n");
    return pause();
}
