// Preloaded into a node, it makes the disk misbehave for as long as the file $BAD_DISKS/PID.FAULT exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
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

static int has_in_its_path(int file, const char *part) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static int is_in_hung_folder(int file) {
    return has("hangs-in-first-folder") && has_in_its_path(file, "/tenants/t00000/");
}

static int is_lost_file(int file) {
    char link[64], path[4096] = "", flag[4200];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!has("loses-files") || readlink(link, path, sizeof path - 1) <= 0) return 0;
    snprintf(flag, sizeof flag, "loses-%s", basename(path));
    return has(flag);
}

// Reads fail and writes wait, in all the tenants' files, or in those whose path has the text of the fault's file.
// This fault's file has no PID in its name, so it can be there before the node starts.
static int is_in_unreadable_folder(int file) {
    char path[4096], part[256] = "/tenants/";
    snprintf(path, sizeof path, "%s/fails-reads-of-tenants", getenv("BAD_DISKS"));
    FILE *fault = fopen(path, "re");
    if (!fault) return 0;
    int is_hit = fscanf(fault, "%255s", part) != 0 && has_in_its_path(file, part);
    fclose(fault);
    return is_hit;
}

// The file with that inode is one bad block, under any name, until that is written whole.
static int is_bad_block(int file, int is_replaced) {
    struct stat about;
    char path[4096];
    if (fstat(file, &about) != 0) return 0;
    snprintf(path, sizeof path, "%s/bad-block-%lu", getenv("BAD_DISKS"), (unsigned long)about.st_ino);
    if (is_replaced) unlink(path);
    return access(path, F_OK) == 0;
}

int fdatasync(int file) {
    while (has("hangs") || (has("hangs-on-heads") && has_in_its_path(file, "/heads"))) usleep(10000);
    if (has("is-very-slow")) sleep(6);
    if (has("is-slow")) usleep(1200000);
    return has("fails-writes") ? failure() : REAL(fdatasync)(file);
}

ssize_t pwrite64(int file, const void *from, size_t count, off64_t offset) {
    if (is_bad_block(file, (offset | count) % 4096 == 0)) return failure();
    // As in Linux, where changing a part of a block must read it.
    if (getenv("WRITES_WHOLE_BLOCKS") && is_in_unreadable_folder(file))
        return (offset | count) % 4096 ? failure() : REAL(pwrite64)(file, from, count, offset);
    while (is_in_hung_folder(file) || is_in_unreadable_folder(file)) usleep(10000);
    return is_lost_file(file) ? failure() : REAL(pwrite64)(file, from, count, offset);
}

ssize_t pread64(int file, void *into, size_t count, off64_t offset) {
    while (has("hangs-on-reads") || is_in_hung_folder(file)) usleep(10000);
    while (has("hangs-on-long-reads") && count >= 128 << 10) usleep(10000);
    if (has("reads-slowly")) usleep(1000000);
    if (has("reads-2-mb-a-second")) usleep(count / 2);
    if (is_in_unreadable_folder(file) || is_bad_block(file, 0)) return failure();
    return has("fails-reads") || is_lost_file(file) ? failure() : REAL(pread64)(file, into, count, offset);
}
