// Preloaded into a process, this records what each fsync under $POWER_UNDER has made durable.
// $POWER_SYNCED gets a file for each such inode, with its bytes, or with a line for each of a
// folder's entries. power.py rebuilds the disk from those.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

// An inode's number is used again, so its time of birth is part of its key.
static int identify(int at, const char *name, char key[64]) {
    struct statx found = {0};
    if (statx(at, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &found)) return 0;
    char kind = S_ISDIR(found.stx_mode) ? 'd' : 'f';
    return snprintf(key, 64, "%c%llu-%lld.%u", kind, found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

int fsync(int fd) {
    const char *under = getenv("POWER_UNDER");
    char link[64], path[4096] = {0}, key[64], entry_key[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    if (strncmp(path, under, strlen(under)) || !identify(fd, "", key)) return 0;

    int synced = open(getenv("POWER_SYNCED"), O_RDONLY | O_CLOEXEC);
    while (flock(synced, LOCK_EX)) {}
    int from = open(link, O_RDONLY | O_CLOEXEC);
    int to = openat(synced, "new", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (key[0] == 'd') {
        DIR *folder = fdopendir(from);
        for (struct dirent *entry; folder && (entry = readdir(folder));)
            if (identify(from, entry->d_name, entry_key)) dprintf(to, "%s %s\n", entry_key, entry->d_name);
        if (folder) closedir(folder);
    } else {
        while (sendfile(to, from, NULL, 1 << 30) > 0) {}
        close(from);
    }
    close(to);
    renameat(synced, "new", synced, strcmp(path, under) ? key : "disk");
    flock(synced, LOCK_UN);
    return close(synced);
}

int fdatasync(int fd) { return fsync(fd); }
