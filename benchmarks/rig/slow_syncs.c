/* Preloaded into a host's Python processes. The file $SLOWNESS has the microseconds that each sync takes. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int *sync_us;

__attribute__((constructor)) static void begin(void) {
    if (!getenv("SLOWNESS") || !strstr(program_invocation_short_name, "python")) return;
    int file = open(getenv("SLOWNESS"), O_RDONLY);
    sync_us = mmap(0, sizeof(int), PROT_READ, MAP_SHARED, file, 0), close(file);
}

static void take_time(void) { if (sync_us && *sync_us) usleep(*sync_us); }
int fsync(int file) { take_time(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { take_time(); return syscall(SYS_fdatasync, file); }
ssize_t pwrite(int file, const void *data, size_t size, off_t at) {
    if (fcntl(file, F_GETFL) & O_DSYNC) take_time();
    return syscall(SYS_pwrite64, file, data, size, at);
}
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) { return pwrite(file, data, size, at); }
