// Hands every packet of the TUN device `slow` back to the kernel after a delay: `delayed MICROSECONDS`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct packet {
    struct packet *next;
    long due_ns, size;
    char bytes[];
};

static long now_ns(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000 + it.tv_nsec;
}

int main(int count, char **words) {
    struct ifreq request = {.ifr_name = "slow", .ifr_flags = IFF_TUN | IFF_NO_PI};
    struct pollfd device = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (count != 2 || ioctl(device.fd, TUNSETIFF, &request)) return 1;
    struct packet *first = NULL, *last = NULL;
    for (char bytes[1 << 16];;) {
        for (long size; (size = read(device.fd, bytes, sizeof bytes)) > 0;) {
            struct packet *it = malloc(sizeof *it + size);
            *it = (struct packet){NULL, now_ns() + 1000 * atol(words[1]), size};
            memcpy(it->bytes, bytes, size);
            last = first ? (last->next = it) : (first = it);
        }
        long early_ns = first ? first->due_ns - now_ns() : 999999999;
        if (early_ns > 0) {
            ppoll(&device, 1, &(struct timespec){0, early_ns}, NULL);
            continue;
        }
        struct packet *due = first;
        first = due->next;
        if (write(device.fd, due->bytes, due->size) < 0) return 1;
        free(due);
    }
}
