// With LD_PRELOAD, gives a process a disk that does only so many operations a second. That number is the length of
// the file that SLOW_DISK names, so it can change while the process runs. A sync takes three, one after another.
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static int slowly(long call, int fd) {
    struct stat limit;
    if (stat(getenv("SLOW_DISK"), &limit) == 0 && limit.st_size > 0) {
        pthread_mutex_lock(&disk);
        usleep(3000000 / limit.st_size);
        pthread_mutex_unlock(&disk);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
