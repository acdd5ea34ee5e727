/* Preloaded into a replica. The file $KEELBOX_RACE says since when both its clocks run at the wrong speed. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000

/* `since` is in nanoseconds of the true monotonic clock, or 0 for never. It is written last. */
static const volatile struct {
    int64_t since, wall_jump;
    double speed;
} *race;
static int (*true_time)(clockid_t, struct timespec *);
static long (*true_syscall)(long, ...);

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("KEELBOX_RACE"), O_RDONLY);
    void *mapped = mmap(0, sizeof *race, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    race = mapped;
    close(file);
}

static int64_t nanoseconds(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

static struct timespec plus(const struct timespec *time, int64_t gain) {
    int64_t sum = nanoseconds(time) + gain;
    return (struct timespec){sum / SECOND, sum % SECOND};
}

static int64_t gained_by(const struct timespec *now) {
    int64_t since = race ? race->since : 0, passed = nanoseconds(now) - since;
    return since && passed > 0 ? (int64_t)(passed * race->speed) - passed : 0;
}

static int64_t gained(void) {
    struct timespec now;
    true_time(CLOCK_MONOTONIC, &now);
    return gained_by(&now);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!true_time) true_time = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = true_time(clock, now);
    if (failed || !race || !race->since) return failed;
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) *now = plus(now, gained_by(now));
    if (clock == CLOCK_REALTIME) *now = plus(now, gained() + race->wall_jump * SECOND);
    return 0;
}

/* A thread that waits names its deadline by the wrong clock, and the kernel goes by the true one. */
long syscall(long number, ...) {
    long words[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(list, long);
    va_end(list);
    if (!true_syscall) true_syscall = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && (words[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && words[3] && true_time) {
        deadline = plus((const struct timespec *)words[3], -gained());
        words[3] = (long)&deadline;
    }
    return true_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
