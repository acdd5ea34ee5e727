/* Several processes read, write, map, punch and truncate the same pages at once, and are killed meanwhile.
 *
 *   storm run SEED STEPS   Works in the current folder. Prints what is done, and what has been seen of the others.
 *   storm check SEED       Takes those lines as input, and checks what is left in the folder, also after a crash.
 *
 * A file is a row of cells, several to a page, and each cell has one worker. So every result is known, however the
 * workers interleave: what a step does follows from the seed, the worker and the step's number. A cell holds the number
 * of the step that filled it, or zeros. Each worker also owns the tail of one file, which it cuts and grows.
 * Workers are killed and started again, unless STORM_SPARES_WORKERS is set. With STORM_SPARES_TIMES, none is killed
 * inside `munmap` or `fallocate`, where Linux sends a file's times.
 * Before each step it writes the number to a file of its own, which tells how far it had come when it was killed. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 4, FILES = 2, WORDS = 65, CELL = 8 * WORDS, SHARED = 32, CELLS = SHARED + 24 };
enum kind { WRITE, WRITE_ONLY, PUNCH, ZERO, CUT, STORE, STORE_ONCE, READ_INTO, LOOK, DISTURB };
struct step { enum kind kind; int file, first, count; uint64_t value, dice; };

static uint64_t seed, model[FILES][CELLS];
static int model_cells[FILES] = { SHARED, SHARED };

#define FAIL(...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr), exit(1))
#define MUST(condition) ((condition) ? (void)0 : (void)FAIL("line %d: %s: %m", __LINE__, #condition))

static uint64_t draw(uint64_t *state) {
    uint64_t x = *state += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 31) * 0xd6e8feb86659fd93;
    return (x ^ x >> 32) * 0xd6e8feb86659fd93 >> 16;
}

static int owner(int file, int cell) { return cell < SHARED ? cell % WORKERS : file; }

static int open_numbered(const char *name, int number, int flags) {
    char path[32];
    sprintf(path, "%s-%d", name, number);
    int file = open(path, flags, 0600);
    MUST(file >= 0);
    return file;
}

/* The model must have had the worker's earlier steps. */
static struct step plan(int me, uint64_t number) {
    static const enum kind kinds[] = { WRITE, WRITE, WRITE, WRITE_ONLY, PUNCH, ZERO, STORE, STORE, STORE,
                                       STORE_ONCE, STORE_ONCE, READ_INTO, LOOK, LOOK, LOOK, DISTURB };
    uint64_t state = seed << 40 ^ (uint64_t)me << 32 ^ number;
    struct step it = { .kind = kinds[draw(&state) % 16], .count = 1, .value = number };
    it.file = draw(&state) % FILES;
    it.first = draw(&state) % (SHARED / WORKERS) * WORKERS + me;
    it.dice = draw(&state);
    if (it.file == me && draw(&state) % 2) {
        it.first = SHARED + draw(&state) % (CELLS - SHARED);
        it.count = 1 + draw(&state) % (CELLS - it.first);
        int is_store = it.kind >= STORE && it.kind <= READ_INTO;
        if (is_store && it.first + it.count > model_cells[me]) it.kind = WRITE;
        if (draw(&state) % 5 == 0) it.kind = CUT, it.count = CELLS - it.first;
    }
    if (it.kind >= PUNCH && it.kind <= CUT) it.value = 0;
    if (it.kind >= LOOK) it.count = 0;
    return it;
}

static void note(struct step it) {
    for (int cell = it.first; cell < it.first + it.count; cell++) model[it.file][cell] = it.value;
    int grows = it.kind == WRITE || it.kind == WRITE_ONLY || it.kind == ZERO;
    if (it.kind == CUT) model_cells[it.file] = it.first;
    if (grows && it.first + it.count > model_cells[it.file]) model_cells[it.file] = it.first + it.count;
}

static uint64_t progress(int me) {
    uint64_t number = 0;
    int file = open_numbered("progress", me, O_RDONLY);
    MUST(pread(file, &number, 8, 0) >= 0 && close(file) == 0);
    return number;
}

static void say(const char *what, int first, int second, uint64_t number) {
    char line[64];
    int length = sprintf(line, "%s %d %d %lu\n", what, first, second, number);
    MUST(write(1, line, length) == length);
}

/* Shared by all. `timing` is the file, from 1, on which a worker is in `munmap` or `fallocate`.
 * `spoilings` counts the kills there. */
static struct { atomic_int timing[WORKERS], is_doomed[WORKERS], spoilings[FILES]; } *kills;
/* For each of this worker's handles, the spoilings that came before a write of its own that succeeded. */
static int outlived[64];
static int spares_times;

static void begin_timing(int me, int file) {
    kills->timing[me] = file + 1;
    if (spares_times && kills->is_doomed[me])
        for (kills->timing[me] = 0;;) pause();
}

/* Linux can fail a call because another process was killed while it sent that file's times. That is printed as
 * "excused" until a write through that handle has succeeded, and the bytes are still checked. Any other failure ends the worker. */
static int is_excused(int file, int handle) {
    if (errno != EIO && errno != EINTR) return 0;
    int is_spoilt = 0;
    for (int other = 0; other < WORKERS; other++) is_spoilt |= kills->is_doomed[other] && kills->timing[other] == file + 1;
    if (spares_times || !(is_spoilt || kills->spoilings[file] > outlived[handle])) return 0;
    say("excused", errno, file, 0);
    return 1;
}

static void put(int file, int handle, const void *bytes, ssize_t count, off_t at) {
    int spoilings = kills->spoilings[file];
    ssize_t written = pwrite(handle, bytes, count, at);
    if (written == count) outlived[handle] = spoilings;
    else MUST(written < 0 && is_excused(file, handle));
}

static void allocate(int me, int file, int handle, int mode, off_t at, off_t count) {
    begin_timing(me, file);
    while (fallocate(handle, mode, at, count) != 0) MUST(is_excused(file, handle));
    kills->timing[me] = 0;
}

static struct { int both, reader, writer; uint64_t *map; } views[FILES];
static int scratch;

static uint64_t *map(int file) {
    void *at = mmap(0, CELLS * CELL, PROT_READ | PROT_WRITE, MAP_SHARED, views[file].both, 0);
    MUST(at != MAP_FAILED);
    return at;
}

/* Past the end of the file, it gives zeros. */
static void look(int file, int cell, int view, uint64_t *words) {
    memset(words, 0, CELL);
    if (view == 0 && cell < model_cells[file]) memcpy(words, views[file].map + cell * WORDS, CELL);
    else MUST(pread(view == 1 ? views[file].both : views[file].reader, words, CELL, cell * CELL) >= 0);
}

static int agrees(int file, int cell, int view, uint64_t *found) {
    uint64_t words[WORDS];
    look(file, cell, view, words);
    for (int word = 0; word < WORDS; word++)
        if ((*found = words[word]) != model[file][cell]) return 0;
    return 1;
}

static void perform(int me, struct step it) {
    static uint64_t words[CELLS * WORDS];
    off_t at = it.first * CELL, bytes = it.count * CELL;
    int both = views[it.file].both;
    uint64_t *mapped = it.kind == STORE_ONCE ? map(it.file) : views[it.file].map;
    for (int word = 0; word < it.count * WORDS; word++) words[word] = it.value;
    switch (it.kind) {
    case WRITE: put(it.file, both, words, bytes, at); break;
    case WRITE_ONLY: put(it.file, views[it.file].writer, words, bytes, at); break;
    case PUNCH: allocate(me, it.file, both, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, bytes); break;
    case ZERO: allocate(me, it.file, both, FALLOC_FL_ZERO_RANGE, at, bytes); break;
    case CUT: MUST(ftruncate(both, at) == 0); break;
    case STORE:
    case STORE_ONCE: memcpy(mapped + it.first * WORDS, words, bytes); break;
    case READ_INTO:
        MUST(pwrite(scratch, words, bytes, 0) == bytes);
        MUST(pread(scratch, mapped + it.first * WORDS, bytes, 0) == bytes);
        break;
    case LOOK: {
        int cell = it.dice % SHARED;
        look(it.file, cell, it.dice / SHARED % 3, words);
        /* A word that is being written may be torn. */
        if (words[0] && !memcmp(words, words + 1, CELL - 8)) say("saw", it.file, cell, words[0]);
        break;
    }
    case DISTURB:
        if (it.dice % 4 == 0) MUST(posix_fadvise(both, 0, 0, POSIX_FADV_DONTNEED) == 0);
        if (it.dice % 4 == 1) MUST(sync_file_range(both, 0, 0, SYNC_FILE_RANGE_WRITE) == 0);
        if (it.dice % 4 == 2) MUST(madvise(mapped, CELLS * CELL, MADV_DONTNEED) == 0);
        if (it.dice % 4 == 3) MUST(close(open_numbered("data", it.file, O_RDWR)) == 0 || is_excused(it.file, both));
    }
    if (it.kind == STORE_ONCE) {
        begin_timing(me, it.file);
        MUST(munmap(mapped, CELLS * CELL) == 0);
        kills->timing[me] = 0;
    }
}

static void verify(int me, uint64_t number, uint64_t dice) {
    uint64_t found;
    struct stat status;
    if (me < FILES) {
        MUST(fstat(views[me].both, &status) == 0);
        if (status.st_size != model_cells[me] * CELL) FAIL("step %lu: file %d has %ld bytes", number, me, status.st_size);
    }
    for (int turn = 0; turn < 6; turn++) {
        int file = draw(&dice) % FILES, cell = draw(&dice) % CELLS, view = draw(&dice) % 3;
        if (cell < SHARED) cell += me - cell % WORKERS;
        if (owner(file, cell) == me && !agrees(file, cell, view, &found))
            FAIL("step %lu: view %d of file %d, cell %d has %lu, not %lu", number, view, file, cell, found, model[file][cell]);
    }
}

static void work(int me, uint64_t steps) {
    for (int file = 0; file < FILES; file++) {
        views[file].both = open_numbered("data", file, O_RDWR);
        views[file].reader = open_numbered("data", file, O_RDONLY);
        views[file].writer = open_numbered("data", file, O_WRONLY);
        views[file].map = map(file);
    }
    MUST(views[FILES - 1].writer < 64);
    scratch = open_numbered("scratch", me, O_RDWR | O_CREAT);
    int diary = open_numbered("progress", me, O_WRONLY);
    uint64_t begun = progress(me), found;
    for (uint64_t number = 1; number <= steps; number++) {
        struct step it = plan(me, number);
        note(it);
        if (number < begun) continue;
        /* If a killed worker's last write shows, then it must be there for good. */
        if (number > begun || it.kind > WRITE_ONLY || it.first >= SHARED || !agrees(it.file, it.first, 1, &found)) {
            MUST(pwrite(diary, &number, 8, 0) == 8);
            perform(me, it);
        }
        verify(me, number, it.dice);
        if (it.dice / 1024 % 16 == 0 || number == steps) say("done", me, 0, number);
    }
    exit(0);
}

static pid_t start(int me, uint64_t steps) {
    pid_t child = fork();
    MUST(child >= 0);
    if (child == 0) work(me, steps);
    return child;
}

static int has_ended(pid_t worker) {
    siginfo_t info = { 0 };
    MUST(waitid(P_PID, worker, &info, WEXITED | WNOHANG | WNOWAIT) == 0);
    return info.si_pid != 0;
}

static void doom(int me, pid_t worker) {
    kills->is_doomed[me] = 1;
    while (spares_times && kills->timing[me] && !has_ended(worker)) usleep(50);
    kill(worker, SIGKILL);
}

static void bury(int me) {
    if (kills->timing[me]) kills->spoilings[kills->timing[me] - 1]++;
    kills->timing[me] = kills->is_doomed[me] = 0;
}

static int run(uint64_t steps) {
    kills = mmap(0, sizeof *kills, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(kills != MAP_FAILED);
    spares_times = getenv("STORM_SPARES_TIMES") != 0;
    pid_t workers[WORKERS];
    int left = WORKERS, failed = 0, status;
    uint64_t dice = seed;
    for (int file = 0; file < FILES; file++) MUST(ftruncate(open_numbered("data", file, O_WRONLY | O_CREAT), SHARED * CELL) == 0);
    for (int me = 0; me < WORKERS; me++) close(open_numbered("progress", me, O_WRONLY | O_CREAT));
    for (int me = 0; me < WORKERS; me++) workers[me] = start(me, steps);
    while (left > 0) {
        usleep(draw(&dice) % 20000);
        int me = draw(&dice) % WORKERS;
        if (!workers[me]) continue;
        if (failed || !getenv("STORM_SPARES_WORKERS")) doom(me, workers[me]);
        MUST(waitpid(workers[me], &status, 0) > 0);
        bury(me);
        int is_killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
        failed |= !is_killed && status != 0;
        workers[me] = is_killed && !failed ? start(me, steps) : (left--, 0);
    }
    return failed;
}

/* Each byte must be from some step no older than the last that was revealed, or than the last call that had returned.
 * A store is no call, so it counts only once it has been revealed. */
static int check(void) {
    static uint64_t floor[FILES][CELLS], stored[FILES][CELLS * WORDS];
    static char is_explained[FILES][CELLS * CELL];
    uint64_t done[WORKERS] = { 0 }, begun[WORKERS], number, digest = 0;
    char what[8];
    int first, second;
    while (scanf("%7s %d %d %lu", what, &first, &second, &number) == 4) {
        if (what[0] == 'e') continue;
        uint64_t *bound = what[0] == 'd' ? &done[first] : &floor[first][second];
        if (number > *bound) *bound = number;
    }
    for (int file = 0; file < FILES; file++) {
        ssize_t bytes = read(open_numbered("data", file, O_RDONLY), stored[file], sizeof stored[file]);
        MUST(bytes >= SHARED * CELL);
        digest += bytes;
    }
    for (int me = 0; me < WORKERS; me++)
        if ((begun[me] = progress(me)) < done[me]) FAIL("worker %d printed step %lu, and is back at %lu", me, done[me], begun[me]);
    for (int pass = 0; pass < 2; pass++) {
        for (int file = 0; file < FILES; file++) {
            model_cells[file] = SHARED;
            for (int at = 0; pass == 1 && at < CELLS * CELL; at++)
                is_explained[file][at] = floor[file][at / CELL] == 0 && ((char *)stored[file])[at] == 0;
        }
        for (int me = 0; me < WORKERS; me++)
            for (number = 1; number <= begun[me]; number++) {
                struct step it = plan(me, number);
                note(it);
                int must_last = number <= done[me] || (number < begun[me] && it.kind <= CUT);
                for (int cell = it.first; cell < it.first + it.count; cell++) {
                    if (pass == 0 && must_last && number > floor[it.file][cell]) floor[it.file][cell] = number;
                    for (int at = cell * CELL; pass == 1 && number >= floor[it.file][cell] && at < (cell + 1) * CELL; at++)
                        is_explained[it.file][at] |= ((char *)stored[it.file])[at] == ((char *)&it.value)[at % 8];
                }
            }
    }
    for (int file = 0; file < FILES; file++)
        for (int at = 0; at < CELLS * CELL; at++) {
            if (!is_explained[file][at])
                FAIL("file %d, cell %d has %lu, but step %lu was to last", file, at / CELL, stored[file][at / 8], floor[file][at / CELL]);
            digest = digest * 31 + ((unsigned char *)stored[file])[at];
        }
    printf("%lx\n", digest);
    return 0;
}

int main(int count, char **arguments) {
    if (count < 3) FAIL("usage: storm run SEED STEPS, or storm check SEED");
    seed = atol(arguments[2]);
    return count == 4 ? run(atol(arguments[3])) : check();
}
