// Preloaded into a node, this delays each sync, and each read of a file, whether or not the page cache has it. It also caps
// how fast the disk writes: written bytes join one queue, and a sync waits until its file's last bytes have left that.
//
// $DISK_DELAYS names a file of settings, which may change at any time. The first is for every node's reads and writes,
// and the one at a process id is for that process's syncs and writes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

// Zero turns either off.
struct setting {
  uint64_t delay_nanos, bytes_per_second;
};

enum { FILES = 1 << 16, POLL_NANOS = 500000 };

static volatile struct setting *all, *own;
static ssize_t (*real_pread)(int, void *, size_t, off64_t);
static ssize_t (*real_pwrite)(int, const void *, size_t, off64_t), (*real_write)(int, const void *, size_t);
static int (*real_fsync)(int), (*real_fdatasync)(int);

static pthread_mutex_t queue_lock = PTHREAD_MUTEX_INITIALIZER;
static double queued, served, served_at, end_of[FILES];

__attribute__((constructor)) static void init(void) {
  real_pread = dlsym(RTLD_NEXT, "pread64");
  real_pwrite = dlsym(RTLD_NEXT, "pwrite64");
  real_write = dlsym(RTLD_NEXT, "write");
  real_fsync = dlsym(RTLD_NEXT, "fsync");
  real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
  size_t size = (getpid() + 1) * sizeof *all;
  all = mmap(0, size, PROT_READ, MAP_SHARED, open(getenv("DISK_DELAYS"), O_RDONLY), 0);
  if (all == MAP_FAILED) abort();
  own = all + getpid();
}

static void pause_for(uint64_t nanos) {
  if (nanos) nanosleep(&(struct timespec){nanos / 1000000000, nanos % 1000000000}, 0);
}

static uint64_t cap(void) {
  uint64_t rate = own->bytes_per_second;
  return rate ? rate : all->bytes_per_second;
}

// Adds bytes to the queue, and says whether the file still has some in it.
static int enqueue(int fd, size_t bytes) {
  uint64_t rate = cap();
  if (!rate) return 0;
  struct timespec time;
  pthread_mutex_lock(&queue_lock);
  clock_gettime(CLOCK_MONOTONIC, &time);
  double now = time.tv_sec + time.tv_nsec / 1e9;
  served += (now - served_at) * rate;
  served_at = now;
  if (served > queued) served = queued;
  if (bytes) end_of[fd % FILES] = queued += bytes;
  int waits = served < end_of[fd % FILES];
  pthread_mutex_unlock(&queue_lock);
  return waits;
}

static void await_disk(int fd) {
  pause_for(own->delay_nanos);
  while (enqueue(fd, 0)) pause_for(POLL_NANOS);
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
  if (!own) init();
  uint64_t nanos = all->delay_nanos;
  struct stat file;
  // Files in /proc have no size, and are not on the disk.
  if (nanos && !fstat(fd, &file) && file.st_size) pause_for(nanos);
  return real_pread(fd, buffer, size, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t size, off64_t offset) {
  if (!own) init();
  enqueue(fd, size);
  return real_pwrite(fd, buffer, size, offset);
}

ssize_t write(int fd, const void *buffer, size_t size) {
  if (!own) init();
  struct stat file;
  if (cap() && fd > STDERR_FILENO && !fstat(fd, &file) && S_ISREG(file.st_mode)) enqueue(fd, size);
  return real_write(fd, buffer, size);
}

int fsync(int fd) {
  await_disk(fd);
  return real_fsync(fd);
}

int fdatasync(int fd) {
  await_disk(fd);
  return real_fdatasync(fd);
}
