// Preloaded into a node, this makes every read of one sector fail with EIO.
//
// The file that $BAD_SECTOR names says which: an inode and an offset, in decimal. Until it exists, no read fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SECTOR_BYTES = 512 };

static int is_bad(int fd, off64_t from, size_t size) {
  FILE *order = fopen(getenv("BAD_SECTOR"), "r");
  if (!order) return 0;
  long inode, offset;
  int fields = fscanf(order, "%ld %ld", &inode, &offset);
  fclose(order);
  struct stat file;
  if (fields != 2 || fstat(fd, &file) || (long)file.st_ino != inode) return 0;
  long start = offset - offset % SECTOR_BYTES;
  return from < start + SECTOR_BYTES && start < from + (long)size;
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
  if (is_bad(fd, offset, size)) {
    errno = EIO;
    return -1;
  }
  ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  return real(fd, buffer, size, offset);
}
