// In LD_PRELOAD, puts single threads to sleep just after they wake or wake another, as a busy
// scheduler does. A delay is LONGEST_DELAY_MS times the cube of a random fraction.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const double SHARE_OF_CALLS = 0.25, SHARE_OF_TIME = 0.15;
static double longest_ns;

__attribute__((constructor)) static void start(void) {
    const char *setting = getenv("LONGEST_DELAY_MS");
    longest_ns = setting ? atof(setting) * 1e6 : 0;
}

static void delay(void) {
    static __thread __attribute__((tls_model("initial-exec"))) int64_t not_before_ns;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    int64_t now_ns = now.tv_sec * 1000000000 + now.tv_nsec;
    unsigned seed = now.tv_nsec;
    if (now_ns < not_before_ns || rand_r(&seed) > SHARE_OF_CALLS * RAND_MAX) return;
    double fraction = rand_r(&seed) / (double)RAND_MAX;
    int64_t ns = longest_ns * fraction * fraction * fraction;
    not_before_ns = now_ns + ns / SHARE_OF_TIME;
    int error = errno;
    nanosleep(&(struct timespec){ns / 1000000000, ns % 1000000000}, NULL);
    errno = error;
}

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

#define DELAYED(type, name, parameters, arguments) \
    type name parameters { \
        REAL(name); \
        type result = real arguments; \
        delay(); \
        return result; \
    }

DELAYED(int, epoll_wait, (int set, struct epoll_event *events, int most, int ms), (set, events, most, ms))
DELAYED(int, poll, (struct pollfd *files, nfds_t count, int ms), (files, count, ms))
DELAYED(ssize_t, read, (int file, void *bytes, size_t length), (file, bytes, length))
DELAYED(ssize_t, write, (int file, const void *bytes, size_t length), (file, bytes, length))

// Rust's locks and channels wait and wake through this.
long syscall(long number, ...) {
    REAL(syscall);
    long words[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(list, long);
    va_end(list);
    long result = real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
    if (number == SYS_futex) delay();
    return result;
}
