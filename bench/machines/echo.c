// A bare echo, which shows what the machines and their network can carry with no broker, TLS or disk.
//
//   cc -O2 -o echo echo.c
//   echo serve PORT
//   echo send PORT START SECONDS WRITES_A_SECOND BYTES CONNECTIONS_A_HOST HOST...
//
// The sender begins at the Unix time START, and writes to connections at random, on a fixed schedule. It prints one line of
// JSON with each host's round trips, from the scheduled time, in the buckets of crates/bench/src/measure/leaders.rs.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { EVENTS = 1024, BUCKETS = 80, MOST_IN_FLIGHT = 1 << 14, GRACE_US = 1000000 };

struct connection {
    int socket, host;
    uint64_t begun, ended, bytes_written, bytes_read;
    int64_t scheduled[MOST_IN_FLIGHT];
};

static char buffer[1 << 20];

static int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int bucket(int64_t micros) {
    uint64_t units = micros > 0 ? micros / 256 : 0;
    int shift = 61 - __builtin_clzll(units | 4);
    int index = 4 * shift + (units >> shift);
    return index < BUCKETS ? index : BUCKETS - 1;
}

static void watch(int poll, int socket, uint64_t token) {
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (epoll_ctl(poll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.u64 = token}})) err(1, "epoll_ctl");
}

static void serve(int port) {
    int poll = epoll_create1(0), listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    // As a node does (journal 1901).
    setsockopt(listener, IPPROTO_TCP, TCP_MAXSEG, &(int){8960}, sizeof(int));
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 4096)) err(1, "listening");
    watch(poll, listener, listener);
    for (struct epoll_event events[EVENTS];;) {
        for (int i = epoll_wait(poll, events, EVENTS, -1); i-- > 0;) {
            int socket = events[i].data.u64;
            if (socket == listener) {
                socket = accept(listener, NULL, NULL);
                watch(poll, socket, socket);
                continue;
            }
            ssize_t length = read(socket, buffer, sizeof buffer);
            if (length <= 0 || send(socket, buffer, length, MSG_NOSIGNAL) != length) close(socket);
        }
    }
}

static int dial(const char *host, const char *port) {
    struct addrinfo *found;
    if (getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET}, &found)) errx(1, "no host %s", host);
    int dialled = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(dialled, found->ai_addr, found->ai_addrlen)) err(1, "connecting to %s", host);
    freeaddrinfo(found);
    return dialled;
}

// What the socket does not take now goes with the connection's next write, or after its next read.
static void flush(struct connection *it, uint64_t bytes) {
    uint64_t unsent = it->begun * bytes - it->bytes_written;
    if (unsent == 0) return;
    ssize_t length = send(it->socket, buffer, unsent < sizeof buffer ? unsent : sizeof buffer, MSG_DONTWAIT);
    if (length < 0 && errno != EAGAIN) err(1, "sending");
    if (length > 0) it->bytes_written += length;
}

int main(int count, char **arguments) {
    if (count == 3 && !strcmp(arguments[1], "serve")) serve(atoi(arguments[2]));
    if (count < 9 || strcmp(arguments[1], "send")) errx(2, "the top of echo.c has the usage");
    int64_t start = atoll(arguments[3]) * 1000000, end = start + atoll(arguments[4]) * 1000000;
    int64_t rate = atoll(arguments[5]), bytes = atoll(arguments[6]), each = atoll(arguments[7]);
    if (rate < 1 || bytes < 1 || each < 1) errx(2, "the rate, the bytes and the connections must be positive");
    int hosts = count - 8, total = hosts * each, poll = epoll_create1(0);
    struct connection *all = calloc(total, sizeof *all);
    uint64_t(*waits)[BUCKETS] = calloc(hosts, sizeof *waits), sent = 0, answered = 0;
    for (int i = 0; i < total; i++) {
        all[i].host = i % hosts;
        all[i].socket = dial(arguments[8 + all[i].host], arguments[2]);
        watch(poll, all[i].socket, i);
    }
    if (now_us() > start) errx(1, "the start has passed");
    srandom(now_us());

    uint64_t planned = (end - start) / 1000000 * rate;
    for (struct epoll_event events[EVENTS]; answered < planned && now_us() < end + GRACE_US;) {
        for (int64_t now = now_us(), due; sent < planned && (due = start + sent * 1000000 / rate) <= now; sent++) {
            struct connection *it = &all[random() % total];
            if (it->begun - it->ended == MOST_IN_FLIGHT) continue;
            it->scheduled[it->begun++ % MOST_IN_FLIGHT] = due;
            flush(it, bytes);
        }
        for (int i = epoll_wait(poll, events, EVENTS, 1); i-- > 0;) {
            struct connection *it = &all[events[i].data.u64];
            ssize_t length = read(it->socket, buffer, sizeof buffer);
            if (length <= 0) errx(1, "%s has closed a connection", arguments[8 + it->host]);
            it->bytes_read += length;
            for (int64_t now = now_us(); it->ended < it->bytes_read / bytes; answered++)
                waits[it->host][bucket(now - it->scheduled[it->ended++ % MOST_IN_FLIGHT])]++;
            flush(it, bytes);
        }
    }

    printf("{\"start\":%s,\"rate\":%s,\"bytes\":%s,", arguments[3], arguments[5], arguments[6]);
    printf("\"unanswered\":%lu,\"hosts\":{", (unsigned long)(planned - answered));
    for (int host = 0; host < hosts; host++) {
        printf("%s\"%s\":", host ? "," : "", arguments[8 + host]);
        for (int i = 0; i < BUCKETS; i++) printf("%c%lu", i ? ',' : '[', (unsigned long)waits[host][i]);
        printf("]");
    }
    puts("}}");
}
