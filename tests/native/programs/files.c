/* A test client for the file system. Its arguments are a sequence of commands, each with its operands. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s, errno %d\n", __LINE__, #condition, errno), exit(1)
#define FAILS(call, code) CHECK((long)(call) == -1 && (errno == code))

static int create_file(const char *path, const char *content) {
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0666);
    CHECK(write(file, content, strlen(content)) == (long)strlen(content));
    return file;
}

static struct stat get_status(const char *path) {
    struct stat status;
    CHECK(lstat(path, &status) == 0);
    return status;
}

static const char *read_start(int file) {
    static char content[32];
    memset(content, 0, sizeof content);
    CHECK(pread(file, content, sizeof content - 1, 0) >= 0);
    return content;
}

/* Prints "PATH/" for a directory, and "PATH SIZE CONTENT" for a file. */
static void print_tree(const char *prefix) {
    DIR *directory = opendir(*prefix ? prefix : ".");
    for (struct dirent *entry; (entry = readdir(directory));) {
        char path[256];
        if (entry->d_name[0] == '.') continue;
        sprintf(path, "%s%s%s", prefix, entry->d_name, entry->d_type == DT_DIR ? "/" : "");
        if (entry->d_type == DT_DIR) puts(path), print_tree(path);
        else printf("%s %ld %s\n", path, get_status(path).st_size, read_start(open(path, O_RDONLY)));
    }
}

static void check_paths(void) {
    char buffer[300] = {0};
    umask(027);
    CHECK(mkdir("a", 0777) == 0 && mkdir("a/b", 0700) == 0 && get_status("a").st_mode == (S_IFDIR | 0750));
    int file = create_file("a/b/\xff x", "one"), directory = open("a/b", O_RDONLY);
    FAILS(mkdir("a", 0777), EEXIST);
    FAILS(open("missing/x", O_CREAT | O_RDWR, 0600), ENOENT);
    FAILS(open("a/b/\xff x/y", O_RDONLY), ENOTDIR);
    FAILS(open("a/b/\xfe x", O_RDONLY), ENOENT);
    FAILS(open(memset(buffer, 'n', 256), O_CREAT | O_RDWR, 0600), ENAMETOOLONG);
    FAILS(rmdir("a"), ENOTEMPTY);
    FAILS(unlink("a"), EISDIR);
    FAILS(rename("a", "a/b/c"), EINVAL);
    FAILS(rename("a/b/\xff x", "a"), ENOTEMPTY || errno == EISDIR);
    CHECK(rename("a", "c") == 0 && linkat(directory, "\xff x", AT_FDCWD, "c/../link", 0) == 0);
    CHECK(get_status("link").st_nlink == 2 && get_status("link").st_ino == get_status("c/b/\xff x").st_ino);
    FAILS(rename("c", "link"), ENOTDIR);
    CHECK(symlink("c/b", "symlink") == 0 && readlink("symlink", buffer, 99) == 3 && access("symlink/../b", F_OK) == 0);
    CHECK(symlink("loop", "loop") == 0 && S_ISLNK(get_status("loop").st_mode));
    FAILS(open("loop", O_RDONLY), ELOOP);
    CHECK(fchmodat(AT_FDCWD, "link", 0604, 0) == 0 && get_status("link").st_mode == (S_IFREG | 0604));
    create_file("other", "two");
    CHECK(rename("other", "link") == 0 && unlink("symlink/\xff x") == 0 && rmdir("c/b") == 0);
    CHECK(write(file, "!", 1) == 1 && !strcmp(read_start(file), "one!"));
    FAILS(openat(directory, "x", O_CREAT | O_RDWR, 0600), ENOENT);
    CHECK(chdir("c") == 0 && !strcmp(strrchr(getcwd(buffer, sizeof buffer), '/'), "/c"));
    for (int index = 0; index < 300; index++) sprintf(buffer, "%0100d", index), close(create_file(buffer, ""));
    DIR *stream = opendir(".");
    for (struct dirent *entry; (entry = readdir(stream));) unlink(entry->d_name);
    CHECK(chdir("..") == 0 && rmdir("c") == 0);
}

static void check_contents(void) {
    int source = create_file("source", "abcdef"), target = create_file("target", ""), ends[2];
    char buffer[8] = {0};
    off_t offset = 2;
    CHECK(copy_file_range(source, &offset, target, NULL, 99, 0) == 4 && offset == 6);
    CHECK(lseek(source, 4, SEEK_SET) == 4 && sendfile(target, source, NULL, 1) == 1);
    CHECK(!strcmp(read_start(target), "cdefe") && socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    CHECK(sendfile(ends[0], source, NULL, 9) == 1 && read(ends[1], buffer, 8) == 1 && buffer[0] == 'f');
    CHECK(fallocate(target, FALLOC_FL_KEEP_SIZE, 0, 9999) == 0 && get_status("target").st_size == 5);
    CHECK(fallocate(target, 0, 0, 9999) == 0 && lseek(target, 0, SEEK_END) == 9999);
    CHECK(pread(target, buffer, 8, 9995) == 4 && !buffer[0] && sync_file_range(target, 0, 0, 2) == 0);
    CHECK(fallocate(target, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 3, 1) == 0);
    CHECK(!strcmp(read_start(target), "cde") && truncate("target", 2) == 0 && ftruncate(target, 4) == 0);
    CHECK(!strcmp(read_start(target), "cd") && get_status("target").st_size == 4);
}

static void *close_later(void *file) { return usleep(1000), close((long)file), NULL; }

static void check_locks(void) {
    int first = create_file("lock", ""), second = open("lock", O_RDWR);
    struct flock lock = {F_WRLCK, SEEK_SET, 0, 10}, hole = {F_UNLCK, SEEK_SET, 4, 2}, query = lock;
    pthread_t thread;
    CHECK(flock(first, LOCK_EX) == 0 && fcntl(first, F_SETLK, &lock) == 0 && fcntl(second, F_SETLK, &lock) == 0);
    FAILS(flock(second, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    CHECK(fcntl(second, F_GETLK, &query) == 0 && query.l_type == F_UNLCK);
    FAILS(fcntl(second, F_OFD_SETLK, &lock), EAGAIN);
    close(open("lock", O_RDONLY));
    CHECK(fcntl(first, F_OFD_SETLK, &lock) == 0 && fcntl(first, F_OFD_SETLK, &hole) == 0);
    query = (struct flock){F_RDLCK, SEEK_SET, 4, 0};
    CHECK(fcntl(second, F_OFD_GETLK, &query) == 0 && query.l_type == F_WRLCK);
    CHECK(query.l_start == 6 && query.l_len == 4 && query.l_pid == -1);
    pthread_create(&thread, NULL, close_later, (void *)(long)first);
    CHECK(fcntl(second, F_OFD_SETLKW, &lock) == 0 && flock(second, LOCK_EX) == 0);
    FAILS(fcntl(first, F_GETFL), EBADF);
}

static void check_mappings(void) {
    int file = create_file("mapped", "abc"), read_only = open("mapped", O_RDONLY);
    char *view = mmap(NULL, 1L << 33, PROT_READ, MAP_SHARED, read_only, 0), byte;
    char *shared = mmap(NULL, 3 << 12, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    char *private = mmap(NULL, 1 << 12, PROT_READ | PROT_WRITE, MAP_PRIVATE, read_only, 0);
    FAILS(mmap(NULL, 1, PROT_WRITE, MAP_SHARED, read_only, 0), EACCES);
    FAILS(mprotect(view, 1, PROT_WRITE), EACCES);
    private[0] = 'p', shared[1] = 'S';
    CHECK(pwrite(file, "W", 1, 2) == 1 && !strcmp(view, "aSW") && !strcmp(shared, "aSW"));
    CHECK(!strcmp(read_start(file), "aSW") && ftruncate(file, 3 << 12) == 0);
    shared[4096] = 'x', shared[8192] = 'y';
    CHECK(munmap(shared + 4096, 4096) == 0 && madvise(shared, 4096, MADV_DONTNEED) == 0 && shared[0] == 'a');
    shared[8193] = 'z';
    CHECK(msync(shared + 8192, 2, MS_SYNC) == 0 && !strcmp(view + 8192, "yz"));
    CHECK(pread(file, &byte, 1, 4096) == 1 && byte == 'x' && ftruncate(file, 1) == 0 && !strcmp(view, "a"));
}

static void store_through_mapping(const char *path, const char *content) {
    int file = open(path, O_RDWR);
    memcpy(mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, file, 0), content, strlen(content));
}

int main(int argument_count, char **words) {
#define RUN(name, operand_count, statement) \
    if (!strcmp(words[0], #name)) { statement; words += 1 + operand_count; continue; }
    int is_simulated = access("/client", F_OK) == 0;
    CHECK(!is_simulated || chdir("/data") == 0);
    for (words++; *words;) {
        RUN(write, 2, create_file(words[1], words[2]))
        RUN(touch, 1, create_file(words[1], ""))
        RUN(store, 2, store_through_mapping(words[1], words[2]))
        RUN(allocate, 2, CHECK(fallocate(open(words[1], O_RDWR), 0, 0, atol(words[2])) == 0))
        RUN(sync, 1, CHECK(fsync(open(words[1], O_RDONLY)) == 0))
        RUN(mkdir, 1, CHECK(mkdir(words[1], 0777) == 0))
        RUN(rename, 2, CHECK(rename(words[1], words[2]) == 0))
        RUN(link, 2, CHECK(link(words[1], words[2]) == 0))
        RUN(symlink, 2, CHECK(symlink(words[1], words[2]) == 0))
        RUN(remove, 1, CHECK(remove(words[1]) == 0))
        RUN(chmod, 2, CHECK(chmod(words[1], strtol(words[2], NULL, 8)) == 0))
        RUN(print_mode, 1, printf("%o\n", get_status(words[1]).st_mode))
        RUN(print_tree, 0, print_tree(""))
        RUN(report, 0, (puts("state done"), fflush(stdout)))
        RUN(check_paths, 0, check_paths())
        RUN(check_contents, 0, check_contents())
        RUN(check_locks, 0, check_locks())
        RUN(check_mappings, 0, check_mappings())
        CHECK(!"a known command");
    }
    fflush(stdout);
    while (is_simulated) pause();
}
