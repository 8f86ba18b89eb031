// Forks beside threads that are in the library. Each child must be able to connect and put.

#define _POSIX_C_SOURCE 200809L
#include <moorings.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FORKS = 100, THREADS = 2, SECONDS_FOR_A_CHILD = 30 };

static moorings_handle handle;
static moorings_layout layout = {.dtype = MOORINGS_BYTES, .rank = 1, .shape = {4}};

static void *describe_for_ever(void *unused) {
    moorings_layout found;
    while (moorings_describe(handle, &found) == MOORINGS_OK) continue;
    return unused;
}

static int connect_and_put(void) {
    moorings_worker worker;
    return moorings_connect(NULL, NULL, 10, &worker) ||
           moorings_put(worker, "tide", &layout, NULL, 10, &handle);
}

int main(void) {
    pthread_t thread;
    int status = connect_and_put();
    for (int i = 0; i < THREADS; i++) pthread_create(&thread, NULL, describe_for_ever, NULL);
    for (int i = 0; i < FORKS && status == 0; i++) {
        if (fork() == 0) {
            alarm(SECONDS_FOR_A_CHILD);
            _exit(connect_and_put());
        }
        wait(&status);
    }
    _exit(status != 0);
}
