// Makes the next sync hang for ever once the file that HANG_SYNCS names exists, and then removes that file.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
  if (!unlink(getenv("HANG_SYNCS")))
    for (;;) pause();
  return syscall(SYS_fdatasync, fd);
}
