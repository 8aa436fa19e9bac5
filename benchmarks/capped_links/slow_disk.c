// Gives a host a disk of MB_S for its stored sums: each sync takes as long as its bytes would.
// `job.py` compiles and preloads it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kFilesMax = 4096 };
static atomic_size_t unsynced[kFilesMax];

static int holds_a_sum(int fd) {
  char link[64], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/sums/");
}

ssize_t writev(int fd, const struct iovec* parts, int count) {
  ssize_t (*next)(int, const struct iovec*, int) = dlsym(RTLD_NEXT, "writev");
  ssize_t size = next(fd, parts, count);
  // Sockets are written this way too, but seldom in whole pages.
  if (size > 0 && size % 4096 == 0 && fd < kFilesMax && holds_a_sum(fd)) unsynced[fd] += size;
  return size;
}

int fdatasync(int fd) {
  int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
  if (fd < kFilesMax && unsynced[fd]) usleep(atomic_exchange(&unsynced[fd], 0) / MB_S);
  return next(fd);
}
