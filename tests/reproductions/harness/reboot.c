// This library is preloaded into a node, which then finds that its machine has rebooted. BOOT_ID names a file with the new boot's id.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, unsigned mode) {
  static int (*real)(const char *, int, ...);
  if (!real) real = dlsym(RTLD_NEXT, "open64");
  if (strcmp(path, "/proc/sys/kernel/random/boot_id")) return real(path, flags, mode);
  dprintf(2, "reboot.c: the machine has rebooted\n");
  return real(getenv("BOOT_ID"), flags, mode);
}
