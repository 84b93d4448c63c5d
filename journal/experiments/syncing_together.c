/* The CPU and time that one beat's writes take: cc -O2 -pthread syncing_together.c && ./a.out FOLDER */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { FILES = 16, BYTES = 23000, BEATS = 100 };
static char data[FILES * BYTES];
static int files[FILES], jobs[2], outcomes[2];

static double ms(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static void *serve(void *unused) {
    for (int file; read(jobs[0], &file, sizeof file) > 0;) write(file, data, BYTES), write(outcomes[1], "", 1);
    return 0;
}

static void beat(int way) {
    char done[FILES];
    if (way == 0) {
        for (int n = 0; n < FILES; n++) write(jobs[1], &files[n], sizeof(int));
        for (int n = 0; n < FILES;) n += read(outcomes[0], done, FILES);
    } else if (way == 1) {
        for (int n = 0; n < FILES; n++) write(files[n], data, BYTES), sync_file_range(files[n], 0, 0, SYNC_FILE_RANGE_WRITE);
        for (int n = 0; n < FILES; n++) fdatasync(files[n]);
    } else {
        write(files[0], data, sizeof data), fdatasync(files[0]);
        for (int n = 0; way == 3 && n < FILES; n++) write(files[1 + n % (FILES - 1)], data, BYTES);
    }
}

int main(int count, char **words) {
    const char *ways[] = {"a thread for each file", "one thread for all files", "one file", "one file, and the others unsynced"};
    char name[16];
    chdir(words[1]), pipe(jobs), pipe(outcomes);
    for (int n = 0; n < FILES; n++) pthread_create(&(pthread_t){0}, 0, serve, 0);
    for (int way = 0; way < 12; way++) {
        for (int n = 0; n < FILES; n++)
            sprintf(name, "%d.log", n), files[n] = open(name, O_RDWR | O_CREAT | (way % 4 ? 0 : O_DSYNC), 0600);
        double cpu = ms(CLOCK_PROCESS_CPUTIME_ID), wall = ms(CLOCK_MONOTONIC);
        for (int n = 0; n < BEATS; n++) beat(way % 4);
        wall = ms(CLOCK_MONOTONIC) - wall;
        for (int n = 0; n < FILES; n++) fdatasync(files[n]);
        printf("%-34s %5.2f ms of CPU, in %5.2f\n", ways[way % 4], (ms(CLOCK_PROCESS_CPUTIME_ID) - cpu) / BEATS, wall / BEATS);
        for (int n = 0; n < FILES; n++) sprintf(name, "%d.log", n), close(files[n]), unlink(name);
    }
}
