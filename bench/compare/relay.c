// A bare relay: only the packets and syncs of Runnel's main job, with no Raft, index or checksums.
//
// Each of 300 agents is connected to every node. A node copies a 512 B send to the next two nodes of a ring.
// Once two of the three have synced it, it is acknowledged and delivered. The holder's commit is replicated
// likewise, but only ever rides with other traffic. Every process sleeps GATHER_US after each turn of its
// loop, so that work gathers. The result is one line of JSON.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define USAGE "usage: relay NODES MSGS_PER_S SECONDS GATHER_US NODE_CORES AGENT_CORES FOLDER"

enum {
  AGENTS = 300,
  GENERATORS = 6,  // Processes, which share the agents.
  MAX_NODES = 100,
  MAX_CONNECTIONS = MAX_NODES * AGENTS / GENERATORS,
  MAX_PENDING = 1 << 20,
  MAX_EVENTS = 512,
  REPLICAS = 3,
  QUORUM = 2,
  FIRST_PORT = 13000,
  BODY_BYTES = 512,
  READ_BYTES = 32 << 10,
  LOG_BYTES = 64 << 20,
  BUCKETS = 100000,
  BUCKET_US = 100,
  SECOND_US = 1000000,
  DRAIN_US = SECOND_US,
  MIN_GENERATOR_SLEEP_US = 100,
};

enum { SEND, COMMIT, APPEND, STORED, ACK, DELIVER };

typedef struct {
  uint8_t kind;
  bool is_commit;
  uint16_t from, holder, body_bytes;
  uint32_t id;
  int64_t scheduled_us;
} Frame;

typedef struct {
  char* bytes;
  int length, capacity;
} Buffer;

typedef struct {
  int socket;
  bool is_due;
  Buffer in, out;
} Connection;

// Mapped into every process.
static struct {
  _Atomic int64_t start_us, cpu_us, nodes_ready, sent, waits[BUCKETS];
}* shared;

static int nodes, rate, seconds, gather_us;

// ---- Time and connections, of which each process has its own.

static int poller, due_count;
static Connection connections[MAX_CONNECTIONS], *due[MAX_CONNECTIONS];

static int64_t clock_us(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * SECOND_US + time.tv_nsec / 1000;
}

static int64_t now_us(void) { return clock_us(CLOCK_MONOTONIC); }

// Returns the time at which the sending ends.
static int64_t wait_for_start(void) {
  while (!shared->start_us || now_us() < shared->start_us) usleep(1000);
  return shared->start_us + (int64_t)seconds * SECOND_US;
}

static void reserve(Buffer* buffer, int more) {
  if (buffer->length + more <= buffer->capacity) return;
  buffer->capacity = 2 * (buffer->length + more);
  if (!(buffer->bytes = realloc(buffer->bytes, buffer->capacity))) err(1, "realloc");
}

static void append(Buffer* buffer, Frame frame) {
  reserve(buffer, sizeof frame + frame.body_bytes);
  memcpy(buffer->bytes + buffer->length, &frame, sizeof frame);
  memset(buffer->bytes + buffer->length + sizeof frame, 7, frame.body_bytes);
  buffer->length += sizeof frame + frame.body_bytes;
}

static void consume(Buffer* buffer, int count) {
  buffer->length -= count;
  memmove(buffer->bytes, buffer->bytes + count, buffer->length);
}

static void make_due(Connection* connection) {
  if (!connection->is_due) due[due_count++] = connection;
  connection->is_due = true;
}

// A frame that is not urgent waits for one that is.
static void post(Connection* connection, Frame frame, bool is_urgent) {
  append(&connection->out, frame);
  if (is_urgent) make_due(connection);
}

static void flush(void) {
  int count = due_count;
  due_count = 0;
  for (int i = 0; i < count; i++) {
    Connection* connection = due[i];
    connection->is_due = false;
    int written = write(connection->socket, connection->out.bytes, connection->out.length);
    if (written > 0) consume(&connection->out, written);
    if (connection->out.length) make_due(connection);
  }
}

static void receive(Connection* connection, void (*handle)(Connection*, Frame)) {
  Buffer* in = &connection->in;
  reserve(in, READ_BYTES);
  int count = read(connection->socket, in->bytes + in->length, in->capacity - in->length), at = 0;
  if (count <= 0) return;
  in->length += count;
  for (Frame frame; in->length - at >= (int)sizeof frame; at += sizeof frame + frame.body_bytes) {
    memcpy(&frame, in->bytes + at, sizeof frame);
    if (in->length - at < (int)sizeof frame + frame.body_bytes) break;
    handle(connection, frame);
  }
  consume(in, at);
}

static void watch(Connection* connection, int socket) {
  connection->socket = socket;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  fcntl(socket, F_SETFL, O_NONBLOCK);
  epoll_ctl(poller, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.ptr = connection}});
}

static struct sockaddr_in address_of(int node) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(FIRST_PORT + node), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

// The caller's name is its place among the node's connections: the agents, and then the nodes.
static int dial(int node, int name) {
  struct sockaddr_in address = address_of(node);
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(fd, (void*)&address, sizeof address) || write(fd, &name, sizeof name) < 0) err(1, "dial");
  return fd;
}

// ---- A node: one thread for the network, and one for the disk.

static struct {
  Frame frame;
  int copies;
} pending[MAX_PENDING];

static int this_node, log_file, sync_wanted, sync_done;
static uint32_t next_id;
static Buffer filling, syncing;
static bool filling_is_urgent;

// The log is written beforehand, since a sync costs less where it has no blocks to allocate.
static void create_log(const char* folder) {
  static char page[4096];
  if ((log_file = open(folder, O_TMPFILE | O_WRONLY, 0600)) < 0) err(1, "%s", folder);
  for (int at = 0; at < LOG_BYTES; at += sizeof page)
    if (write(log_file, page, sizeof page) < 0) err(1, "write");
  if (fsync(log_file)) err(1, "fsync");
}

static void* run_disk(void* unused) {
  off_t at = 0;
  for (eventfd_t count; !eventfd_read(sync_wanted, &count); eventfd_write(sync_done, 1)) {
    if (at + syncing.length > LOG_BYTES) at = 0;
    if (pwrite(log_file, syncing.bytes, syncing.length, at) < 0 || fdatasync(log_file)) err(1, "log");
    at += syncing.length;
  }
  return unused;
}

static void count_copy(uint32_t id) {
  if (++pending[id % MAX_PENDING].copies != QUORUM) return;
  Frame frame = pending[id % MAX_PENDING].frame;
  frame.kind = DELIVER;
  if (!frame.is_commit) post(&connections[frame.holder], frame, true);
  post(&connections[frame.from], (Frame){.kind = ACK}, true);
}

static void handle_at_node(Connection* connection, Frame frame) {
  if (frame.kind == STORED) {
    count_copy(frame.id);
    return;
  }
  frame.from = connection - connections;
  if (frame.kind != APPEND) {
    frame.id = next_id++;
    pending[frame.id % MAX_PENDING].frame = frame;
    pending[frame.id % MAX_PENDING].copies = 0;
    Frame copy = frame;
    copy.kind = APPEND;
    for (int step = 1; step < REPLICAS; step++)
      post(&connections[AGENTS + (this_node + step) % nodes], copy, !frame.is_commit);
  }
  append(&filling, frame);
  filling_is_urgent |= !frame.is_commit;
}

static void start_sync(void) {
  Buffer empty = syncing;
  syncing = filling;
  filling = empty;
  filling_is_urgent = false;
  eventfd_write(sync_wanted, 1);
}

static void finish_sync(void) {
  eventfd_read(sync_done, &(eventfd_t){0});
  Frame frame;
  for (int at = 0; at < syncing.length; at += sizeof frame + frame.body_bytes) {
    memcpy(&frame, syncing.bytes + at, sizeof frame);
    if (frame.kind == APPEND)
      post(&connections[frame.from], (Frame){.kind = STORED, .id = frame.id}, !frame.is_commit);
    else
      count_copy(frame.id);
  }
  syncing.length = 0;
}

static void run_node(int node, int listener, const char* folder) {
  this_node = node;
  create_log(folder);
  for (int other = 0; other < node; other++) watch(&connections[AGENTS + other], dial(other, AGENTS + node));
  for (int callers = AGENTS + nodes - 1 - node, name; callers > 0; callers--) {
    int fd = accept(listener, NULL, NULL);
    if (read(fd, &name, sizeof name) != sizeof name || name < 0 || name >= AGENTS + nodes) errx(1, "no name");
    watch(&connections[name], fd);
  }
  sync_wanted = eventfd(0, 0);
  sync_done = eventfd(0, 0);
  epoll_ctl(poller, EPOLL_CTL_ADD, sync_done, &(struct epoll_event){EPOLLIN, {.ptr = NULL}});
  pthread_create(&(pthread_t){0}, NULL, run_disk, NULL);
  shared->nodes_ready++;

  int64_t end_us = wait_for_start(), cpu_before_us = clock_us(CLOCK_PROCESS_CPUTIME_ID);
  while (now_us() < end_us + DRAIN_US) {
    struct epoll_event events[MAX_EVENTS];
    for (int count = epoll_wait(poller, events, MAX_EVENTS, 10), i = 0; i < count; i++) {
      if (events[i].data.ptr)
        receive(events[i].data.ptr, handle_at_node);
      else
        finish_sync();
    }
    if (filling_is_urgent && !syncing.length) start_sync();
    flush();
    if (gather_us) usleep(gather_us);
  }
  shared->cpu_us += clock_us(CLOCK_PROCESS_CPUTIME_ID) - cpu_before_us;
}

// ---- A generator: Poisson sends, each timed from when it was scheduled.

static void handle_at_agent(Connection* connection, Frame frame) {
  if (frame.kind != DELIVER) return;
  int64_t bucket = (now_us() - frame.scheduled_us) / BUCKET_US;
  shared->waits[bucket < BUCKETS ? bucket : BUCKETS - 1]++;
  post(connection, (Frame){.kind = COMMIT, .is_commit = true}, true);
}

static void run_generator(int generator) {
  int agents = AGENTS / GENERATORS;
  for (int i = 0; i < agents * nodes; i++)
    watch(&connections[i], dial(i % nodes, generator * agents + i / nodes));
  srand48(generator);

  int64_t end_us = wait_for_start(), sent = 0;
  for (double next_us = shared->start_us; now_us() < end_us + DRAIN_US;) {
    struct epoll_event events[MAX_EVENTS];
    for (int count = epoll_wait(poller, events, MAX_EVENTS, 0), i = 0; i < count; i++)
      receive(events[i].data.ptr, handle_at_agent);
    for (int64_t turn_us = now_us(); next_us <= turn_us && next_us < end_us; sent++) {
      Frame send = {
          .kind = SEND, .holder = lrand48() % AGENTS, .body_bytes = BODY_BYTES, .scheduled_us = next_us};
      post(&connections[lrand48() % (agents * nodes)], send, true);
      next_us -= log(1 - drand48()) * SECOND_US * GENERATORS / rate;
    }
    flush();
    usleep(gather_us > MIN_GENERATOR_SLEEP_US ? gather_us : MIN_GENERATOR_SLEEP_US);
  }
  shared->sent += sent;
}

// ---- The run.

// Returns true in a new process, which is confined to `cores`, such as "2,3", and ends with this one.
static bool fork_onto(char* cores) {
  pid_t child = fork();
  if (child < 0) err(1, "fork");
  if (child) return false;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (char* core; (core = strsep(&cores, ","));) CPU_SET(atoi(core), &set);
  if (sched_setaffinity(0, sizeof set, &set)) err(1, "cores");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  poller = epoll_create1(0);
  return true;
}

static int listen_as(int node) {
  struct sockaddr_in address = address_of(node);
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(fd, (void*)&address, sizeof address) || listen(fd, SOMAXCONN)) err(1, "listen");
  return fd;
}

// A message that never arrived waited 1e9 ms, as in Runnel's own reports.
static double quantile_ms(double share) {
  int64_t seen = 0;
  for (int bucket = 0; bucket < BUCKETS; bucket++)
    if ((seen += shared->waits[bucket]) >= share * shared->sent) return (bucket + 1) * BUCKET_US / 1e3;
  return 1e9;
}

static void report(void) {
  int64_t delivered = 0;
  for (int bucket = 0; bucket < BUCKETS; bucket++) delivered += shared->waits[bucket];
  if (!delivered) errx(1, "nothing was delivered");
  printf(
      "{\"offered_per_s\": %.1f, \"delivered_per_s\": %.1f, \"p50_ms\": %.1f, \"p99_ms\": %.1f, "
      "\"cpu_us_per_msg\": %.1f, \"rss_bytes_per_channel_replica\": null}\n",
      (double)shared->sent / seconds, (double)delivered / seconds, quantile_ms(0.5), quantile_ms(0.99),
      (double)shared->cpu_us / delivered);
}

int main(int argc, char** argv) {
  if (argc != 8) errx(2, USAGE);
  nodes = atoi(argv[1]), rate = atoi(argv[2]), seconds = atoi(argv[3]), gather_us = atoi(argv[4]);
  if (nodes < REPLICAS || nodes > MAX_NODES || rate < 1 || seconds < 1) errx(2, USAGE);
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  signal(SIGPIPE, SIG_IGN);

  for (int node = 0; node < nodes; node++) {
    int listener = listen_as(node);
    if (fork_onto(argv[5])) return run_node(node, listener, argv[7]), 0;
  }
  for (int generator = 0; generator < GENERATORS; generator++)
    if (fork_onto(argv[6])) return run_generator(generator), 0;

  for (; shared->nodes_ready < nodes; usleep(10000))
    if (waitpid(-1, NULL, WNOHANG) > 0) errx(1, "a process ended before the start");
  shared->start_us = now_us() + SECOND_US / 2;
  for (int status; wait(&status) > 0;)
    if (status) errx(1, "a process failed");
  report();
}
