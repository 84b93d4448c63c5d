/* A delay line, for kernels that have no netem: delay MICROSECONDS FROM TO, with two TUN devices' descriptors. */
#define _GNU_SOURCE
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

struct packet { struct packet *next; long due, size; char data[]; };

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

int main(int count, char **words) {
    static char data[65536];
    long delay = 1000 * atol(words[1]), size;
    struct pollfd from = {atoi(words[2]), POLLIN, 0};
    struct packet *first = NULL, *last = NULL, *each;
    for (int to = atoi(words[3]);;) {
        while ((size = read(from.fd, data, sizeof data)) > 0) {
            if (!(each = malloc(sizeof *each + size))) return 1;
            *each = (struct packet){NULL, now() + delay, size};
            memcpy(each->data, data, size);
            last = *(first ? &last->next : &first) = each;
        }
        while ((each = first) && each->due <= now()) {
            if (write(to, each->data, each->size) < 0) return 1;
            first = each->next;
            free(each);
        }
        long left = first ? first->due - now() : 0;
        ppoll(&from, 1, first ? &(struct timespec){0, left > 0 ? left : 0} : NULL, NULL);
    }
}
