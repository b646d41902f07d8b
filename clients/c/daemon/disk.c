#include "disk.h"

#include <err.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

enum { READ_LENGTH = 65536 };

static void read_to_end(int descriptor, const char *name, Buffer *contents) {
    ssize_t length;
    do {
        buffer_reserve(contents, READ_LENGTH);
        length = read(descriptor, contents->data + contents->length, READ_LENGTH);
        if (length < 0) {
            err(EXIT_FAILURE, "cannot read file %s", name);
        }
        contents->length += (size_t)length;
    } while (length > 0);
}

void read_whole_file(const char *path, Buffer *contents) {
    int descriptor = open(path, O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
        err(EXIT_FAILURE, "cannot open %s", path);
    }
    read_to_end(descriptor, path, contents);
    close(descriptor);
}

void disk_open(Disk *disk, const char *data_directory, Buffer contents[FILE_COUNT]) {
    int directory = open(data_directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (directory < 0) {
        err(EXIT_FAILURE, "cannot open --data-dir %s", data_directory);
    }
    for (int file = 0; file < FILE_COUNT; file++) {
        const char name[] = {(char)('0' + file), '\0'};
        disk->descriptors[file] = openat(directory, name, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
        if (disk->descriptors[file] < 0) {
            err(EXIT_FAILURE, "cannot open %s/%s", data_directory, name);
        }
        read_to_end(disk->descriptors[file], name, &contents[file]);
    }
    if (fsync(directory) != 0) {
        err(EXIT_FAILURE, "cannot sync %s", data_directory);
    }
    close(directory);
}

void disk_write(const Disk *disk, FileId file, uint64_t offset, Bytes data) {
    for (size_t written = 0; written < data.length;) {
        ssize_t length = pwrite(disk->descriptors[file], data.data + written, data.length - written,
                                (off_t)(offset + written));
        if (length < 0) {
            err(EXIT_FAILURE, "cannot write file %d", (int)file);
        }
        written += (size_t)length;
    }
}

void disk_truncate(const Disk *disk, FileId file, uint64_t length) {
    if (ftruncate(disk->descriptors[file], (off_t)length) != 0) {
        err(EXIT_FAILURE, "cannot truncate file %d", (int)file);
    }
}

void disk_sync(const Disk *disk, FileId file) {
    if (fdatasync(disk->descriptors[file]) != 0) {
        err(EXIT_FAILURE, "cannot sync file %d", (int)file);
    }
}
