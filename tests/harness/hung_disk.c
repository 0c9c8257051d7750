// Preloaded into a node, makes its syncs wait for as long as the file that HUNG_DISK names exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int when_the_disk_answers(long call, int file) {
  while (access(getenv("HUNG_DISK"), F_OK) == 0) usleep(50000);
  return (int)syscall(call, file);
}

int fsync(int file) { return when_the_disk_answers(SYS_fsync, file); }
int fdatasync(int file) { return when_the_disk_answers(SYS_fdatasync, file); }
