/* A test client for clocks, memory and small calls. Its first argument selects a function. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s, errno %d\n", __LINE__, #condition, errno), exit(1)

static char **arguments;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static long read_clock_ms(clockid_t clock) {
    struct timespec now;
    CHECK(clock_gettime(clock, &now) == 0);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static char *map_pages(long size, int protection) {
    return mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

/* Waits 100 s, and prints the elapsed seconds of the monotonic clock. */
static void wait_for_deadline(void) {
    struct itimerspec timer = {0};
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    long start_ms = read_clock_ms(CLOCK_MONOTONIC), count;
    int descriptor = timerfd_create(CLOCK_REALTIME, 0);
    clock_gettime(CLOCK_REALTIME, &timer.it_value);
    timer.it_value.tv_sec += 100;
    if (!strcmp(arguments[0], "condition")) {
        pthread_mutex_lock(&mutex);
        CHECK(pthread_cond_timedwait(&condition, &mutex, &timer.it_value) == ETIMEDOUT);
    } else if (!strcmp(arguments[0], "sleep")) {
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &timer.it_value, NULL);
    } else if (!strcmp(arguments[0], "timerfd")) {
        CHECK(timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &timer, NULL) == 0 && read(descriptor, &count, 8) == 8);
    } else {
        clock_nanosleep(CLOCK_REALTIME, 0, &(struct timespec){100}, NULL);
    }
    printf("%ld\n", (read_clock_ms(CLOCK_MONOTONIC) - start_ms + 500) / 1000);
}

static void check_clocks(void) {
    struct timeval timeout = {0, 200000};
    clockid_t thread_clock;
    long start_ms = read_clock_ms(CLOCK_PROCESS_CPUTIME_ID);
    CHECK(syscall(SYS_select, 0, NULL, NULL, NULL, &timeout) == 0 && timeout.tv_usec == 0);
    CHECK(read_clock_ms(CLOCK_PROCESS_CPUTIME_ID) - start_ms < 100);
    CHECK(pthread_getcpuclockid(pthread_self(), &thread_clock) == 0 && read_clock_ms(thread_clock) - start_ms < 100);
    while (read_clock_ms(CLOCK_THREAD_CPUTIME_ID) < start_ms + 2) {}
    CHECK(labs(read_clock_ms(CLOCK_TAI) - read_clock_ms(CLOCK_REALTIME)) < 100000);
}

static void *lock_and_exit(void *argument) { return pthread_mutex_lock(&mutex), usleep(2000), NULL; }

static void find_main_stack(void) {
    pthread_attr_t attributes;
    CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
}

static void check_robust_mutex(void) {
    pthread_mutexattr_t mutex_attributes;
    pthread_t thread;
    pthread_mutexattr_init(&mutex_attributes);
    CHECK(pthread_mutexattr_setrobust(&mutex_attributes, PTHREAD_MUTEX_ROBUST) == 0);
    pthread_mutex_init(&mutex, &mutex_attributes);
    pthread_create(&thread, NULL, lock_and_exit, NULL);
    int result;
    while ((result = pthread_mutex_lock(&mutex)) == 0) pthread_mutex_unlock(&mutex), usleep(1000);
    CHECK(result == EOWNERDEAD);
}

static void check_descriptor_flags(void) {
    int file = open("/dev/null", O_RDONLY | O_CLOEXEC), copy = dup(file), ends[2];
    CHECK(fcntl(file, F_GETFD) == FD_CLOEXEC && fcntl(copy, F_GETFD) == 0 && !(fcntl(file, F_GETFL) & O_CLOEXEC));
    CHECK(fcntl(copy, F_SETFD, FD_CLOEXEC) == 0 && fcntl(copy, F_GETFD) == FD_CLOEXEC);
    CHECK(dup2(file, copy) == copy && fcntl(copy, F_GETFD) == 0 && pipe2(ends, O_CLOEXEC) == 0);
    int flagged[] = {dup3(file, 99, O_CLOEXEC), fcntl(file, F_DUPFD_CLOEXEC, 0), ends[0], ends[1],
                     epoll_create1(EPOLL_CLOEXEC), timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
    for (int index = 0; index < 6; index++) CHECK(fcntl(flagged[index], F_GETFD) == FD_CLOEXEC);
}

static void check_protection(void) {
    int zeros = open("/dev/zero", O_RDONLY), ends[2];
    char *pages = map_pages(3 << 12, PROT_READ | PROT_WRITE);
    CHECK(pipe(ends) == 0 && mprotect(pages + 4096, 4096, PROT_READ) == 0 && mprotect(pages + 8192, 1, PROT_NONE) == 0);
    CHECK(read(zeros, pages + 4088, 8) == 8 && write(ends[1], pages + 4092, 8) == 8);
    CHECK(read(zeros, pages + 4096, 8) == -1 && errno == EFAULT);
    CHECK(write(ends[1], pages + 8192, 8) == -1 && errno == EFAULT);
    CHECK(mprotect(pages, 3 << 12, PROT_READ | PROT_WRITE) == 0 && read(zeros, pages, 3 << 12) == 3 << 12);
}

/* Write-protects 2.5 GiB. With the argument "release", it discards the content each time. */
static void protect_memory(void) {
    for (int round = 0; round < 10; round++) {
        char *pages = map_pages(1 << 28, PROT_READ | PROT_WRITE);
        mprotect(pages, 1 << 28, PROT_READ);
        if (arguments[0]) madvise(pages, 1 << 28, MADV_DONTNEED);
    }
}

static void print_generated_cpuid(void) {
    /* push rbx; mov eax, 1; cpuid; mov eax, ecx; pop rbx; ret */
    static const char code[] = "\x53\xb8\x01\0\0\0\x0f\xa2\x89\xc8\x5b\xc3";
    char *page = map_pages(4096, PROT_READ | PROT_WRITE | PROT_EXEC);
    printf("%x\n", ((int (*)(void))memcpy(page, code, sizeof code))());
}

/* 3DNow!, which no processor with AES and FSGSBASE has. */
static void use_missing_instruction(void) { __asm__ volatile(".byte 0x0f, 0x0e"); }

int main(int argument_count, char **all_arguments) {
#define RUN(function) if (!strcmp(all_arguments[1], #function)) function(), puts("done")
    arguments = all_arguments + 2;
    RUN(wait_for_deadline); RUN(check_clocks); RUN(find_main_stack); RUN(check_robust_mutex);
    RUN(check_descriptor_flags);
    RUN(check_protection); RUN(protect_memory); RUN(print_generated_cpuid); RUN(use_missing_instruction);
    fflush(stdout);
    while (access("/client", F_OK) == 0) pause();
}
