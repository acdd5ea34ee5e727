// With LD_PRELOAD, stalls each host's disk for 5 to 20 ms, at a random time in every quarter of a second. A sync that
// would end during a stall ends with it. Other processes, such as the ledger's, are left alone.
#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD_MICROSECONDS = 250000, LEAST_MICROSECONDS = 5000, MOST_MICROSECONDS = 20000, PERIODS = 4096 };

// From the start of its period.
static struct {
    long start, end;
} stalls[PERIODS];

__attribute__((constructor)) static void draw_stalls(int count, char **words) {
    bool is_host = count > 1 && strcmp(words[1], "enclave") == 0;
    srand48(getpid());
    for (int period = 0; is_host && period < PERIODS; period++) {
        long length = LEAST_MICROSECONDS + drand48() * (MOST_MICROSECONDS - LEAST_MICROSECONDS);
        stalls[period].start = drand48() * (PERIOD_MICROSECONDS - length);
        stalls[period].end = stalls[period].start + length;
    }
}

static int stalling(long call, int fd) {
    int result = syscall(call, fd);
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    long now = clock.tv_sec * 1000000 + clock.tv_nsec / 1000;
    long period = now / PERIOD_MICROSECONDS % PERIODS, within = now % PERIOD_MICROSECONDS;
    if (stalls[period].start <= within && within < stalls[period].end) {
        struct timespec left = {0, (stalls[period].end - within) * 1000};
        while (clock_nanosleep(CLOCK_MONOTONIC, 0, &left, &left) == EINTR) {
        }
    }
    return result;
}

int fsync(int fd) { return stalling(SYS_fsync, fd); }
int fdatasync(int fd) { return stalling(SYS_fdatasync, fd); }
