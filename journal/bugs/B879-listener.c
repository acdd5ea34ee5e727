// B879's attempt: how many `flock(LOCK_UN)` calls a 1 ms timer fails, for each way of listening.
// Usage: cc -O2 B879-listener.c && ./a.out [killable] [sync] [spin] [restart]
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

static volatile long signals;
static void count(int signal) { signals++; }

static int has(char **words, const char *word) {
    while (*++words) if (!strcmp(*words, word)) return 1;
    return 0;
}

int main(int argc, char **argv) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_flock, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {4, steps};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | has(argv, "killable") * SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program), spins = has(argv, "spin");
    // SECCOMP_IOCTL_NOTIF_SET_FLAGS, with SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP.
    if (listener < 0 || (has(argv, "sync") && ioctl(listener, SECCOMP_IOW(4, __u64), 1))) return 1;
    if (!fork()) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        for (;;) {
            struct seccomp_notif call = {0};
            while (spins && !poll(&(struct pollfd){listener, POLLIN}, 1, 0)) {}
            if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
            struct seccomp_notif_resp answer = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
            ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
        }
    }
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = count, .sa_flags = has(argv, "restart") * SA_RESTART}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    int file = fileno(tmpfile()), calls = 0, failed = 0;
    for (; signals < 2000; calls++) failed += flock(file, LOCK_UN) != 0;
    printf("%d of %d calls failed, with 2000 signals\n", failed, calls);
}
