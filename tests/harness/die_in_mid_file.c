// Preloaded into a plant's nodes. Once the file that DIE_IN_MID_FILE names exists, the first of
// them to stage a diode file is killed before it can rename it, and leaves half of it behind.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  struct stat staged;
  if (strstr(from, "/.staging") != NULL && unlink(getenv("DIE_IN_MID_FILE")) == 0) {
    if (stat(from, &staged) != 0 || truncate(from, staged.st_size / 2) != 0) abort();
    kill(getpid(), SIGKILL);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
