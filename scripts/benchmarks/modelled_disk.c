// A disk with the limits of a cloud volume, as one FUSE file on which a loop device can be put.
//
//     modelled_disk IMAGE FILE CONTROL
//
// FILE then shows IMAGE's bytes. Reads and writes share one budget of operations and bytes, in order of arrival, and
// then each takes a fixed time, side by side with the others. CONTROL is a shared file that holds a `struct control`.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000ull
#define MAX_IO_BYTES (256 << 10)
#define MAX_REQUESTS 4096
// A volume that has been idle lets this much of its budget through at once.
#define CREDIT_NS (SECOND_NS / 10)

// modelled_disks.py has the same layout.
struct control {
    // Settings, in which a rate of 0 is no limit.
    uint64_t operations_a_second, bytes_a_second, read_ns, write_ns;
    // Counters. The last is how late this program itself has been, which tells its noise from the system's.
    uint64_t reads, read_bytes, writes, written_bytes, flushes, max_late_ns;
};

struct request {
    uint64_t due_ns, id, offset;
    uint32_t size, opcode;
};

static volatile struct control *control;
static int fuse, image;
static uint64_t image_bytes;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_sooner;
// Under the lock: the requests that wait, the soonest last, and until when each budget is spent.
static struct request waiting[MAX_REQUESTS];
static int waiting_count;
static uint64_t operations_spent_ns, bytes_spent_ns;

static uint64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec;
}

static uint64_t later(uint64_t one, uint64_t other) { return one > other ? one : other; }

static void reply(uint64_t id, int error, void *body, size_t size) {
    struct fuse_out_header header = {sizeof header + size, -error, id};
    struct iovec parts[] = {{&header, sizeof header}, {body, size}};
    if (writev(fuse, parts, size ? 2 : 1) < 0 && errno != ENOENT) perror("reply");
}

static void finish(struct request request, char *buffer) {
    if (request.opcode == FUSE_READ) {
        ssize_t size = pread(image, buffer, request.size, request.offset);
        reply(request.id, size < 0 ? EIO : 0, buffer, size < 0 ? 0 : size);
    } else {
        struct fuse_write_out wrote = {.size = request.size};
        reply(request.id, 0, &wrote, sizeof wrote);
    }
    control->max_late_ns = later(control->max_late_ns, now_ns() - request.due_ns);
}

static void *finish_when_due(void *unused) {
    char *buffer = malloc(MAX_IO_BYTES);
    prctl(PR_SET_TIMERSLACK, 1000);
    pthread_mutex_lock(&lock);
    for (;;) {
        if (waiting_count == 0) {
            pthread_cond_wait(&has_sooner, &lock);
            continue;
        }
        struct request soonest = waiting[waiting_count - 1];
        if (soonest.due_ns > now_ns()) {
            struct timespec due = {soonest.due_ns / SECOND_NS, soonest.due_ns % SECOND_NS};
            pthread_cond_timedwait(&has_sooner, &lock, &due);
            continue;
        }
        waiting_count--;
        pthread_mutex_unlock(&lock);
        finish(soonest, buffer);
        pthread_mutex_lock(&lock);
    }
    return unused;
}

// When a budget of `rate` a second has paid for `amount` more.
static uint64_t spend(uint64_t *spent_ns, uint64_t rate, uint64_t amount, uint64_t now) {
    if (rate == 0) return now;
    *spent_ns = later(*spent_ns, now - CREDIT_NS) + SECOND_NS * amount / rate;
    return later(*spent_ns, now);
}

static void schedule(struct request request, char *buffer) {
    int is_write = request.opcode == FUSE_WRITE;
    pthread_mutex_lock(&lock);
    uint64_t now = now_ns();
    *(is_write ? &control->writes : &control->reads) += 1;
    *(is_write ? &control->written_bytes : &control->read_bytes) += request.size;
    request.due_ns = later(spend(&operations_spent_ns, control->operations_a_second, 1, now),
                           spend(&bytes_spent_ns, control->bytes_a_second, request.size, now));
    request.due_ns += is_write ? control->write_ns : control->read_ns;
    if (request.due_ns > now) {
        int place = waiting_count++;
        for (; place > 0 && waiting[place - 1].due_ns <= request.due_ns; place--) waiting[place] = waiting[place - 1];
        waiting[place] = request;
        if (place == waiting_count - 1) pthread_cond_signal(&has_sooner);
    }
    pthread_mutex_unlock(&lock);
    if (request.due_ns == now) finish(request, buffer);
}

static void answer(char *buffer) {
    struct fuse_in_header header = *(struct fuse_in_header *)buffer;
    void *body = buffer + sizeof header;
    switch (header.opcode) {
    case FUSE_INIT: {
        struct fuse_init_out out = {
            .major = 7,
            .minor = 31,
            .flags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_ASYNC_DIO | FUSE_MAX_PAGES,
            .max_background = MAX_REQUESTS / 2,
            .congestion_threshold = MAX_REQUESTS / 2,
            .max_write = MAX_IO_BYTES,
            .max_pages = 256,
        };
        return reply(header.unique, 0, &out, sizeof out);
    }
    case FUSE_GETATTR:
    case FUSE_SETATTR: {
        struct fuse_attr file = {.ino = 1, .size = image_bytes, .mode = S_IFREG | 0600, .nlink = 1, .blksize = 4096};
        struct fuse_attr_out out = {.attr_valid = 1 << 30, .attr = file};
        return reply(header.unique, 0, &out, sizeof out);
    }
    case FUSE_OPEN: {
        struct fuse_open_out out = {.open_flags = FOPEN_DIRECT_IO};
        return reply(header.unique, 0, &out, sizeof out);
    }
    case FUSE_STATFS: {
        struct fuse_statfs_out out = {.st = {.bsize = 4096, .frsize = 4096}};
        return reply(header.unique, 0, &out, sizeof out);
    }
    case FUSE_READ: {
        struct fuse_read_in *in = body;
        return schedule((struct request){0, header.unique, in->offset, in->size, FUSE_READ}, buffer);
    }
    case FUSE_WRITE: {
        struct fuse_write_in *in = body;
        if (pwrite(image, in + 1, in->size, in->offset) != in->size) return reply(header.unique, EIO, NULL, 0);
        return schedule((struct request){0, header.unique, in->offset, in->size, FUSE_WRITE}, buffer);
    }
    case FUSE_FALLOCATE: {
        struct fuse_fallocate_in *in = body;
        int has_failed = fallocate(image, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, in->offset, in->length);
        return reply(header.unique, has_failed ? errno : 0, NULL, 0);
    }
    // A cloud volume has no cache of its own, so a flush takes no time.
    case FUSE_FSYNC:
        __atomic_fetch_add(&control->flushes, 1, __ATOMIC_RELAXED);
        return reply(header.unique, 0, NULL, 0);
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_DESTROY:
        return reply(header.unique, 0, NULL, 0);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
        return;
    default:
        return reply(header.unique, ENOSYS, NULL, 0);
    }
}

// Ends the program once the file is unmounted.
static void *serve(void *unused) {
    char *buffer = malloc(8 * MAX_IO_BYTES);
    for (;;) {
        if (read(fuse, buffer, 8 * MAX_IO_BYTES) >= 0) answer(buffer);
        else if (errno == ENODEV) exit(0);
    }
    return unused;
}

int main(int count, char **arguments) {
    if (count != 4) return fputs("usage: modelled_disk IMAGE FILE CONTROL\n", stderr), 2;
    image = open(arguments[1], O_RDWR);
    fuse = open("/dev/fuse", O_RDWR);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[3], O_RDWR), 0);
    if (image < 0 || fuse < 0 || control == MAP_FAILED) return perror("open"), 1;
    image_bytes = lseek(image, 0, SEEK_END);
    posix_fadvise(image, 0, 0, POSIX_FADV_RANDOM);

    char options[128];
    snprintf(options, sizeof options, "fd=%d,rootmode=100000,user_id=0,group_id=0,max_read=%d", fuse, MAX_IO_BYTES);
    if (mount("modelled-disk", arguments[2], "fuse", MS_NOSUID | MS_NODEV | MS_NOATIME, options)) return perror("mount"), 1;

    pthread_condattr_t monotonic;
    pthread_condattr_init(&monotonic);
    pthread_condattr_setclock(&monotonic, CLOCK_MONOTONIC);
    pthread_cond_init(&has_sooner, &monotonic);
    pthread_t thread;
    pthread_create(&thread, NULL, finish_when_due, NULL);
    pthread_create(&thread, NULL, serve, NULL);
    serve(NULL);
}
