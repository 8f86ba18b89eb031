// In LD_PRELOAD: the sync of a save's manifest waits for as long as the file $HOLD exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int held(long call, int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/manifest.json"))
        while (!access(getenv("HOLD"), F_OK)) usleep(10000);
    return syscall(call, file);
}

int fsync(int file) { return held(SYS_fsync, file); }
int fdatasync(int file) { return held(SYS_fdatasync, file); }
