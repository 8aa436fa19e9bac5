// Gives a host a disk of MB_S for its stored sums: each sync takes as long as its bytes would.
// `job.py` compiles and preloads it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kFilesMax = 4096 };
static atomic_size_t unsynced[kFilesMax];

static int holds_a_sum(int fd) {
  char link[64], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/sums/");
}

ssize_t pwrite64(int fd, const void* bytes, size_t size, off64_t offset) {
  ssize_t (*next)(int, const void*, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
  if (fd < kFilesMax && holds_a_sum(fd)) unsynced[fd] += size;
  return next(fd, bytes, size, offset);
}

int fdatasync(int fd) {
  int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
  if (fd < kFilesMax && unsynced[fd]) usleep(atomic_exchange(&unsynced[fd], 0) / MB_S);
  return next(fd);
}
