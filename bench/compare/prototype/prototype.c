// A yardstick: the least that a node can do for Runnel's main job, on several threads.
//
// It speaks enough of client protocol 2 for `runnel bench`, so it can be compared with Runnel under the same load.
// For each call it parses the frame, checksums the message, appends it to the log, replicates it, waits for
// `fdatasync` on two nodes of three, looks the channel up by name, notes the message's position and place in the log,
// remembers the outcome in the caller's session, answers, and delivers to the holder. Followers verify each checksum
// and apply each call as the leader does. Commits take the same way as sends.
//
// IT IS NOT A BROKER. It has no elections, recovery, index, checkpoints, reclaiming, reads, credit, limits or TLS.
// It trusts its input. Its log is one prewritten file, which it overwrites in a circle.
//
// Each worker thread leads one replication group, which has several shards, and follows the workers of the same number
// on the other two nodes. A node has one log thread, whose sync all workers share.
//
// usage: prototype serve NODE FOLDER    NODE is 0, 1 or 2; the script `run` starts all three
//   WORKERS   5      worker threads in each node
//   PACE      2000   a worker reads its clients once in this many microseconds; peers and the disk are served at once
//   DIRECT    0      1 gives each worker an address of its own; 0 gives the node one, and workers hand calls to each other
//   UNCACHED  1      1 writes the log with O_DIRECT; 0 writes it through the page cache
//   APPLY     1      0 makes followers only store entries, to show what their applying costs
//   CHANNELS  1200000
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <malloc.h>
#include <netinet/tcp.h>
#include <nmmintrin.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;

enum { NODES = 3, SHARDS = 72, MAX_WORKERS = 8, MAX_FDS = 8192, OUTCOMES = 8, UNAPPLIED = 1 << 14, LOOK_AHEAD = 12 };
enum { BLOCK = 4096, LOG_BUFFER = 64 << 20, LOG_FILE = 256 << 20 };
static int NODE, WORKERS, PACE, DIRECT, UNCACHED, APPLY, CHANNELS;

// ---- Small tools

static int env(char *name, int otherwise) { char *v = getenv(name); return v && *v ? atoi(v) : otherwise; }
static void die(char *why) { perror(why); exit(1); }
static u64 now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }

static void *huge_pages(size_t bytes) {
  void *p = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(p, bytes, MADV_HUGEPAGE);
  return p;
}

static inline u32 crc32c(const u8 *p, int n) {
  u64 crc = ~0u, word;
  for (; n >= 8; p += 8, n -= 8) memcpy(&word, p, 8), crc = _mm_crc32_u64(crc, word);
  while (n--) crc = _mm_crc32_u8(crc, *p++);
  return ~crc;
}

typedef struct { u8 *p; int n, cap; } Buf;
// Makes room for `n` more bytes, and says where they go.
static inline u8 *room(Buf *b, int n) {
  if (b->n + n > b->cap) b->p = realloc(b->p, b->cap = 2 * (b->n + n));
  return b->p + b->n;
}
static inline void add(Buf *b, const void *bytes, int n) { memcpy(room(b, n), bytes, n), b->n += n; }
static void consume(Buf *b, int n) { if (n > 0) memmove(b->p, b->p + n, b->n -= n); }

// Protocol Buffers, by hand.
static inline u8 *put(u8 *p, u64 v) { for (; v > 127; v >>= 7) *p++ = v | 128; *p++ = v; return p; }
static inline u8 *put_field(u8 *p, int field, u64 v) { return put(put(p, field << 3), v); }
static inline u8 *put_length(u8 *p, int field, u64 n) { return put(put(p, field << 3 | 2), n); }
static inline u8 *put_bytes(u8 *p, int field, const u8 *bytes, int n) { return mempcpy(put_length(p, field, n), bytes, n); }
static inline int width(u64 v) { int n = 1; for (; v > 127; v >>= 7) n++; return n; }
static inline u64 get(u8 **p) {
  u64 v = 0;
  for (int shift = 0;; shift += 7) { u8 b = *(*p)++; v |= (u64)(b & 127) << shift; if (b < 128) return v; }
}
static inline int get_field(u8 **p, u64 *v, u8 **bytes) {
  u64 tag = get(p);
  if ((tag & 7) == 5) *v = 0, *p += 4;
  else *v = get(p);
  if ((tag & 7) == 2) *bytes = *p, *p += *v;
  return tag >> 3;
}
// Visits each field as `f`, with its value or length `v` and its bytes `s`.
#define EACH(bytes, length) \
  for (u8 *p = (bytes), *e = p + (length), *s = 0; p < e;) \
    for (u64 v, f = get_field(&p, &v, &s), once = 1; once; once = 0)

// ---- What a node keeps

// A call in the log. The channel's name follows, and then a send's body or a commit's token and position.
enum { SEND = 8, COMMIT = 9, ATTACH = 10, INSPECT = 17, DESCRIBE = 21, RELEASE = 41 };
typedef struct __attribute__((packed)) { u32 crc, length, hash, number; u16 session; u8 shard, kind, name_length; } Record;
// What workers of different nodes tell each other: an entry of `length` bytes, or with a length of 0 an acknowledgment.
typedef struct __attribute__((packed)) { u64 length, index, committed, time; } Header;
typedef struct { u8 *records; u64 length, time, place; } Entry;

typedef struct { u32 hash, token; u16 holder; u8 name_length, name[45]; u64 last, committed, places[7]; } Channel;
typedef struct { u64 outcomes[OUTCOMES]; } Session;

// One replica of a replication group.
typedef struct {
  Channel *table;
  Session *sessions;
  u32 mask, tokens;
  u64 last, synced, committed, applied, acknowledged[NODES];
  Entry entries[UNAPPLIED];
} Replica;

typedef struct { int owner, greeted, dirty, frame_at; Buf in, out; } __attribute__((aligned(64))) Connection;
static Connection connections[MAX_FDS];

// A call for another worker's shard, or an event for another worker's connection. Its bytes follow.
typedef struct __attribute__((packed)) { u32 length; u16 fd, is_call; } Parcel;

typedef struct {
  int id, urgent_epoll, client_epoll, waker, listener, peers[NODES], dirty[MAX_FDS], dirty_count;
  Buf batch, outbox[MAX_WORKERS], taken, scratch;
  int has_calls_for[MAX_WORKERS];
  Replica replicas[NODES];
  pthread_mutex_t inbox_lock __attribute__((aligned(64)));
  Buf inbox;
} Worker;
static Worker workers[MAX_WORKERS];

static int node_of(int shard) { return (shard - 1) % NODES; }
static int worker_of(int shard) { return (shard - 1) / NODES % WORKERS; }
static int address_of(int node, int worker) { return DIRECT ? node * WORKERS + worker : node; }
static void wake(Worker *w) { eventfd_write(w->waker, 1); }

// ---- The log: workers fill one buffer while the log thread syncs the other

static struct {
  pthread_mutex_t lock;
  pthread_cond_t filled, emptied;
  u8 *filling, *syncing;
  u64 length, end;
  _Atomic u64 synced;
  int fd, waiting_workers;
} journal = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, PTHREAD_COND_INITIALIZER};

// Returns the place in the log at which the entry ends.
static u64 log_append(Worker *w, Header *header, u8 *records) {
  u64 length = sizeof *header + header->length;
  pthread_mutex_lock(&journal.lock);
  while (journal.length + length > LOG_BUFFER) pthread_cond_wait(&journal.emptied, &journal.lock);
  memcpy(mempcpy(journal.filling + journal.length, header, sizeof *header), records, header->length);
  journal.length += length, journal.waiting_workers |= 1 << w->id;
  u64 end = journal.end += length;
  pthread_mutex_unlock(&journal.lock);
  pthread_cond_signal(&journal.filled);
  return end;
}

static void *run_log(void *unused) {
  prctl(PR_SET_NAME, "log");
  for (u64 offset = 0;;) {
    pthread_mutex_lock(&journal.lock);
    while (!journal.length) pthread_cond_wait(&journal.filled, &journal.lock);
    u8 *bytes = journal.filling;
    u64 length = (journal.length + BLOCK - 1) / BLOCK * BLOCK, end = journal.end, waiting = journal.waiting_workers;
    journal.filling = journal.syncing, journal.syncing = bytes, journal.length = journal.waiting_workers = 0;
    pthread_mutex_unlock(&journal.lock);
    pthread_cond_broadcast(&journal.emptied);
    if (offset + length > LOG_FILE) offset = 0;
    if (pwrite(journal.fd, bytes, length, offset) != length || fdatasync(journal.fd)) die("the log");
    offset += length, journal.synced = end;
    for (int i = 0; i < WORKERS; i++) if (waiting >> i & 1) wake(&workers[i]);
  }
}

static void open_log(char *folder) {
  char path[999];
  snprintf(path, sizeof path, "%s/log.%d", folder, NODE);
  journal.fd = open(path, O_CREAT | O_WRONLY | (UNCACHED ? O_DIRECT : 0), 0600);
  journal.filling = huge_pages(LOG_BUFFER), journal.syncing = huge_pages(LOG_BUFFER);
  for (int at = 0, piece = UNCACHED ? 4 << 20 : 64 << 10; at < LOG_FILE; at += piece)
    if (pwrite(journal.fd, journal.filling, piece, at) != piece) die(path);
  fsync(journal.fd);
}

// ---- Events for clients

// Says where to write `n` bytes of events for a connection: in its open frame, or in a parcel for its worker.
static inline u8 *emit(Worker *w, int fd, int n) {
  static __thread signed char owners[MAX_FDS];
  Connection *c = &connections[fd];
  if (!owners[fd]) owners[fd] = c->owner + 1;
  if (owners[fd] - 1 != w->id) {
    Buf *box = &w->outbox[owners[fd] - 1];
    add(box, &(Parcel){n, fd, 0}, sizeof(Parcel));
    room(box, n);
    return box->p + (box->n += n) - n;
  }
  room(&c->out, n + 4);
  if (!c->dirty) c->dirty = 1, w->dirty[w->dirty_count++] = fd;
  if (c->frame_at < 0) c->frame_at = c->out.n, c->out.n += 4;
  return c->out.p + (c->out.n += n) - n;
}

// Begins an event of `kind` whose content has `n` bytes.
static inline u8 *begin_event(Worker *w, int fd, int kind, int n) {
  int event = 1 + width(n) + n;
  return put_length(put_length(emit(w, fd, 1 + width(event) + event), 1, event), kind, n);
}

static inline int position_length(u64 seq) { return 3 + width(seq); }
static inline u8 *put_position(u8 *p, int field, u64 seq) { return put_field(put_field(put_length(p, field, position_length(seq)), 1, 1), 2, seq); }

static inline u8 *begin_answer(Worker *w, Record *r, int n) {
  return put_field(put_field(begin_event(w, r->session, 1, 3 + width(r->number) + n), 1, r->shard), 2, r->number);
}

static inline void deliver(Worker *w, Record *r, Channel *ch, u64 time, u8 *body, int n) {
  int message = 2 + position_length(ch->last) + 1 + width(time) + 1 + width(n) + n;
  u8 *p = begin_event(w, ch->holder, 2, 3 + width(ch->token) + 1 + width(message) + message);
  p = put_length(put_field(put_field(p, 1, r->shard), 2, ch->token), 3, message);
  put_bytes(put_field(put_position(p, 1, ch->last), 2, time), 3, body, n);
}

static void write_to_clients(Worker *w) {
  int count = w->dirty_count;
  w->dirty_count = 0;
  for (int i = 0; i < count; i++) {
    Connection *c = &connections[w->dirty[i]];
    if (c->frame_at >= 0) *(u32 *)(c->out.p + c->frame_at) = htonl(c->out.n - c->frame_at - 4);
    c->frame_at = -1;
    consume(&c->out, send(w->dirty[i], c->out.p, c->out.n, MSG_NOSIGNAL));
    if ((c->dirty = c->out.n > 0)) w->dirty[w->dirty_count++] = w->dirty[i];
  }
}

// ---- Applying

static inline Channel *find(Replica *replica, Record *r) {
  for (u32 at = r->hash;; at++) {
    Channel *ch = &replica->table[at & replica->mask];
    if (!ch->name_length) ch->hash = r->hash, memcpy(ch->name, r + 1, ch->name_length = r->name_length);
    if (ch->hash == r->hash && ch->name_length == r->name_length && !memcmp(ch->name, r + 1, r->name_length)) return ch;
  }
}

static inline Session *session_of(Replica *replica, Record *r) {
  return &replica->sessions[r->session * (SHARDS / NODES / WORKERS + 1) + (r->shard - 1) / NODES / WORKERS];
}

static inline u8 *prefetch(Replica *replica, u8 *at) {
  Record *r = (Record *)at;
  u8 *slot = (u8 *)&replica->table[r->hash & replica->mask];
  __builtin_prefetch(slot), __builtin_prefetch(slot + 64, 1), __builtin_prefetch(session_of(replica, r), 1);
  return at + r->length;
}

static void apply(Worker *w, Replica *replica, Entry *entry, int leads) {
  u8 *end = entry->records + entry->length, *ahead = entry->records;
  for (int i = 0; i < LOOK_AHEAD && ahead < end; i++) ahead = prefetch(replica, ahead);
  for (u8 *at = entry->records; at < end; at += ((Record *)at)->length) {
    if (ahead < end) ahead = prefetch(replica, ahead);
    Record *r = (Record *)at;
    if (r->kind == RELEASE) {
      if (leads) put_length(begin_answer(w, r, 2), 4, 0);
      continue;
    }
    Channel *ch = find(replica, r);
    u8 *content = (u8 *)(r + 1) + r->name_length;
    if (r->kind == SEND) {
      ch->places[++ch->last % 7] = entry->place - (end - at);
      if (leads) put_position(begin_answer(w, r, 2 + position_length(ch->last)), 3, ch->last);
      if (leads && ch->holder) deliver(w, r, ch, entry->time, content, at + r->length - content);
    } else if (r->kind == COMMIT) {
      u64 token = get(&content), seq = get(&content);
      int is_valid = token == ch->token && r->session == ch->holder && seq <= ch->last;
      if (is_valid) ch->committed = seq;
      if (leads) put_length(begin_answer(w, r, 2), is_valid ? 4 : 11, 0);
    } else if (r->kind == INSPECT) {
      u8 info[64], *p = put_length(put_position(put_field(info, 2, 1), 4, ch->last), 6, 2 + position_length(ch->committed) + 1 + width(ch->last - ch->committed));
      p = put_field(put_position(p, 2, ch->committed), 3, ch->last - ch->committed);
      if (!ch->last) p = info;  // A channel is born of its first message.
      if (leads) put_bytes(begin_answer(w, r, 2 + (p - info)), 8, info, p - info);
    } else {
      ch->token = ++replica->tokens, ch->holder = r->session;
      if (leads) put_field(put_length(begin_answer(w, r, 3 + width(ch->token)), 5, 1 + width(ch->token)), 1, ch->token);
    }
    session_of(replica, r)->outcomes[r->number % OUTCOMES] = (u64)r->number << 32 | (u32)ch->last;
  }
}

// ---- Replication

static void store(Worker *w, Replica *replica, Header *header, u8 *records) {
  if (header->index - replica->applied >= UNAPPLIED) die("too many entries are unapplied");
  u8 *copy = memcpy(malloc(header->length), records, header->length);
  replica->entries[(replica->last = header->index) % UNAPPLIED] = (Entry){copy, header->length, header->time, log_append(w, header, records)};
}

static void write_to_peers(Worker *w) {
  for (int node = 0; node < NODES; node++) {
    Buf *out = &connections[w->peers[node]].out;
    if (node != NODE && out->n) consume(out, send(w->peers[node], out->p, out->n, MSG_NOSIGNAL));
  }
}

static void propose(Worker *w) {
  Replica *own = &w->replicas[NODE];
  Header header = {w->batch.n, own->last + 1, own->committed, time(0) * 1000};
  store(w, own, &header, w->batch.p);
  for (int node = 0; node < NODES; node++) {
    Buf *out = &connections[w->peers[node]].out;
    if (node != NODE) add(out, &header, sizeof header), add(out, w->batch.p, w->batch.n);
  }
  w->batch.n = 0;
}

static void read_peer(Worker *w, int node) {
  Buf *in = &connections[w->peers[node]].in;
  int got = recv(w->peers[node], room(in, 4 << 20), 4 << 20, 0), at = 0;
  if (got == 0) exit(0);
  for (in->n += got > 0 ? got : 0; in->n - at >= sizeof(Header);) {
    Header *header = (Header *)(in->p + at);
    u8 *records = (u8 *)(header + 1);
    if (in->n - at < sizeof *header + header->length) break;
    at += sizeof *header + header->length;
    if (!header->length) { w->replicas[NODE].acknowledged[node] = header->index; continue; }
    for (u8 *p = records; p < records + header->length; p += ((Record *)p)->length)
      if (((Record *)p)->crc != crc32c(p + 4, ((Record *)p)->length - 4)) die("a wrong checksum");
    store(w, &w->replicas[node], header, records);
    w->replicas[node].committed = header->committed;
  }
  consume(in, at);
}

// Acknowledges what has been synced, and commits what two nodes have synced.
static void note_progress(Worker *w) {
  u64 synced = journal.synced;
  for (int node = 0; node < NODES; node++) {
    Replica *replica = &w->replicas[node];
    u64 before = replica->synced;
    while (replica->synced < replica->last && replica->entries[(replica->synced + 1) % UNAPPLIED].place <= synced) replica->synced++;
    if (node != NODE && replica->synced > before) add(&connections[w->peers[node]].out, &(Header){0, replica->synced}, sizeof(Header));
  }
  Replica *own = &w->replicas[NODE];
  u64 a = own->synced, b = own->acknowledged[(NODE + 1) % NODES], c = own->acknowledged[(NODE + 2) % NODES];
  own->committed = a > b ? (b > c ? b : a > c ? c : a) : (a > c ? a : b > c ? c : b);
}

static void apply_committed(Worker *w, int node) {
  for (Replica *replica = &w->replicas[node]; replica->applied < replica->committed;) {
    Entry *entry = &replica->entries[++replica->applied % UNAPPLIED];
    if (node == NODE || APPLY) apply(w, replica, entry, node == NODE);
    free(entry->records);
  }
}

// ---- Calls from clients

static void admit(Worker *w, int fd, u8 *call, int length) {
  Record *r = (Record *)room(&w->batch, length + 64);
  u8 *name = 0, *content = 0;
  u64 token = 0, content_length = 0;
  r->name_length = 0;
  EACH(call, length) {
    if (f == 1) r->shard = v;
    else if (f == 2) r->number = v;
    else if (f == 5) name = s, r->name_length = v;
    else if (f == 7) token = v;
    else if ((f >= SEND && f <= ATTACH) || f == INSPECT || f == RELEASE) r->kind = f, content = s, content_length = v;
  }
  u8 *end = mempcpy(r + 1, name, r->name_length);
  EACH(content, content_length) {
    if (r->kind == SEND && f == 1) end = mempcpy(end, s, v);
    if (r->kind == COMMIT && f == 2) end = put(put(end, token), v);
  }
  r->session = fd, r->length = end - (u8 *)r, r->hash = crc32c(name, r->name_length) * 0x9E3779B97F4A7C15 >> 32;
  r->crc = crc32c((u8 *)r + 4, r->length - 4);
  w->batch.n += r->length;
}

// The cluster never changes, and its only topic is `chat`.
static u8 *put_cluster(u8 *p, int field) {
  u8 cluster[3000], item[64], *c = put_length(put_field(cluster, 2, 1), 4, 0);
  for (int member = 0; member <= address_of(NODES - 1, WORKERS - 1); member++) {
    char text[32];
    int length = sprintf(text, "127.0.0.%d:21000", member + 2);
    c = put_bytes(c, 3, item, put_bytes(put_field(item, 1, member + 1), 2, (u8 *)text, length) - item);
  }
  for (u64 shard = 1; shard <= SHARDS; shard++) {
    u32 first_hash = ((shard - 1) << 32) / SHARDS;
    c = put_bytes(c, 4, item, (u8 *)mempcpy(put(put_field(item, 1, shard), 2 << 3 | 5), &first_hash, 4) - item);
  }
  c = put_bytes(c, 5, item, put_field(put_bytes(item, 2, (u8 *)"chat", 4), 3, 3600000) - item);
  return put_bytes(p, field, cluster, c - cluster);
}

static void welcome(Worker *w, int fd) {
  u8 content[4096], item[32], *p = put_cluster(put_field(content, 1, address_of(NODE, w->id) + 1), 2);
  for (u64 shard = 0; shard <= SHARDS; shard++) {
    int leader = shard ? address_of(node_of(shard), worker_of(shard)) + 1 : 1;
    p = put_bytes(p, 3, item, put_field(put_field(put_field(item, 1, shard), 2, 1), 3, leader) - item);
  }
  memcpy(begin_event(w, fd, 7, p - content), content, p - content);
}

// The generator asks only whether every shard has a leader.
static void tell_status(Worker *w, int fd) {
  u8 content[1024], item[32], *p = content;
  for (int shard = 0; shard <= SHARDS; shard++) p = put_bytes(p, 5, item, put_field(put_field(item, 1, shard), 2, 1) - item);
  memcpy(begin_event(w, fd, 10, p - content), content, p - content);
}

static void open_shard(Worker *w, int fd, u8 *open, int length) {
  u8 content[64], *end = put_field(content, 2, 1);
  EACH(open, length) if (f == 1 || f == 3) end = put_field(end, f == 1 ? 1 : 4, v);
  memcpy(begin_event(w, fd, 4, end - content), content, end - content);
}

// Answers `describe`, and pretends to have done any other call for the control group.
static void administer(Worker *w, int fd, u8 *call, int length) {
  u8 content[4096], *end = content;
  int describes = 0;
  EACH(call, length) { if (f == 2) end = put_field(end, 2, v); describes |= f == DESCRIBE; }
  end = describes ? put_cluster(end, 10) : put_length(end, 4, 0);
  memcpy(begin_event(w, fd, 1, end - content), content, end - content);
}

static void on_request(Worker *w, int fd, u8 *request) {
  u8 *bytes = 0;
  u64 length;
  int kind = get_field(&request, &length, &bytes);
  if (kind == 4) welcome(w, fd);
  else if (kind == 3) open_shard(w, fd, bytes, length);
  else if (kind == 5) begin_event(w, fd, 9, 0);
  else if (kind == 6) tell_status(w, fd);
  else if (kind == 1 && bytes[0] != 1 << 3) administer(w, fd, bytes, length);
  else if (kind == 1) {
    int leader = worker_of(bytes[1]);  // A call begins with its shard, which takes one byte.
    if (leader == w->id) return admit(w, fd, bytes, length);
    add(&w->outbox[leader], &(Parcel){length, fd, 1}, sizeof(Parcel));
    add(&w->outbox[leader], bytes, length);
    w->has_calls_for[leader] = 1;
  }
}

// Reads into one buffer that stays in the processor's cache. A connection keeps only an incomplete frame.
static void read_client(Worker *w, int fd) {
  Connection *c = &connections[fd];
  Buf *in = &w->scratch;
  in->n = 0;
  if (c->in.n) add(in, c->in.p, c->in.n), c->in.n = 0;
  int got = recv(fd, room(in, 256 << 10), 256 << 10, 0), at = c->greeted ? 0 : 8;
  // The socket is left open, because its number stands for its session.
  if (got <= 0) { epoll_ctl(w->client_epoll, EPOLL_CTL_DEL, fd, 0); return; }
  for (in->n += got, c->greeted = 1; in->n - at >= 4;) {
    int length = ntohl(*(u32 *)(in->p + at));
    if (in->n - at < 4 + length) break;
    EACH(in->p + at + 4, length) on_request(w, fd, s);
    at += 4 + length;
  }
  if (at < in->n) add(&c->in, in->p + at, in->n - at);
}

static void watch(int epoll, int fd, int tag) { epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = tag}}); }
static int tuned(int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  fcntl(fd, F_SETFL, O_NONBLOCK);
  return fd;
}

static void read_clients(Worker *w) {
  struct epoll_event events[1024];
  for (int i = 0, count = epoll_wait(w->client_epoll, events, 1024, 0); i < count; i++) {
    if (events[i].data.fd != w->listener) { read_client(w, events[i].data.fd); continue; }
    for (int fd; (fd = accept(w->listener, 0, 0)) >= 0; watch(w->client_epoll, tuned(fd), fd)) {
      if (fd >= MAX_FDS) die("too many connections");
      connections[fd] = (Connection){.owner = w->id, .frame_at = -1};
    }
  }
}

// ---- Hand-offs between workers, a batch at a time

// Calls wake their worker. Events wait for its next pass over its clients, so that one write carries those of all workers.
static void post_parcels(Worker *w) {
  for (int i = 0; i < WORKERS; i++) {
    if (!w->outbox[i].n) continue;
    pthread_mutex_lock(&workers[i].inbox_lock);
    add(&workers[i].inbox, w->outbox[i].p, w->outbox[i].n);
    pthread_mutex_unlock(&workers[i].inbox_lock);
    if (w->has_calls_for[i]) wake(&workers[i]);
    w->outbox[i].n = w->has_calls_for[i] = 0;
  }
}

static void take_parcels(Worker *w) {
  pthread_mutex_lock(&w->inbox_lock);
  Buf taken = w->inbox;
  w->inbox = w->taken;
  pthread_mutex_unlock(&w->inbox_lock);
  for (u8 *at = taken.p; at < taken.p + taken.n;) {
    Parcel *parcel = (Parcel *)at;
    u8 *bytes = (u8 *)(parcel + 1);
    if (parcel->is_call) admit(w, parcel->fd, bytes, parcel->length);
    else memcpy(emit(w, parcel->fd, parcel->length), bytes, parcel->length);
    at = bytes + parcel->length;
  }
  w->taken = (Buf){taken.p, 0, taken.cap};
}

// ---- A worker

static struct sockaddr_in address(int index, int port) { return (struct sockaddr_in){AF_INET, htons(port), {htonl(0x7f000002 + index)}}; }

static int listen_on(struct sockaddr_in at) {
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int));
  if (bind(fd, (void *)&at, sizeof at) || listen(fd, 4096)) die("listen");
  return fd;
}

// Of each two nodes, the one with the lower number listens.
static int link_to(Worker *w, int node) {
  struct sockaddr_in at = address(node < NODE ? node : NODE, 22000 + w->id * NODES + (node < NODE ? NODE : node));
  if (node > NODE) return accept(listen_on(at), 0, 0);
  for (int tries = 0; tries < 3000; tries++, usleep(10000)) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (!connect(fd, (void *)&at, sizeof at)) return fd;
    close(fd);
  }
  return die("connect"), -1;
}

static void set_up(Worker *w) {
  w->urgent_epoll = epoll_create(1), w->client_epoll = epoll_create(1);
  epoll_ctl(w->urgent_epoll, EPOLL_CTL_ADD, w->waker, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = NODE}});
  for (int node = 0; node < NODES; node++) {
    Replica *replica = &w->replicas[node];
    for (replica->mask = 1023; replica->mask < 2 * CHANNELS / NODES / WORKERS;) replica->mask = replica->mask * 2 + 1;
    replica->table = huge_pages((replica->mask + 1L) * sizeof(Channel));
    replica->sessions = huge_pages(MAX_FDS * SHARDS * sizeof(Session));
    if (node != NODE) watch(w->urgent_epoll, w->peers[node] = tuned(link_to(w, node)), node);
  }
  w->listener = tuned(listen_on(address(address_of(NODE, w->id), 21000)));
  watch(w->client_epoll, w->listener, w->listener);
  printf("ready\n"), fflush(stdout);
}

static void *run_worker(void *argument) {
  Worker *w = argument;
  prctl(PR_SET_NAME, "worker"), prctl(PR_SET_TIMERSLACK, 1000);
  set_up(w);
  for (u64 clients_due = 0;;) {
    struct epoll_event events[NODES];
    u64 time = now();
    struct timespec rest = {0, clients_due > time ? (clients_due - time) * 1000 : 0};
    for (int i = 0, count = epoll_pwait2(w->urgent_epoll, events, NODES, &rest, 0); i < count; i++)
      if (events[i].data.fd != NODE) read_peer(w, events[i].data.fd);
    int is_due = (time = now()) >= clients_due;
    if (is_due) clients_due = time + PACE, read_clients(w);
    if (!DIRECT) post_parcels(w), take_parcels(w);
    if (w->batch.n) propose(w);
    note_progress(w);
    write_to_peers(w);
    apply_committed(w, NODE);
    if (!DIRECT) post_parcels(w);
    if (DIRECT || is_due) write_to_clients(w);
    for (int node = 0; node < NODES; node++) apply_committed(w, node);
  }
}

int main(int count, char **arguments) {
  if (count != 4) return fprintf(stderr, "usage: prototype serve NODE FOLDER\n"), 2;
  NODE = atoi(arguments[2]), WORKERS = env("WORKERS", 5), PACE = env("PACE", 2000), DIRECT = env("DIRECT", 0);
  UNCACHED = env("UNCACHED", 1), APPLY = env("APPLY", 1), CHANNELS = env("CHANNELS", 1200000);
  if (WORKERS > MAX_WORKERS) return fprintf(stderr, "too many workers\n"), 2;
  mallopt(M_MMAP_THRESHOLD, 32 << 20), mallopt(M_TRIM_THRESHOLD, 1 << 30);
  open_log(arguments[3]);
  pthread_t thread;
  for (int i = 0; i < WORKERS; i++) workers[i].id = i, workers[i].waker = eventfd(0, EFD_NONBLOCK);
  for (int i = 0; i < WORKERS; i++) pthread_create(&thread, 0, run_worker, &workers[i]);
  run_log(0);
}
