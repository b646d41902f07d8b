/* A test client. Its first argument selects a function, which reports through standard output. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <cpuid.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s, errno %d\n", __LINE__, #condition, errno), exit(1)

static char **arguments;

static long long read_clock_ms(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

static pthread_t start_thread(void *(*function)(void *), long argument) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, function, (void *)argument) == 0);
    return thread;
}

static struct sockaddr_in make_address(int port) {
    return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

static int open_socket(int type, int port, int is_bound) {
    struct sockaddr_in address = make_address(port);
    int descriptor = socket(AF_INET, type, 0);
    int result = is_bound ? bind(descriptor, (void *)&address, sizeof address)
                          : connect(descriptor, (void *)&address, sizeof address);
    return result == 0 ? descriptor : -1;
}

static void print_environment(void) {
    uint64_t random, device_random;
    unsigned low, high, eax, ebx, ecx, edx;
    CHECK(getrandom(&random, 8, 0) == 8 && read(open("/dev/urandom", O_RDONLY), &device_random, 8) == 8);
    __asm__ volatile("rdtsc" : "=a"(low), "=d"(high));
    __cpuid(1, eax, ebx, ecx, edx);
    printf("random %lx\ndevice %lx\nauxiliary %lx\n", random, device_random, *(long *)getauxval(AT_RANDOM));
    printf("addresses %p %p\npid %d\ncpus %ld\n", &low, malloc(1 << 20), getpid(), sysconf(_SC_NPROCESSORS_ONLN));
    printf("tsc_ms %u\ncpuid %x %x\n", low / 1000000, eax, ecx);
    printf("wall_ms %lld\ntime %ld\n", read_clock_ms(CLOCK_REALTIME), syscall(SYS_time, 0));
}

static char order[64];
static int order_length;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static _Thread_local char own_letter;

static void *append_letters(void *letter) {
    own_letter = (char)(long)letter;
    for (int index = 0; index < 10; index++) {
        pthread_mutex_lock(&mutex);
        int length = order_length;
        syscall(SYS_getppid);
        order[length] = own_letter;
        order_length = length + 1;
        pthread_mutex_unlock(&mutex);
        syscall(SYS_getppid);
    }
    return NULL;
}

static void print_thread_order(void) {
    pthread_t threads[3];
    for (int index = 0; index < 3; index++) threads[index] = start_thread(append_letters, 'a' + index);
    for (int index = 0; index < 3; index++) pthread_join(threads[index], NULL);
    puts(order);
}

static volatile int flag;

static void *set_flag_later(void *unused) {
    usleep(2000);
    flag = 1;
    return unused;
}

static void spin_on_flag(void) {
    start_thread(set_flag_later, 0);
    while (!flag) {
        if (arguments[0][0] == 'p') __builtin_ia32_pause();
        if (arguments[0][0] == 'y') sched_yield();
        if (arguments[0][0] == 'c') read_clock_ms(CLOCK_MONOTONIC);
        if (arguments[0][0] == 'g') syscall(SYS_getppid);
    }
    puts("done");
}

static void wait_for_timers(void) {
    struct epoll_event event = {EPOLLIN, {.u64 = 7}};
    int timer = timerfd_create(CLOCK_MONOTONIC, 0), epoll = epoll_create1(0);
    long long start = read_clock_ms(CLOCK_MONOTONIC);
#define PRINT_ELAPSED(name) printf(name " %lld\n", read_clock_ms(CLOCK_MONOTONIC) - start)
    usleep(100000), PRINT_ELAPSED("sleep");
    CHECK(poll(NULL, 0, 100) == 0);
    PRINT_ELAPSED("poll");
    CHECK(select(0, NULL, NULL, NULL, &(struct timeval){0, 100000}) == 0);
    PRINT_ELAPSED("select");
    timerfd_settime(timer, 0, &(struct itimerspec){{0, 0}, {0, 100000000}}, NULL);
    epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &event);
    CHECK(epoll_wait(epoll, &event, 1, -1) == 1 && event.data.u64 == 7);
    PRINT_ELAPSED("timerfd");
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec++;
    pthread_mutex_lock(&mutex);
    CHECK(pthread_cond_timedwait(&condition, &mutex, &deadline) == ETIMEDOUT);
    PRINT_ELAPSED("condition");
}

static void *write_large_block(void *descriptor) {
    static char block[200000];
    CHECK(write((long)descriptor, block, sizeof block) == sizeof block);
    close((long)descriptor);
    return NULL;
}

/* Also runs on the host's kernel, which is the reference for every line. */
static void check_descriptors(void) {
    int ends[2], epoll = epoll_create1(0), counter = eventfd(0, EFD_NONBLOCK);
    char buffer[5000];
    struct epoll_event event = {EPOLLIN | EPOLLET, {0}};
    eventfd_t count;
    epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event);
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event) == -1 && errno == EEXIST);
    CHECK(eventfd_read(counter, &count) == -1 && errno == EAGAIN);
    eventfd_write(counter, 2), eventfd_write(counter, 3);
    CHECK(epoll_wait(epoll, &event, 1, 0) == 1 && epoll_wait(epoll, &event, 1, 0) == 0);
    event.events = EPOLLIN;
    epoll_ctl(epoll, EPOLL_CTL_MOD, counter, &event);
    CHECK(epoll_wait(epoll, &event, 1, 0) == 1 && epoll_wait(epoll, &event, 1, 0) == 1);
    event.events = EPOLLIN | EPOLLONESHOT;
    epoll_ctl(epoll, EPOLL_CTL_MOD, counter, &event);
    CHECK(epoll_wait(epoll, &event, 1, 0) == 1 && epoll_wait(epoll, &event, 1, 0) == 0);
    CHECK(eventfd_read(dup(counter), &count) == 0 && count == 5);

    CHECK(pipe(ends) == 0 && write(ends[0], "x", 1) == -1 && errno == EBADF);
    pthread_t writer = start_thread(write_large_block, ends[1]);
    long total = 0;
    for (long size; (size = read(ends[0], buffer, sizeof buffer)) > 0;) total += size;
    CHECK(total == 200000 && pthread_join(writer, NULL) == 0);

    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && send(ends[0], "abc", 3, 0) == 3);
    CHECK(recv(ends[1], buffer, 2, MSG_PEEK) == 2 && recv(ends[1], buffer, 9, 0) == 3);
    CHECK(recv(ends[1], buffer, 9, MSG_DONTWAIT) == -1 && errno == EAGAIN);
    close(ends[0]);
    CHECK(read(ends[1], buffer, 9) == 0 && send(ends[1], "x", 1, MSG_NOSIGNAL) == -1 && errno == EPIPE);
    CHECK(syscall(SYS_getrandom, 8, 8, 0) == -1 && errno == EFAULT);

    char *pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pages[0] = 1;
    CHECK(madvise(pages, 4096, MADV_DONTNEED) == 0 && pages[0] == 0);
    CHECK(munmap(pages, 4096) == 0 && mprotect(pages, 8192, PROT_READ) == -1 && errno == ENOMEM);
    puts("done");
}

static sigjmp_buf recovery;
static char alternate_stack[65536];
static pthread_t main_thread;

static void count_signal(int number) { flag += number == SIGUSR1; }

static void recover_from_fault(int number, siginfo_t *info, void *context) {
    CHECK(info->si_addr == (void *)16 && (size_t)((char *)&number - alternate_stack) < sizeof alternate_stack);
    siglongjmp(recovery, 1);
}

static void *interrupt_then_write(void *descriptor) {
    usleep(50000), pthread_kill(main_thread, SIGUSR1), usleep(50000);
    CHECK(write((long)descriptor, "x", 1) == 1);
    return NULL;
}

/* Also runs on the host's kernel. */
static void check_signals(void) {
    sigset_t set;
    int ends[2];
    char byte;
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESTART}, NULL);
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    CHECK(raise(SIGUSR1) == 0 && flag == 0);
    CHECK(sigprocmask(SIG_UNBLOCK, &set, NULL) == 0 && flag == 1);

    main_thread = pthread_self();
    CHECK(pipe(ends) == 0);
    pthread_t thread = start_thread(interrupt_then_write, ends[1]);
    CHECK(read(ends[0], &byte, 1) == 1 && flag == 2 && pthread_join(thread, NULL) == 0);
    start_thread(interrupt_then_write, ends[1]);
    CHECK(sleep(20) > 0 && flag == 3);

    sigaltstack(&(stack_t){alternate_stack, 0, sizeof alternate_stack}, NULL);
    struct sigaction action = {.sa_sigaction = recover_from_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    sigaction(SIGSEGV, &action, NULL);
    if (!sigsetjmp(recovery, 1)) *(volatile char *)16 = 1;
    else puts("done");
}

static void use_files(void) {
    char buffer[16] = {0};
    struct stat status;
    CHECK(read(open("/data/1", O_RDONLY), buffer, 15) == 6 && open("/data/2", O_RDWR) == -1);
    int file = open("/data/0", O_RDWR | O_CREAT | O_APPEND, 0644);
    CHECK(write(file, buffer, 6) == 6 && fdatasync(file) == 0 && ftruncate(file, 2) == 0);
    CHECK(write(file, "Z", 1) == 1 && fstat(file, &status) == 0 && status.st_size == 3);
    CHECK(pwrite(open("/data/1", O_WRONLY | O_DSYNC), "Y", 1, 9) == 1);
    DIR *directory = opendir("/data");
    for (struct dirent *entry; (entry = readdir(directory));) puts(entry->d_name);
}

/* Sends each line from the first peer that connects to both peers, with a sync in between for "!". */
static void relay_stream(void) {
    int listener = open_socket(SOCK_STREAM, 7000, 1), file = open("/data/0", O_RDWR | O_CREAT, 0644);
    int peers[] = {open_socket(SOCK_STREAM, 7001, 0), open_socket(SOCK_STREAM, 7002, 0)};
    listen(listener, 1);
    int input = accept4(listener, NULL, NULL, SOCK_NONBLOCK);
    for (char buffer[100]; poll(&(struct pollfd){input, POLLIN}, 1, -1) == 1;) {
        for (long size; (size = read(input, buffer, atoi(arguments[0]))) > 0;) {
            CHECK(write(peers[0], buffer, size) == size);
            if (buffer[0] == '!') fsync(file);
            CHECK(send(peers[1], buffer, size, MSG_NOSIGNAL) == size);
        }
        CHECK(errno == EAGAIN);
    }
}

static void echo_datagrams(void) {
    int descriptor = open_socket(SOCK_DGRAM, 7000, 1);
    for (char buffer[100];;) {
        struct sockaddr_in source;
        socklen_t length = sizeof source;
        long size = recvfrom(descriptor, buffer, sizeof buffer, 0, (void *)&source, &length);
        sendto(descriptor, buffer, size, 0, (void *)&source, length);
    }
}

/* The arguments are a file, a listening port and a process of the test. */
static void reach_host(void) {
    printf("file %d\n", open(arguments[0], O_RDONLY) < 0 ? errno : 0);
    printf("port %d\n", open_socket(SOCK_STREAM, atoi(arguments[1]), 0) < 0 ? errno : 0);
    printf("process %d\n", kill(atoi(arguments[2]), SIGTERM) < 0 ? errno : 0);
}

/* Makes a call through the stub's own instruction, which seccomp does not trap. */
static void call_through_stub(void) {
    const char *code = memmem((void *)getauxval(AT_SYSINFO_EHDR), 4096, "\x0f\x05", 2);
    __asm__ volatile("jmp *%0" : : "r"(code), "a"(SYS_unlink), "D"(arguments[0]));
}

/* Makes the calls that the arguments number, with descriptors, pointers and extreme values mixed. */
static void make_random_calls(void) {
    long *buffer = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int ends[2], call_count = 0;
    unsigned seed;
    getrandom(&seed, sizeof seed, 0), srand(seed);
    open("/data/0", O_RDWR | O_CREAT, 0644), epoll_create1(0), timerfd_create(0, TFD_NONBLOCK);
    eventfd(0, EFD_NONBLOCK), open_socket(SOCK_STREAM | SOCK_NONBLOCK, 7001, 0), pipe2(ends, O_NONBLOCK);
    open_socket(SOCK_DGRAM | SOCK_NONBLOCK, 7000, 1);
    long values[] = {0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 64, 4096, -1, -100, 1L << 32, INT64_MAX, INT64_MIN};
    while (arguments[call_count]) call_count++;
    for (int round = 0; round < 300; round++) {
        long a[6];
        for (int index = 0; index < 8; index++) buffer[index] = rand() % 5 ? values[rand() % 19] : (long)buffer;
        for (int index = 0; index < 6; index++) a[index] = rand() % 3 ? values[rand() % 19] : (long)buffer;
        syscall(atoi(arguments[rand() % call_count]), a[0], a[1], a[2], a[3], a[4], a[5]);
    }
}

/* The first call is answered by the stub, and the second by the supervisor. */
static void check_registers(void) {
    for (int index = 0; index < 2; index++) {
        long result = index ? SYS_getppid : SYS_setsockopt, integer = 0x1234, vector = 0x5678;
        char carry;
        __asm__ volatile("mov %1, %%r15; movq %2, %%xmm9; stc; syscall; setc %3; mov %%r15, %1; movq %%xmm9, %2"
                         : "+a"(result), "+b"(integer), "+S"(vector), "=q"(carry)
                         : "D"(0L), "d"(0L)
                         : "rcx", "r11", "r15", "xmm9", "memory");
        CHECK(integer == 0x1234 && vector == 0x5678 && carry);
    }
    puts("done");
}

static void write_invalid_buffer(void) { syscall(SYS_write, open_socket(SOCK_STREAM, 7001, 0), 16, 1); }
static void make_call(void) { syscall(atoi(arguments[0]), 0, 0, 0, 0, 0, 0); }
static void loop_forever(void) { while (!flag) {} }
static void loop_with_calls(void) { for (;;) read_clock_ms(CLOCK_MONOTONIC); }
static void flood_output(void) { for (;;) printf("state %50000d\n", 0); }
static void exhaust_memory(void) { for (;;) mmap(NULL, 1 << 28, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static void dereference_null(void) { *(volatile char *)16 = 1; }
static void use_rdrand(void) { __asm__ volatile("rdrand %%rax" : : : "rax"); }
static void fail_assertion(void) { fputs("\033\npanic at a.c:7, index 12\n", stderr), abort(); }

int main(int argument_count, char **all_arguments) {
#define RUN(function) if (!strcmp(all_arguments[1], #function)) function()
    arguments = all_arguments + 2;
    RUN(print_environment); RUN(print_thread_order); RUN(spin_on_flag); RUN(wait_for_timers);
    RUN(check_descriptors); RUN(check_signals); RUN(use_files); RUN(relay_stream); RUN(echo_datagrams);
    RUN(reach_host); RUN(call_through_stub); RUN(make_call); RUN(loop_forever);
    RUN(loop_with_calls); RUN(flood_output); RUN(exhaust_memory); RUN(dereference_null); RUN(use_rdrand);
    RUN(fail_assertion); RUN(make_random_calls); RUN(check_registers); RUN(write_invalid_buffer);
    fflush(stdout);
    /* An exit is a client failure, so only a run on the host's kernel, which has no /client, ends. */
    while (access("/client", F_OK) == 0) pause();
}
