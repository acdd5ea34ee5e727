// Preloaded into a node, it makes the disk misbehave for as long as the file $BAD_DISKS/PID.FAULT exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int has(const char *fault) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.%s", getenv("BAD_DISKS"), getpid(), fault);
    return access(path, F_OK) == 0;
}

static int failure(void) {
    errno = EIO;
    return -1;
}

static int holds_heads(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strncmp(strrchr(path, '/'), "/heads", 6) == 0;
}

int fdatasync(int file) {
    while (has("hangs") || (has("hangs-on-heads") && holds_heads(file))) usleep(10000);
    if (has("is-very-slow")) sleep(6);
    if (has("is-slow")) usleep(1200000);
    return has("fails-writes") ? failure() : REAL(fdatasync)(file);
}

ssize_t pread64(int file, void *into, size_t count, off64_t offset) {
    while (has("hangs-on-reads")) usleep(10000);
    if (has("reads-slowly")) usleep(1000000);
    return has("fails-reads") ? failure() : REAL(pread64)(file, into, count, offset);
}
