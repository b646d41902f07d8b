// Threads that spin without a system call or `pause`. The first argument selects the case.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

static volatile long turn, phase;
static pthread_t main_thread;

// The loop has several states, and they differ in registers and in memory.
static void wait_for_turn(long expected) {
    while (turn != expected)
        for (phase = 0; phase < 7; phase++) {}
}

static void *take_odd_turns(void *unused) {
    for (long index = 1; index < 8; index += 2) {
        while (turn != index) {}
        dprintf(2, "turn %ld in phase %ld\n", index, phase);
        turn++;
    }
    return unused;
}

static void *release_later(void *unused) {
    usleep(500000);
    turn = 1;
    return unused;
}

static void *sleep_repeatedly(void *unused) {
    for (;;) usleep(100000);
    return unused;
}

static void log_state(int number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    dprintf(2, "at %llx with %llx in phase %ld\n", registers[REG_RIP], registers[REG_RAX], phase);
    dprintf(2, "trap flag %lld\n", registers[REG_EFL] >> 8 & 1);
    turn = 1;
}

static void *send_signal(void *unused) {
    usleep(100);
    pthread_kill(main_thread, SIGURG);
    return unused;
}

// Only memory changes between the iterations, and the flags are read in each.
static void count_in_memory(void) {
    static long count, flags;
    __asm__ volatile("1: incq %0; cmpq $100000000, %0; jne 1b" : "+m"(count) : : "cc");
    for (long index = 0; index < 30000000; index++)
        __asm__ volatile("sub $128, %%rsp; pushfq; pop %%rax; add $128, %%rsp; or %%rax, %0"
                         : "+m"(flags) : : "rax", "cc");
    dprintf(2, "count %ld, trap flag %ld\n", count, flags >> 8 & 1);
}

// Computes between its calls, so that interrupts arrive in the program, in the stub and during calls.
static void compute_and_call(void) {
    unsigned long hash = 1;
    for (int round = 0; round < 3000; round++) {
        for (int index = 0; index < 20000; index++) hash = hash * 6364136223846793005 + (hash >> 33);
        hash += round % 2 ? getpid() : time(NULL);
    }
    dprintf(2, "hash %lx\n", hash);
}

int main(int count, char **arguments) {
    const char *mode = arguments[1];
    pthread_t thread;
    main_thread = pthread_self();
    if (!strcmp(mode, "alternate")) {
        pthread_create(&thread, NULL, take_odd_turns, NULL);
        for (long index = 0; index < 8; index += 2) turn++, wait_for_turn(index + 2);
    } else if (!strcmp(mode, "count")) {
        pthread_create(&thread, NULL, release_later, NULL);
        count_in_memory();
    } else if (!strcmp(mode, "compute")) {
        compute_and_call();
    } else {
        sigaction(SIGURG, &(struct sigaction){.sa_sigaction = log_state, .sa_flags = SA_SIGINFO}, NULL);
        if (!strcmp(mode, "timer")) pthread_create(&thread, NULL, release_later, NULL);
        if (!strcmp(mode, "signal")) pthread_create(&thread, NULL, send_signal, NULL);
        if (!strcmp(mode, "stuck")) pthread_create(&thread, NULL, sleep_repeatedly, NULL);
        wait_for_turn(1);
    }
    dprintf(2, "done\n");
    pause();
}
