// Preloaded into a node, fails each sync with EIO while the file that FAILING_SYNCS names exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int file) {
  if (access(getenv("FAILING_SYNCS"), F_OK) != 0) return (int)syscall(call, file);
  errno = EIO;
  return -1;
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }

int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }
