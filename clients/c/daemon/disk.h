/* The node's four files. Any I/O error ends the process, because continuing after a failed write
 * or sync could make the node sign two conflicting votes. */
#ifndef NEROVA_DISK_H
#define NEROVA_DISK_H

#include "host.h"

typedef struct {
    int descriptors[FILE_COUNT];
} Disk;

void read_whole_file(const char *path, Buffer *contents);

/* Opens or creates the files in `data_directory`, and reads each into `contents`. */
void disk_open(Disk *disk, const char *data_directory, Buffer contents[FILE_COUNT]);
void disk_write(const Disk *disk, FileId file, uint64_t offset, Bytes data);
void disk_truncate(const Disk *disk, FileId file, uint64_t length);
void disk_sync(const Disk *disk, FileId file);

#endif
