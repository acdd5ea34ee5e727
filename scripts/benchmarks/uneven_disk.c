// With LD_PRELOAD, gives a process whose files are in memory a disk of its own, with slow and uneven syncs.
//
// A sync first sends what was written through its descriptor, at DISK_BYTES_PER_MICROSECOND and behind all earlier syncs'
// bytes. It then waits for a random time, which may overlap with others' as on a network disk.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { DISK_BYTES_PER_MICROSECOND = 400, LEAST_MICROSECONDS = 300, MEAN_MICROSECONDS = 2000, DESCRIPTORS = 4096 };

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static long unsynced[DESCRIPTORS], free_at;

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

__attribute__((constructor)) static void seed(void) { srand48(getpid()); }

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    __atomic_fetch_add(&unsynced[(unsigned)fd % DESCRIPTORS], count, __ATOMIC_RELAXED);
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

static int slowly(long call, int fd) {
    long bytes = __atomic_exchange_n(&unsynced[(unsigned)fd % DESCRIPTORS], 0, __ATOMIC_RELAXED), now = microseconds();
    pthread_mutex_lock(&disk);
    free_at = (free_at > now ? free_at : now) + bytes / DISK_BYTES_PER_MICROSECOND;
    long end = free_at + LEAST_MICROSECONDS - (MEAN_MICROSECONDS - LEAST_MICROSECONDS) * log(1 - drand48());
    pthread_mutex_unlock(&disk);
    struct timespec until = {end / 1000000, end % 1000000 * 1000};
    int result = syscall(call, fd);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == EINTR) {
    }
    return result;
}

int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
