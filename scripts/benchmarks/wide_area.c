// A wide-area path, for kernels that have no netem. It reads IPv4 packets from a TUN device, and writes them back later or
// never. Each source and destination has a link of its own, with a thread, since a write runs all of the receiver's TCP.
// Each line of standard input sets all the links:
//
//   DELAY_MS JITTER_MS LOSS BURST_PACKETS MBIT_PER_S QUEUE_MS
//
// and is answered by a line of ADDRESS=BYTES, with what has been delivered to each so far. wide_area.py explains the numbers.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <netinet/ip.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define MAX_LINKS 1024
#define MAX_PACKET_BYTES 1500
// So that a flood cannot keep a setting from being read.
#define READS_IN_A_TURN 64

struct packet {
    struct packet *next;
    double due_ms;
    size_t length;
    char bytes[];
};

// Its packets stay in order.
struct link {
    in_addr_t from, to;
    pthread_mutex_t lock;
    pthread_cond_t has_packet;
    struct packet *oldest, *newest;
    double busy_until_ms;
    int left_to_lose;
    atomic_ulong delivered_bytes;
};

static struct {
    double delay_ms, jitter_ms, loss, mbit_per_s, queue_ms;
    int burst_packets;
} path = {.burst_packets = 1};
static struct link links[MAX_LINKS], *links_end = links;
static int tun;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void *deliver_packets(void *own) {
    for (struct link *link = own;;) {
        pthread_mutex_lock(&link->lock);
        while (!link->oldest) pthread_cond_wait(&link->has_packet, &link->lock);
        struct packet *packet = link->oldest;
        link->oldest = packet->next;
        pthread_mutex_unlock(&link->lock);
        struct timespec due = {packet->due_ms / 1e3, fmod(packet->due_ms, 1e3) * 1e6};
        while (now_ms() < packet->due_ms) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
        if (write(tun, packet->bytes, packet->length) > 0) link->delivered_bytes += packet->length;
        free(packet);
    }
    return NULL;
}

static struct link *link_of(const struct iphdr *header) {
    for (struct link *link = links; link < links_end; link++)
        if (link->from == header->saddr && link->to == header->daddr) return link;
    if (links_end == links + MAX_LINKS) errx(1, "over %d links", MAX_LINKS);
    *links_end = (struct link){
        .from = header->saddr, .to = header->daddr, .lock = PTHREAD_MUTEX_INITIALIZER, .has_packet = PTHREAD_COND_INITIALIZER};
    pthread_t thread;
    if (pthread_create(&thread, NULL, deliver_packets, links_end)) errx(1, "no thread for a link");
    return links_end++;
}

// When the packet arrives, which is never if it is lost.
static double arrival_ms(struct link *link, size_t length) {
    double sent_ms = now_ms();
    if (link->left_to_lose == 0 && drand48() < path.loss / path.burst_packets) link->left_to_lose = path.burst_packets;
    if (link->left_to_lose > 0) {
        link->left_to_lose--;
        return INFINITY;
    }
    if (path.mbit_per_s > 0) {
        if (link->busy_until_ms > sent_ms + path.queue_ms) return INFINITY;
        sent_ms = link->busy_until_ms = fmax(link->busy_until_ms, sent_ms) + length * 8 / (path.mbit_per_s * 1e3);
    }
    return sent_ms + path.delay_ms - path.jitter_ms * log(1 - drand48());
}

static void take_packets(void) {
    union { struct iphdr header; char bytes[MAX_PACKET_BYTES]; } buffer;
    ssize_t length;
    for (int reads = 0; reads < READS_IN_A_TURN && (length = read(tun, &buffer, sizeof buffer)) > 0; reads++) {
        if (buffer.header.version != 4) continue;
        struct link *link = link_of(&buffer.header);
        double due_ms = arrival_ms(link, length);
        if (isinf(due_ms)) continue;
        struct packet *packet = malloc(sizeof *packet + length);
        if (!packet) err(1, "malloc");
        *packet = (struct packet){.due_ms = due_ms, .length = length};
        memcpy(packet->bytes, buffer.bytes, length);
        pthread_mutex_lock(&link->lock);
        *(link->oldest ? &link->newest->next : &link->oldest) = packet;
        link->newest = packet;
        pthread_mutex_unlock(&link->lock);
        pthread_cond_signal(&link->has_packet);
    }
}

static void take_setting(void) {
    char line[256];
    if (!fgets(line, sizeof line, stdin)) exit(0);
    if (sscanf(line, "%lf %lf %lf %d %lf %lf", &path.delay_ms, &path.jitter_ms, &path.loss, &path.burst_packets,
               &path.mbit_per_s, &path.queue_ms) != 6)
        errx(1, "not six numbers: %s", line);
    for (struct link *link = links; link < links_end; link++) {
        if (path.loss == 0) link->left_to_lose = 0;
        printf("%s=%lu ", inet_ntoa((struct in_addr){link->to}), link->delivered_bytes);
    }
    puts("");
    fflush(stdout);
}

int main(int count, char **words) {
    if (count != 2) errx(2, "name a TUN device");
    struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(device.ifr_name, words[1], IFNAMSIZ - 1);
    tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (tun < 0 || ioctl(tun, TUNSETIFF, &device)) err(1, "/dev/net/tun");
    prctl(PR_SET_TIMERSLACK, 1000);
    srand48(time(NULL));
    for (;;) {
        struct pollfd ready[] = {{tun, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}};
        poll(ready, 2, -1);
        if (ready[0].revents) take_packets();
        if (ready[1].revents) take_setting();
    }
}
