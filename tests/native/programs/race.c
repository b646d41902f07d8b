// Two threads add to one total, a few milliseconds apart. No call separates a load from its store.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile long total;
static volatile long spin_count;
static int spin_lock, is_locking, is_counting, is_hanging;

__attribute__((noinline)) void add_amount(long amount) {
    while (is_locking && __atomic_exchange_n(&spin_lock, 1, __ATOMIC_ACQUIRE)) {
        if (is_counting) spin_count++;
    }
    long previous = total;
    __asm__ volatile("" : "+r"(previous));
    total = previous + amount;
    __atomic_store_n(&spin_lock, 0, __ATOMIC_RELEASE);
}

static void *run_worker(void *amount) {
    usleep(5000 * (long)amount);
    if (is_hanging && __atomic_load_n(&spin_lock, __ATOMIC_ACQUIRE)) {
        for (;;) spin_count++;
    }
    add_amount((long)amount);
    return NULL;
}

int main(void) {
    is_locking = getenv("LOCKS") != NULL;
    is_counting = getenv("COUNTS") != NULL;
    is_hanging = getenv("HANGS") != NULL;
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (int height = 1;; height++) {
        pthread_t threads[2];
        for (long index = 0; index < 2; index++) pthread_create(&threads[index], NULL, run_worker, (void *)(index + 1));
        for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
        printf("height=%d value=%ld\n", height, total);
        usleep(100000);
    }
}
