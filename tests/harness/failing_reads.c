// For LD_PRELOAD: reads of every file whose path has $FAILING_READS in it give EIO.
// With $READS_HANG they never end instead.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int file, void* out, size_t size, off_t offset) {
  char link[64];
  char path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAILING_READS"))) {
    while (getenv("READS_HANG")) sleep(1);
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, out, size, offset);
}
