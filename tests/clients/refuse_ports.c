// Preloaded, it refuses connections to the ports in $REFUSED_PORTS, which has a space on each side of each.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int connect(int fd, const unsigned char *address, unsigned length) {
    char port[8];
    snprintf(port, sizeof port, " %d ", address[2] << 8 | address[3]);
    if (strstr(getenv("REFUSED_PORTS"), port)) {
        errno = ECONNREFUSED;
        return -1;
    }
    return ((__typeof__(connect) *)dlsym(RTLD_NEXT, "connect"))(fd, address, length);
}
