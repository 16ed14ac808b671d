// Tells a slow machine from a slow broker. Once a second, on each core in turn, this does four fixed pieces
// of work and prints the CPU time of each in microseconds. It takes about 0.3% of one core.
//
//     cc -O2 -fno-tree-vectorize -o /tmp/fixed-work scripts/fixed-work.c && /tmp/fixed-work
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { LINKS = 1 << 24, PACKET_BYTES = 512 };

static volatile uint64_t sink;

static void require(int holds, const char *what) {
    if (!holds) {
        perror(what);
        exit(1);
    }
}

// The CPU time since the last call.
static double lap(void) {
    static double last;
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    double before = last;
    last = now.tv_sec * 1e6 + now.tv_nsec / 1e3;
    return last - before;
}

// One cycle through more memory than the caches hold.
static uint32_t *chain(void) {
    uint32_t *next = malloc(LINKS * sizeof *next);
    require(next != NULL, "malloc");
    for (uint32_t at = 0; at < LINKS; at++) next[at] = at;
    for (uint32_t at = LINKS - 1; at > 0; at--) {
        uint32_t other = lrand48() % at, link = next[at];
        next[at] = next[other];
        next[other] = link;
    }
    return next;
}

static void loopback(int *from, int *to) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    require(!bind(listener, (void *)&address, length) && !listen(listener, 1), "listen");
    getsockname(listener, (void *)&address, &length);
    *from = socket(AF_INET, SOCK_STREAM, 0);
    require(!connect(*from, (void *)&address, length), "connect");
    *to = accept(listener, NULL, NULL);
    setsockopt(*from, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

// Independent chains fill a core, and so are slowed by whoever shares it.
static void calculate(void) {
    uint64_t values[6] = {1, 2, 3, 4, 5, 6};
    for (int round = 0; round < 200000; round++) {
#pragma GCC unroll 6
        for (int at = 0; at < 6; at++) {
            values[at] ^= values[at] << 13;
            values[at] ^= values[at] >> 7;
            values[at] += round;
        }
    }
    sink = values[0] + values[1] + values[2] + values[3] + values[4] + values[5];
}

int main(void) {
    uint32_t *next = chain(), link = 0;
    char packet[PACKET_BYTES] = {0};
    int from, to, cores = sysconf(_SC_NPROCESSORS_ONLN);
    loopback(&from, &to);
    puts("unix core arithmetic_us memory_us packets_us sleeps_us");
    for (int core = 0;; core = (core + 1) % cores) {
        cpu_set_t only;
        CPU_ZERO(&only);
        CPU_SET(core, &only);
        sched_setaffinity(0, sizeof only, &only);
        lap();
        calculate();
        double arithmetic = lap();
        for (int step = 0; step < 4000; step++) link = next[link];
        sink = link;
        double memory = lap();
        for (int sent = 0; sent < 100; sent++) {
            require(write(from, packet, sizeof packet) > 0 && read(to, packet, sizeof packet) > 0, "loopback");
        }
        double packets = lap();
        for (int slept = 0; slept < 30; slept++) usleep(300);
        printf("%ld %d %.0f %.0f %.0f %.0f\n", (long)time(NULL), core, arithmetic, memory, packets, lap());
        fflush(stdout);
        sleep(1);
    }
}
