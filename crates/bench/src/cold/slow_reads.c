// Preloaded into a node, this delays each read of a file, whether or not the page cache has it.
//
// $READ_DELAY names a file of eight bytes that holds the delay in nanoseconds. It may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static volatile uint64_t *delay;
static ssize_t (*real_pread)(int, void *, size_t, off64_t);

__attribute__((constructor)) static void init(void) {
  real_pread = dlsym(RTLD_NEXT, "pread64");
  delay = mmap(0, sizeof *delay, PROT_READ, MAP_SHARED, open(getenv("READ_DELAY"), O_RDONLY), 0);
  if (delay == MAP_FAILED) abort();
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
  if (!real_pread) init();
  uint64_t nanos = *delay;
  struct stat file;
  // Files in /proc have no size, and are not on the disk.
  if (nanos && !fstat(fd, &file) && file.st_size) {
    nanosleep(&(struct timespec){nanos / 1000000000, nanos % 1000000000}, 0);
  }
  return real_pread(fd, buffer, size, offset);
}
