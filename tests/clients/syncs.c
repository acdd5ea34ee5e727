// Preloaded into a program, it adds the path of each file or folder that is synced to the file $SYNCS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int log = open(getenv("SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(log, "%s\n", path);
    close(log);
    return ((__typeof__(&fsync))dlsym(RTLD_NEXT, "fsync"))(file);
}
