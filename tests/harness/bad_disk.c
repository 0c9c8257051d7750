// Preloaded into a node, spoils its disk while the folder that BAD_DISK names has one of these
// files: `hung` makes syncs wait, `slow` adds 0.3 s to each, `hung-reads` makes reads wait,
// and `syncs`, `writes` and `reads` make those fail with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_set(const char* fault) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("BAD_DISK"), fault);
  return access(path, F_OK) == 0;
}

static int fail(void) {
  errno = EIO;
  return -1;
}

static int sync_by(long call, int file) {
  while (is_set("hung")) usleep(50000);
  if (is_set("slow")) usleep(300000);
  return is_set("syncs") ? fail() : (int)syscall(call, file);
}

int fsync(int file) { return sync_by(SYS_fsync, file); }

int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return is_set("writes") ? fail() : syscall(SYS_pwrite64, file, bytes, size, offset);
}

ssize_t pread(int file, void* out, size_t size, off_t offset) {
  while (is_set("hung-reads")) usleep(50000);
  return is_set("reads") ? fail() : syscall(SYS_pread64, file, out, size, offset);
}
