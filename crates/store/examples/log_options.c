// Compares ways of writing a log, with nothing else around them. See journal 1450.
//
//   cc -O2 -pthread log_options.c -o log_options
//   ./log_options FOLDER WRITERS MB_PER_SECOND_EACH SECONDS WORDS
//
// WORDS may name: direct, dsync; sparse, fallocate, filler, recycled, zeroed; large; kick; paced.
// The load is open loop. Each batch has what has arrived since the last, up to 8 MiB.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define HAS(word) (strstr(words, word) != NULL)
#define MUST(it) if (!(it)) { perror(#it); exit(1); }
enum { MAX_BATCH = 8 << 20, REFILL = 512 << 10, SAMPLES = 1 << 22 };
static char *folder, *words, *bytes;
static double rate, seconds, start, took[SAMPLES];
static long segment, ring;
static _Atomic long samples, total;
static pthread_barrier_t barrier;
typedef struct { int id, next; sem_t wanted, ready; } Log;

static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void *prepare(void *argument) {
    Log *log = argument;
    for (long n = 0;; n++) {
        char name[999];
        sprintf(name, "%s/%d-%ld", folder, log->id, n % ring);
        if (!HAS("recycled") && !HAS("zeroed")) unlink(name);
        int fd = open(name, O_RDWR | O_CREAT | (HAS("direct") ? O_DIRECT : 0) | (HAS("dsync") ? O_DSYNC : 0), 0600);
        MUST(fd >= 0);
        if (HAS("sparse")) MUST(!ftruncate(fd, segment));
        if (HAS("fallocate")) MUST(!fallocate(fd, 0, 0, segment));
        if (HAS("zeroed")) MUST(!fallocate(fd, FALLOC_FL_ZERO_RANGE, 0, segment));
        if (HAS("recycled")) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
        MUST(!fdatasync(fd));
        log->next = fd;
        sem_post(&log->ready);
        sem_wait(&log->wanted);
    }
}

static void *write_log(void *argument) {
    Log *log = argument;
    for (long n = 0; n < ring; n++) {
        char name[999];
        sprintf(name, "%s/%d-%ld", folder, log->id, n);
        int fd = open(name, O_RDWR | O_CREAT | O_DIRECT, 0600);
        for (long at = 0; at < segment; at += MAX_BATCH) MUST(pwrite(fd, bytes, MAX_BATCH, at) == MAX_BATCH);
        fdatasync(fd), close(fd);
    }
    pthread_t preparer;
    pthread_create(&preparer, NULL, prepare, log);
    sem_wait(&log->ready), sem_post(&log->ready);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    long written = 0, at = segment, filled = 0;
    int fd = -1;
    for (double began; (began = now()) < start + seconds;) {
        long length = (began - start) * rate - written;
        if (length < 2048) { usleep((2048 - length) / rate * 1e6); continue; }
        if (length > MAX_BATCH) length = MAX_BATCH;
        written += length, length = (length + 511) / 512 * 512;
        if (at + length > segment) {
            close(fd), sem_wait(&log->ready);
            fd = log->next, at = filled = 0;
            sem_post(&log->wanted);
        }
        long end = HAS("direct") && HAS("recycled") ? at + length : (at + length + 4095) / 4096 * 4096;
        long from = HAS("direct") && !HAS("recycled") ? at / 4096 * 4096 : at;
        for (long piece = 256 << 10; HAS("kick") && end - from > 2 * piece;) {
            long to = (from / piece + 1) * piece;
            MUST(pwrite(fd, bytes + from - at, to - from, from) == to - from);
            sync_file_range(fd, from, to - from, SYNC_FILE_RANGE_WRITE);
            from = to;
        }
        MUST(pwrite(fd, bytes, end - from, from) == end - from);
        at += length;
        if (filled < end) filled = end;
        int refills = HAS("filler") && filled - at < 128 << 10;
        if (refills) { MUST(pwrite(fd, bytes, REFILL, filled) == REFILL); filled += REFILL; }
        if (!HAS("dsync")) MUST(!fdatasync(fd));
        if (refills) posix_fadvise(fd, end, 0, POSIX_FADV_DONTNEED);
        double time = took[samples++] = now() - began;
        if (HAS("paced") && time < 0.00095) usleep((0.00095 - time) * 1e6);
    }
    total += written;
    return NULL;
}

static double stolen(void) {
    long ticks = 0;
    FILE *file = fopen("/proc/stat", "r");
    MUST(fscanf(file, "cpu %*d %*d %*d %*d %*d %*d %*d %ld", &ticks) == 1);
    return fclose(file), ticks / 100.0;
}

int main(int count, char **arguments) {
    MUST(count == 6);
    int writers = atoi(arguments[2]);
    folder = arguments[1], rate = atof(arguments[3]) * 1e6, seconds = atof(arguments[4]), words = arguments[5];
    segment = (HAS("large") ? 128 : writers > 3 ? 8 : 32) << 20, ring = rate > 1e8 ? 3 : 2;
    bytes = aligned_alloc(4096, 2 * MAX_BATCH);
    for (long i = 0; i < MAX_BATCH / 2; i++) ((int *)bytes)[i] = random();
    pthread_barrier_init(&barrier, NULL, writers + 1);
    pthread_t threads[writers];
    for (int i = 0; i < writers; i++) {
        Log *log = calloc(1, sizeof *log);
        log->id = i, sem_init(&log->wanted, 0, 0), sem_init(&log->ready, 0, 0);
        pthread_create(&threads[i], NULL, write_log, log);
    }
    struct rusage a, b;
    pthread_barrier_wait(&barrier);
    double steal = stolen();
    getrusage(RUSAGE_SELF, &a), start = now();
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < writers; i++) pthread_join(threads[i], NULL);
    double time = now() - start;
    getrusage(RUSAGE_SELF, &b);
    double cpu = b.ru_stime.tv_sec - a.ru_stime.tv_sec + (b.ru_stime.tv_usec - a.ru_stime.tv_usec) / 1e6;
    qsort(took, samples, sizeof *took, order);
    printf("%dx%s %s: %.0fMB/s %.0f/s p50 %.2f p99 %.2f cpu %.2f x%.2f st %.1f\n", writers, arguments[3], words,
           total / time / 1e6, samples / time, took[samples / 2] * 1e3, took[samples * 99 / 100] * 1e3, cpu / time,
           (b.ru_oublock - a.ru_oublock) * 512.0 / total, (stolen() - steal) / time);
}
