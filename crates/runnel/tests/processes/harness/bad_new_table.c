// Preloaded into a node, this makes every read of the index's newly written tables fail with EIO.
//
// $BAD_TABLES names a symbolic link to a data folder. Reads of the tables that are written there after the link was made
// fail, until the node has set its index aside.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static _Atomic int has_set_aside;

static int is_bad(int fd) {
  char folder[PATH_MAX], path[PATH_MAX] = {0}, name[PATH_MAX + 32];
  struct stat order, file;
  ssize_t length = readlink(getenv("BAD_TABLES"), folder, sizeof folder - 1);
  if (has_set_aside || length < 0 || lstat(getenv("BAD_TABLES"), &order) || fstat(fd, &file)) return 0;
  folder[length] = 0;
  snprintf(name, sizeof name, "%s/set-aside", folder);
  if (!access(name, F_OK)) return !(has_set_aside = 1);
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  if (readlink(name, path, sizeof path - 1) < 0) return 0;
  snprintf(name, sizeof name, "%s/index/tables/", folder);
  return !strncmp(path, name, strlen(name)) && file.st_mtime > order.st_mtime;
}

ssize_t read(int fd, void *buffer, size_t size) {
  if (is_bad(fd)) return errno = EIO, -1;
  ssize_t (*real)(int, void *, size_t) = dlsym(RTLD_NEXT, "read");
  return real(fd, buffer, size);
}

ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
  if (is_bad(fd)) return errno = EIO, -1;
  ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  return real(fd, buffer, size, offset);
}
