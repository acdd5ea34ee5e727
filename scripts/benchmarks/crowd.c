// Many TLS clients of one port on loopback: crowd CLIENTS TIMEOUT_MS BACKOFF_MS SECONDS LOGINS PORT
// Each connects, logs in as a tenant of the file LOGINS, and then writes once in about 10 s. One whose login takes
// longer than the time-out, or that loses its connection, tries again after a random pause of up to BACKOFF_MS. It prints a line a second.
// Its columns: clients in, dials, handshakes, logins, time-outs, closed, writes, errors, its own lag in ms, the last error.
// It is a load for a throwaway fleet, and checks no certificate.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>
enum { AWAY, DIALLING, SHAKING, LOGIN, IDLE, WRITING };
typedef struct { int fd, state; double due; SSL *ssl; } Client;
static char logins[2000][300];
static int tenants, tries, shaken, admitted, timed_out, refused, closed, written, failed;
static double timeout, backoff;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
static void leave(Client *c, int *why) { ++*why; SSL_free(c->ssl); close(c->fd); *c = (Client){.due = now() + drand48() * backoff}; }
int main(int argc, char **argv) {
    int n = atoi(argv[1]), poller = epoll_create1(0);
    timeout = atof(argv[2]), backoff = atof(argv[3]);
    signal(SIGPIPE, SIG_IGN), srand48(getpid());
    char name[100], secret[150], reply[400], last[400] = "";
    for (FILE *f = fopen(argv[5], "r"); tenants < 2000 && fscanf(f, "%99s %149s", name, secret) == 2; tenants++)
        sprintf(logins[tenants], "*3\r\n$4\r\nAUTH\r\n$%zu\r\n%s\r\n$%zu\r\n%s\r\n", strlen(name), name, strlen(secret), secret);
    SSL_CTX *context = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    Client *all = calloc(n, sizeof *all);
    double began = now(), told = began, swept = 0, lag = 0;
    for (int i = 0; i < n; i++) all[i].due = began;
    while (now() < began + atof(argv[4]) * 1e3) {
        struct epoll_event events[64];
        int ready = epoll_wait(poller, events, 64, 5);
        for (int count = ready; count-- > 0;) {
            Client *c = all + events[count].data.u32;
            int got;
            if (c->state == AWAY) continue;
            if (c->state == DIALLING) {
                if (events[count].events & (EPOLLERR | EPOLLHUP)) { leave(c, &refused); continue; }
                c->ssl = SSL_new(context), SSL_set_fd(c->ssl, c->fd), c->state = SHAKING, c->due = now() + timeout;
            }
            if (c->state == SHAKING) {
                if ((got = SSL_connect(c->ssl)) == 1) {
                    char *login = logins[(c - all) % tenants];
                    SSL_write(c->ssl, login, strlen(login)), c->state = LOGIN, shaken++;
                } else if (SSL_get_error(c->ssl, got) != SSL_ERROR_WANT_READ) leave(c, &closed);
                continue;
            }
            if ((got = SSL_read(c->ssl, reply, sizeof reply - 1)) <= 0) {
                if (SSL_get_error(c->ssl, got) != SSL_ERROR_WANT_READ) leave(c, &closed);
                continue;
            }
            if (*reply != '+') reply[got - 2] = 0, strcpy(last, reply);
            if (c->state == LOGIN && *reply != '+') { leave(c, &failed); continue; }
            ++*(c->state == LOGIN ? &admitted : *reply == '+' ? &written : &failed);
            c->state = IDLE, c->due = now() + drand48() * 20e3;
        }
        double t = now();
        // Answers come before new dials, so that a slow generator sends less and times nobody out.
        if (ready == 64 || t < swept + 2) continue;
        if (swept && t - swept > lag) lag = t - swept;
        swept = t;
        static int next;
        for (int step = 0, dials = 0; step < n && dials < 16; step++) {
            Client *c = all + (next = (next + 1) % n);
            if (t < c->due) continue;
            if (c->state == IDLE) SSL_write(c->ssl, "*3\r\n$3\r\nSET\r\n$5\r\ncrowd\r\n$1\r\nx\r\n", 31), c->state = WRITING, c->due = t + 5e3;
            else if (c->state != AWAY) leave(c, &timed_out);
            else {
                struct sockaddr_in to = {AF_INET, htons(atoi(argv[6])), {htonl(INADDR_LOOPBACK)}};
                *c = (Client){socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), DIALLING, now() + timeout}, tries++, dials++;
                setsockopt(c->fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
                connect(c->fd, (void *)&to, sizeof to);
                epoll_ctl(poller, EPOLL_CTL_ADD, c->fd, &(struct epoll_event){EPOLLIN | EPOLLOUT | EPOLLET, {.u32 = next}});
            }
        }
        if (t < told + 1e3) continue;
        told += 1e3;
        int in = 0;
        for (int i = 0; i < n; i++) in += all[i].state >= IDLE;
        printf("%d %d %d %d %d %d %d %d %.0f %s\n", in, tries, shaken, admitted, timed_out, refused + closed, written, failed, lag, last), fflush(stdout);
        tries = shaken = admitted = timed_out = refused = closed = written = failed = lag = *last = 0;
    }
}
