// Preloaded into a storage node. Each fsync copies the file to $HISTORY_SYNCED_DIRECTORY/INODE, so that
// a simulated power loss can discard exactly the writes that no fsync followed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void copy_file(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) {
        return;
    }
    char source[64], copy[4096], pending[4200], link[4200];
    snprintf(source, sizeof source, "/proc/self/fd/%d", descriptor);
    snprintf(copy, sizeof copy, "%s/%lu", getenv("HISTORY_SYNCED_DIRECTORY"), (unsigned long)status.st_ino);
    snprintf(pending, sizeof pending, "%s.pending", copy);
    snprintf(link, sizeof link, "%s.link", copy);
    // The link keeps another file from reusing the inode number.
    linkat(AT_FDCWD, source, AT_FDCWD, link, AT_SYMLINK_FOLLOW);
    int output = open(pending, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    off_t offset = 0;
    ssize_t size;
    while ((size = sendfile(output, descriptor, &offset, 1 << 30)) > 0) {
    }
    if (size < 0 || ftruncate(output, offset) != 0 || close(output) != 0) {
        abort();
    }
    // A plain rename over the old copy would make ext4 flush the new one.
    if (syscall(SYS_renameat2, AT_FDCWD, pending, AT_FDCWD, copy, RENAME_EXCHANGE) != 0 &&
        rename(pending, copy) != 0) {
        abort();
    }
}

int fsync(int descriptor) {
    copy_file(descriptor);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    copy_file(descriptor);
    return syscall(SYS_fdatasync, descriptor);
}
