/* Checks that hold on Linux. The argument selects one. It uses loopback and the working directory. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s, errno %d\n", __LINE__, #condition, errno), exit(1)
#define FAILS(call, code) CHECK((long)(call) == -1 && errno == code)
#define READ_WRITE (PROT_READ | PROT_WRITE)

static int ends[2], listener;
static struct sockaddr_in address;
static char sent[1 << 20], received[2 << 20];
static const struct timeval TIMEOUT = {0, 20000};

static int connect_client(void) {
    return connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);
}

static void open_listener(void) {
    address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    CHECK(bind(listener = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address) == 0);
    CHECK(listen(listener, 4) == 0 && getsockname(listener, (void *)&address, &(socklen_t){16}) == 0);
}

static void connect_ends(void) {
    open_listener();
    CHECK(connect_client() == 0 && (ends[1] = accept(listener, NULL, NULL)) >= 0);
}

static int wait_for_events(int descriptor, int events) {
    struct pollfd entry = {descriptor, events};
    return poll(&entry, 1, -1), entry.revents;
}

static void *send_buffer(void *argument) {
    for (long size = 0, result; size < sizeof sent; size += result > 0 ? result : 0) {
        result = write(ends[1], sent + size, sizeof sent - size);
        CHECK(result > 0 || errno == EAGAIN || errno == EINTR);
    }
    return close(ends[1]), NULL;
}

/* Returns once the sender is blocked in the middle of a write. `option` is a timeout of its socket, or 0. */
static pthread_t start_sender(int option) {
    pthread_t thread;
    for (int index = 0; index < sizeof sent; index++) sent[index] = index % 251;
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    CHECK(!option || setsockopt(ends[1], SOL_SOCKET, option, &TIMEOUT, sizeof TIMEOUT) == 0);
    pthread_create(&thread, NULL, send_buffer, NULL);
    return wait_for_events(ends[0], POLLIN), thread;
}

static void verify_stream(void) {
    long size = 0;
    usleep(100000);
    for (long result; (result = read(ends[0], received + size, sizeof received - size)) > 0;) size += result;
    CHECK(size == sizeof sent && !memcmp(sent, received, size));
}

static void handle_signal(int number) {}

static void check_write_with_receive_timeout(void) { start_sender(SO_RCVTIMEO), verify_stream(); }

static void check_interrupted_write(void) {
    for (int restarts = 0; restarts < 2; restarts++) {
        sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = restarts * SA_RESTART}, NULL);
        pthread_kill(start_sender(0), SIGUSR1), verify_stream();
    }
}

static void check_send_timeout(void) {
    start_sender(SO_SNDTIMEO), verify_stream();
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    CHECK(setsockopt(ends[1], SOL_SOCKET, SO_SNDTIMEO, &TIMEOUT, sizeof TIMEOUT) == 0);
    while (write(ends[1], sent, sizeof sent) > 0) continue;
    CHECK(errno == EAGAIN);
}

static void check_wait_all(void) {
    struct iovec vectors[] = {{received, 1000}, {received + 1000, sizeof sent - 1010}};
    start_sender(0);
    CHECK(recvmsg(ends[0], &(struct msghdr){.msg_iov = vectors, .msg_iovlen = 2}, MSG_WAITALL) == sizeof sent - 10);
    CHECK(!memcmp(sent, received, sizeof sent - 10) && recv(ends[0], received, 20, MSG_WAITALL) == 10);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], "ab", 2) == 2);
    CHECK(recv(ends[0], received, 9, MSG_WAITALL | MSG_DONTWAIT) == 2 && write(ends[1], "c", 1) == 1);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &TIMEOUT, sizeof TIMEOUT) == 0);
    CHECK(recv(ends[0], received, 9, MSG_WAITALL) == 1 && received[0] == 'c');
}

static void check_loopback_close(void) {
    connect_ends(), close(ends[0]);
    CHECK(wait_for_events(ends[1], POLLIN | POLLRDHUP) == (POLLIN | POLLRDHUP));
    CHECK(send(ends[1], "a", 1, MSG_NOSIGNAL) == 1 && wait_for_events(ends[1], 0) & POLLHUP);
    FAILS(send(ends[1], "a", 1, MSG_NOSIGNAL), EPIPE);
    connect_ends(), write(ends[0], "a", 1), wait_for_events(ends[1], POLLIN), close(ends[1]);
    FAILS(read(ends[0], received, 1), ECONNRESET);
    connect_client(), wait_for_events(listener, POLLIN), close(listener);
    FAILS(read(ends[0], received, 1), ECONNRESET);
}

static void *accept_connection(void *argument) {
    FAILS(accept(listener, NULL, NULL), EINVAL);
    return NULL;
}

static void check_listener_shutdown(void) {
    pthread_t thread;
    open_listener(), pthread_create(&thread, NULL, accept_connection, NULL), usleep(20000);
    CHECK(shutdown(listener, SHUT_RDWR) == 0 && pthread_join(thread, NULL) == 0);
    CHECK(listen(listener, 1) == 0 && getsockname(listener, (void *)&address, &(socklen_t){16}) == 0);
    CHECK(connect_client() == 0 && accept(listener, NULL, NULL) >= 0);
}

static void check_socket_options(void) {
    struct timeval timeout;
    int value = 1;
    open_listener();
    CHECK(setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &value, sizeof value) == 0);
    CHECK(setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){600}, sizeof timeout) == 0);
    CHECK(connect_client() == 0 && (ends[1] = accept(listener, NULL, NULL)) >= 0);
    CHECK(getsockopt(ends[1], IPPROTO_TCP, TCP_NODELAY, &value, &(socklen_t){4}) == 0 && value == 1);
    CHECK(getsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &timeout, &(socklen_t){16}) == 0 && timeout.tv_sec == 600);
}

static void check_listeners_on_one_port(void) {
    open_listener();
    struct sockaddr_in other = {AF_INET, address.sin_port, {inet_addr("127.0.0.2")}};
    int other_listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(other_listener, (void *)&other, sizeof other) == 0 && listen(other_listener, 1) == 0);
    CHECK(connect_client() == 0 && accept(listener, NULL, NULL) >= 0);
    address = other;
    CHECK(connect_client() == 0 && accept(other_listener, NULL, NULL) >= 0);
}

static void check_truncated_datagram(void) {
    struct msghdr header = {.msg_iov = &(struct iovec){received, 2}, .msg_iovlen = 1};
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    CHECK(bind(descriptor, (void *)&address, 16) == 0 && getsockname(descriptor, (void *)&address, &(socklen_t){16}) == 0);
    CHECK(sendto(descriptor, "abcde", 5, 0, (void *)&address, 16) == 5);
    CHECK(recv(descriptor, received, 1, MSG_PEEK | MSG_TRUNC) == 5);
    CHECK(recvmsg(descriptor, &header, 0) == 2 && header.msg_flags == MSG_TRUNC && !strcmp(received, "ab"));
}

static void check_remapping(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    CHECK(pwrite(file, "f", 1, 8192) == 1);
    for (int is_file = 0; is_file < 2; is_file++) {
        char *old = mmap(NULL, 8192, READ_WRITE, is_file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, file, 0);
        old[0] = 'a';
        FAILS(mremap(old, 4096, 12288, 0), ENOMEM);
        char *moved = mremap(old, 4096, 12288, MREMAP_MAYMOVE);
        CHECK(moved != MAP_FAILED && moved != old && moved[0] == 'a' && moved[8192] == is_file * 'f');
        moved[1] = 'b', moved[4096] = 'c';
        CHECK(mremap(moved, 12288, 4096, 0) == moved && mremap(moved, 4096, 8192, 0) == moved);
        CHECK(!strcmp(moved, "ab") && moved[4096] == is_file * 'c');
        moved[4097] = 'd';
    }
    CHECK(pread(file, received, 8192, 0) == 8192 && !strcmp(received, "ab") && !strcmp(received + 4096, "cd"));
}

static void check_private_mapping(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(file, 8192) == 0);
    volatile char *view = mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, file, 0);
    volatile char *copy = mmap(NULL, 8192, READ_WRITE, MAP_PRIVATE, file, 0);
    copy[0] = 'p';
    CHECK(pwrite(file, "xy", 2, 4095) == 2 && view[4095] == 'x' && view[4096] == 'y' && !view[0]);
    CHECK(copy[0] == 'p' && !copy[4095] && copy[4096] == 'y');
}

static void verify_snapshot(int flags) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    CHECK(write(file, "a", 1) == 1);
    volatile char *copy = mmap(NULL, 4096, READ_WRITE, MAP_PRIVATE | flags, file, 0);
    if (!flags) copy[0] = 'a';
    CHECK(pwrite(file, "b", 1, 0) == 1 && copy[0] == 'a');
}

static void check_populated_mapping(void) { verify_snapshot(MAP_POPULATE); }

static void store_equal_byte(void) { verify_snapshot(0); }

static void peek_with_timeout(void) {
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], "abc", 3) == 3);
    CHECK(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &TIMEOUT, sizeof TIMEOUT) == 0);
    CHECK(recv(ends[0], received, 9, MSG_WAITALL | MSG_PEEK) == 3);
}

static void write_to_closed_unix_peer(void) {
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[1], "a", 1) == 1 && close(ends[0]) == 0);
    FAILS(send(ends[1], "a", 1, MSG_NOSIGNAL), EPIPE);
}

static void access_standard_error(void) { CHECK(access("/dev/stderr", F_OK) == 0); }

static void get_dumpable(void) { CHECK(prctl(PR_GET_DUMPABLE) >= 0); }

static void get_counter_mode(void) { prctl(PR_GET_TSC, received); }

static void *change_settings(void *argument) {
    CHECK(prctl(PR_GET_TIMERSLACK) == 7 && prctl(PR_SET_TIMERSLACK, 9L) == 0 && prctl(PR_SET_DUMPABLE, 0L) == 0);
    return NULL;
}

static void check_process_settings(void) {
    pthread_t thread;
    int value = 1;
    CHECK(prctl(PR_GET_DUMPABLE) == 1 && prctl(PR_SET_TIMERSLACK, 7L) == 0);
    CHECK(pthread_create(&thread, NULL, change_settings, NULL) == 0 && pthread_join(thread, NULL) == 0);
    CHECK(prctl(PR_GET_DUMPABLE) == 0 && prctl(PR_GET_TIMERSLACK) == 7);
    FAILS(prctl(PR_SET_DUMPABLE, 2L), EINVAL);
    CHECK(prctl(PR_GET_PDEATHSIG, &value) == 0 && !value && prctl(PR_SET_PDEATHSIG, 9L) == 0);
    CHECK(prctl(PR_GET_PDEATHSIG, &value) == 0 && value == 9 && prctl(PR_SET_CHILD_SUBREAPER, 5L) == 0);
    CHECK(prctl(PR_GET_CHILD_SUBREAPER, &value) == 0 && value == 1);
    CHECK(prctl(PR_GET_KEEPCAPS) == 0 && prctl(PR_SET_KEEPCAPS, 1L) == 0 && prctl(PR_GET_SECUREBITS) & 0x10);
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) == 0 && prctl(PR_GET_NO_NEW_PRIVS, 0L, 0L, 0L, 0L) == 1);
    CHECK(prctl(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L) == 0 && prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L) == 1);
    CHECK(prctl(PR_CAPBSET_READ, 0L) >= 0 && prctl(PR_CAP_AMBIENT, 1L, 0L, 0L, 0L) >= 0 && prctl(PR_GET_SECCOMP) >= 0);
    FAILS(prctl(PR_CAPBSET_READ, 99L), EINVAL);
    FAILS(prctl(9999), EINVAL);
}

static void check_descriptor_paths(void) {
    struct stat status;
    CHECK(stat("/dev/stdout", &status) == 0 && S_ISFIFO(status.st_mode) && access("/dev/fd/1", W_OK) == 0);
    CHECK(lstat("/dev/stdout", &status) == 0 && S_ISLNK(status.st_mode));
    CHECK(readlink("/proc/self/fd/1", received, 99) > 6 && !memcmp(received, "pipe:[", 6));
    CHECK(readlink("/dev/stderr", received, 99) == 15 && !memcmp(received, "/proc/self/fd/2", 15));
    CHECK(symlink("/dev/stdout", "log") == 0 && dup2(open("log", O_WRONLY | O_CREAT | O_APPEND, 0600), 1) == 1);
    CHECK(dup2(creat("file", 0600), 77) == 77 && write(77, "ab", 2) == 2);
    CHECK(stat("/proc/self/fd/77", &status) == 0 && status.st_size == 2);
    long size = readlink("/proc/self/fd/77", received, 4096);
    CHECK(size >= 5 && !memcmp(received + size - 5, "/file", 5));
    CHECK(dup2(open(".", O_RDONLY), 79) == 79 && stat("/proc/self/fd/79/file", &status) == 0 && status.st_size == 2);
    CHECK(mkdir("/dev/fd/79/new", 0700) == 0 && access("new", F_OK) == 0 && access("/dev/fd/79/new/..", F_OK) == 0);
    FAILS(stat("/proc/self/fd/77/file", &status), ENOTDIR);
    FAILS(stat("/proc/self/fd/78", &status), ENOENT);
    FAILS(open("/dev/fd/78", O_WRONLY | O_CREAT, 0600), ENOENT);
    FAILS(mkdir("/dev/stdout", 0700), EEXIST);
    FAILS(open("/dev/stdout", O_RDONLY | O_DIRECTORY), ENOTDIR);
}

/* Each page gets its own byte with another kind of store, except the last. */
static void check_copied_pages(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600), stream = (connect_ends(), ends[0]);
    CHECK(write(file, memset(sent, 'a', 20480), 20480) == 20480 && write(ends[1], "a", 1) == 1);
    char *view = mmap(NULL, 20480, PROT_READ, MAP_PRIVATE, file, 0);
    CHECK(mprotect(view, 20480, READ_WRITE) == 0 && pread(file, view + 4096, 1, 0) == 1 && read(stream, view + 8192, 1) == 1);
    *(volatile char *)view = 'a';
    for (int size = 16384, value = 'b'; value < 'e'; value++) {
        CHECK(pwrite(file, memset(sent, value, 32768), 32768, 0) == 32768);
        CHECK(view[1] == 'a' && view[4097] == 'a' && view[8193] == 'a' && view[size - 1] == value);
        CHECK((view = mremap(view, size, size + 4096, MREMAP_MAYMOVE)) != MAP_FAILED);
        size += 4096;
        CHECK(view[size - 1] == value);
    }
    CHECK(madvise(view, 4096, MADV_DONTNEED) == 0 && view[1] == 'd' && pwrite(file, "e", 1, 1) == 1 && view[1] == 'e');
    CHECK(mmap(view, 8192, READ_WRITE, MAP_PRIVATE | MAP_FIXED, open("short", O_RDWR | O_CREAT, 0600), 0) == view);
    CHECK(truncate("short", 8192) == 0 && !view[1] && !view[4097] && view[8193] == 'a' && view[12288] == 'd');
}

static int create_file(int size) {
    int file = open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(write(file, memset(sent, 'a', size), size) == size);
    return file;
}

static void check_pages_that_are_not_copies(void) {
    int file = create_file(8192);
    volatile char *copy = mmap(NULL, 12288, READ_WRITE, MAP_PRIVATE | MAP_POPULATE, file, 0);
    volatile char *lazy = mmap(NULL, 4096, READ_WRITE, MAP_PRIVATE | MAP_POPULATE | MAP_NONBLOCK, file, 0);
    CHECK(pwrite(file, "b", 1, 8192) == 1 && copy[8192] == 'b' && pwrite(file, "c", 1, 0) == 1 && lazy[0] == 'c');
    CHECK(ftruncate(file, 1) == 0 && pwrite(file, "d", 1, 4096) == 1 && copy[4096] == 'd' && copy[1] == 'a');
    volatile char *shared = mmap(NULL, 4096, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    shared[0] = 7;
    CHECK(madvise((void *)shared, 4096, MADV_DONTNEED) == 0 && shared[0] == 7);
}

static void check_overlapping_mappings(void) {
    for (int round = 0; round < 2; round++) {
        int file = create_file(16384);
        volatile char *first = mmap(NULL, 8192, READ_WRITE, MAP_SHARED, file, 0);
        first[4096] = 'e';
        volatile char *reader = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 4096);
        volatile char *second = mmap(NULL, 8192, READ_WRITE, MAP_SHARED, file, 4096);
        first[4098] = 'b', second[1] = second[3] = 'c';
        CHECK(reader[0] == 'e' && reader[2] == 'b' && reader[3] == 'c' && first[4097] == 'c' && reader[4] == 'a');
        CHECK(pread(file, received, 5, 4096) == 5 && !memcmp(received, "ecbca", 5));
        CHECK(pwrite(file, "d", 1, 4100) == 1 && reader[4] == 'd' && munmap((void *)reader, 4096) == 0);
        CHECK((first = mremap((void *)first, 8192, 16384, MREMAP_MAYMOVE)) != MAP_FAILED);
        first[8192] = 'f', second[5] = 'g';
        CHECK(second[4096] == 'f' && first[4101] == 'g' && first[12288] == 'a' && munmap((void *)second, 8192) == 0);
        CHECK((first = mremap((void *)first, 16384, 32768, MREMAP_MAYMOVE)) != MAP_FAILED && first[8192] == 'f');
        first[0] = 'h';
        CHECK(munmap((void *)first, 32768) == 0 && pread(file, received, 1, 0) == 1 && received[0] == 'h');
    }
}

static void check_reads_that_never_wait(void) {
    struct iovec target = {received, 9};
    CHECK(pipe(ends) == 0 && read(ends[0], received, 0) == 0);
    connect_ends();
    CHECK(read(ends[0], received, 0) == 0);
    FAILS(syscall(SYS_preadv2, ends[0], &target, 1, -1L, 0L, 8 /* RWF_NOWAIT */), EAGAIN);
    CHECK(write(ends[1], "ab", 2) == 2 && wait_for_events(ends[0], POLLIN));
    CHECK(syscall(SYS_preadv2, ends[0], &target, 1, -1L, 0L, 8) == 2);
    CHECK(create_file(9) >= 0 && lseek(open("mapped", O_RDONLY | O_TRUNC), 0, SEEK_END) == 0);
}

static void reopen_pipe_for_writing(void) {
    CHECK(pipe(ends) == 0 && sprintf(sent, "/proc/self/fd/%d", ends[1]) > 0);
    open(sent, O_WRONLY | O_NONBLOCK);
}

static void remove_mapped_range(void) {
    madvise(mmap(NULL, 4096, READ_WRITE, MAP_SHARED, create_file(4096), 0), 4096, MADV_REMOVE);
}

static void check_removal_from_private_memory(void) {
    char *page = mmap(NULL, 4096, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *page = 1;
    FAILS(madvise(page, 4096, MADV_REMOVE), EINVAL);
    CHECK(*page == 1);
}

static volatile sig_atomic_t alarm_count;

static void count_alarm(int number) { alarm_count++; }

static void check_interval_timer(void) {
    struct itimerval stopped = {0}, repeating = {TIMEOUT, TIMEOUT}, old;
    CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_alarm}, NULL) == 0);
    CHECK(setitimer(ITIMER_PROF, &stopped, NULL) == 0 && setitimer(ITIMER_REAL, &stopped, &old) == 0);
    CHECK(!memcmp(&old, &stopped, sizeof old));
    FAILS(setitimer(3, &stopped, NULL), EINVAL);
    FAILS(setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1000000}}, NULL), EINVAL);
    CHECK(syscall(SYS_alarm, 1000) == 0 && getitimer(ITIMER_REAL, &old) == 0 && old.it_value.tv_sec > 900);
    CHECK(syscall(SYS_alarm, 0) > 900 && syscall(SYS_alarm, 0) == 0 && setitimer(ITIMER_REAL, &repeating, NULL) == 0);
    while (alarm_count < 3) FAILS(pause(), EINTR);
    CHECK(setitimer(ITIMER_REAL, &stopped, &old) == 0 && old.it_interval.tv_usec == TIMEOUT.tv_usec);
    alarm_count = 0;
    CHECK(usleep(50000) == 0 && alarm_count == 0);
}

static void start_profiling_timer(void) { setitimer(ITIMER_PROF, &(struct itimerval){TIMEOUT, TIMEOUT}, NULL); }

static void exit_with_mapping(void) { mmap(NULL, 4096, PROT_READ, MAP_SHARED, create_file(4096), 0), exit(0); }

static void write_mapped_file(void) { CHECK(write(open("mapped", O_WRONLY), "b", 1) == 1); }

static void grow_image_mapping(void) {
    mremap(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open("/client", O_RDONLY), 0), 4096, 8192, MREMAP_MAYMOVE);
}

static void reopen_pipe(void) {
    CHECK(pipe(ends) == 0 && sprintf(sent, "/proc/self/fd/%d", ends[0]) > 0);
    open(sent, O_RDONLY | O_NONBLOCK);
}

static void check_vector_flags(void) {
    int file = open("log", O_RDWR | O_CREAT, 0600);
    struct iovec source = {"ab", 2}, target = {received, 9};
    CHECK(syscall(SYS_pwritev2, file, &source, 1, -1L, 0L, 2 /* RWF_DSYNC */) == 2);
    CHECK(syscall(SYS_pwritev2, file, &source, 1, 0L, 0L, 16 /* RWF_APPEND */) == 2);
    CHECK(syscall(SYS_preadv2, file, &target, 1, 1L, 0L, 0) == 3 && !strcmp(received, "bab"));
    CHECK(syscall(SYS_preadv2, file, &target, 1, -1L, 0L, 0) == 2 && lseek(file, 0, SEEK_CUR) == 4);
    CHECK(pipe(ends) == 0 && syscall(SYS_preadv2, ends[0], &target, 1, -1L, 0L, 8 /* RWF_NOWAIT */) == -1);
    CHECK(errno == EAGAIN || errno == EOPNOTSUPP);
}

static void check_standard_stream_paths(void) {
    CHECK(dup2(open("/dev/stdout", O_WRONLY | O_CREAT | O_APPEND, 0600), 1) == 1);
    CHECK(dup2(open("/proc/self/fd/1", O_WRONLY), 1) == 1);
}

static void check_thread_name(void) {
    CHECK(pthread_setname_np(pthread_self(), "main") == 0);
    CHECK(prctl(PR_GET_NAME, received) == 0 && !strcmp(received, "main"));
}

static int read_first_byte(const char *path) { return read(open(path, O_RDONLY), received, 1) == 1 ? received[0] : -1; }

/* A second start checks what the first one synced. */
static void check_temporary_file(void) {
    if (access("started", F_OK)) {
        int file = open(".", O_TMPFILE | O_RDWR, 0600);
        CHECK(write(open(".", O_TMPFILE | O_RDWR, 0600), "u", 1) == 1 && write(file, "t", 1) == 1 && fsync(file) == 0);
        sprintf(sent, "/proc/self/fd/%d", file);
        CHECK(linkat(AT_FDCWD, sent, AT_FDCWD, "linked", AT_SYMLINK_FOLLOW) == 0 && fsync(creat("started", 0600)) == 0);
    }
    CHECK(read_first_byte("linked") == 't');
}

static void check_exchange(void) {
    if (access("started", F_OK)) {
        for (const char *name = "a\0b\0"; *name; name += 2)
            CHECK(write(open(name, O_CREAT | O_WRONLY | O_SYNC, 0600), name, 1) == 1);
        FAILS(syscall(SYS_renameat2, AT_FDCWD, "a", AT_FDCWD, "absent", 2 /* RENAME_EXCHANGE */), ENOENT);
        CHECK(syscall(SYS_renameat2, AT_FDCWD, "a", AT_FDCWD, "b", 2) == 0 && fsync(creat("started", 0600)) == 0);
    }
    CHECK(read_first_byte("a") == 'b' && read_first_byte("b") == 'a');
}

static void check_sparse_file(void) {
    int file = open("segment", O_RDWR | O_CREAT, 0600);
    long end = 256 << 20;
    CHECK(lseek(file, 0, SEEK_END) || (pwrite(file, "ab", 2, end - 2) == 2 && pwrite(file, "cd", 2, 65535) == 2));
    CHECK(fsync(file) == 0 && pread(file, received, 9, end - 3) == 3 && !memcmp(received, "\0ab", 3));
    CHECK(pread(file, received, 4, 65534) == 4 && !memcmp(received, "\0cd\0", 4));
}

static void log_beside_large_mapping(void) {
    int file = open("database", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(file, 64 << 20) == 0 && mmap(NULL, 64 << 20, READ_WRITE, MAP_SHARED, file, 0) != MAP_FAILED);
    for (int index = 0; index < 200; index++) dprintf(2, "line %d\n", index);
}

int main(int argument_count, char **arguments) {
#define RUN(function) if (!strcmp(arguments[1], #function)) function(), dprintf(1, "done\n")
    RUN(check_write_with_receive_timeout); RUN(check_interrupted_write); RUN(check_send_timeout);
    RUN(check_wait_all); RUN(check_loopback_close); RUN(check_listener_shutdown); RUN(check_socket_options);
    RUN(check_truncated_datagram); RUN(check_remapping); RUN(check_private_mapping); RUN(check_vector_flags);
    RUN(check_listeners_on_one_port); RUN(check_standard_stream_paths); RUN(check_sparse_file);
    RUN(check_populated_mapping); RUN(store_equal_byte); RUN(grow_image_mapping); RUN(reopen_pipe);
    RUN(peek_with_timeout); RUN(write_to_closed_unix_peer); RUN(access_standard_error); RUN(get_dumpable);
    RUN(check_thread_name); RUN(check_temporary_file); RUN(check_exchange); RUN(log_beside_large_mapping);
    RUN(get_counter_mode); RUN(check_process_settings); RUN(check_descriptor_paths); RUN(check_copied_pages);
    RUN(check_pages_that_are_not_copies); RUN(check_overlapping_mappings); RUN(check_reads_that_never_wait);
    RUN(reopen_pipe_for_writing); RUN(remove_mapped_range); RUN(exit_with_mapping); RUN(write_mapped_file);
    RUN(check_removal_from_private_memory); RUN(check_interval_timer); RUN(start_profiling_timer);
    while (access("/client", F_OK) == 0) pause();
}
