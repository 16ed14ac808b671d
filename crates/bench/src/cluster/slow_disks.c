// Preloaded into a node, this delays each sync, and each read of a file, whether or not the page cache has it.
//
// $DISK_DELAYS names a file of delays in nanoseconds, of eight bytes each. They may change at any time. The first is for
// every node's reads, and the one at a process id is for that process's syncs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static volatile uint64_t *read_delay, *sync_delay;
static ssize_t (*real_pread)(int, void *, size_t, off64_t);
static int (*real_fsync)(int), (*real_fdatasync)(int);

__attribute__((constructor)) static void init(void) {
  real_pread = dlsym(RTLD_NEXT, "pread64");
  real_fsync = dlsym(RTLD_NEXT, "fsync");
  real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
  size_t size = (getpid() + 1) * sizeof *read_delay;
  read_delay = mmap(0, size, PROT_READ, MAP_SHARED, open(getenv("DISK_DELAYS"), O_RDONLY), 0);
  if (read_delay == MAP_FAILED) abort();
  sync_delay = read_delay + getpid();
}

static void pause_for(uint64_t nanos) {
  if (nanos) nanosleep(&(struct timespec){nanos / 1000000000, nanos % 1000000000}, 0);
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
  if (!real_pread) init();
  uint64_t nanos = *read_delay;
  struct stat file;
  // Files in /proc have no size, and are not on the disk.
  if (nanos && !fstat(fd, &file) && file.st_size) pause_for(nanos);
  return real_pread(fd, buffer, size, offset);
}

int fsync(int fd) {
  pause_for(*sync_delay);
  return real_fsync(fd);
}

int fdatasync(int fd) {
  pause_for(*sync_delay);
  return real_fdatasync(fd);
}
