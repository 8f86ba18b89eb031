// Forks from an atexit hook, on a thread that has forked before. The child's array must stay as it is.

#define _DEFAULT_SOURCE
#include <moorings.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LENGTH = 100000, LATER_PUTS = 30 };

static moorings_worker worker;

static moorings_handle put(double value) {
    static double data[LENGTH];
    for (int i = 0; i < LENGTH; i++) data[i] = value;
    moorings_layout layout = {.dtype = MOORINGS_FLOAT64, .rank = 1, .shape = {LENGTH}};
    moorings_handle handle;
    if (moorings_put(worker, data, &layout, NULL, 10, &handle)) _exit(2);
    return handle;
}

static void at_the_end(void) {
    moorings_handle handle = put(5);
    moorings_array array;
    int gate[2], status;
    if (moorings_fetch(handle, 10, &array) || pipe(gate)) _exit(2);
    if (fork() == 0) {
        char nothing;
        close(gate[1]);
        _exit(read(gate[0], &nothing, 1) != 0 || ((const double *)array.data)[LENGTH / 2] != 5);
    }
    moorings_unpin(array.pin);
    moorings_drop(handle);
    for (int i = 0; i < LATER_PUTS; i++, usleep(100000)) moorings_drop(put(9));
    close(gate[1]);
    wait(&status);
    _exit(status != 0);
}

int main(void) {
    if (moorings_connect(NULL, NULL, 10, &worker)) return 2;
    if (fork() == 0) _exit(0);
    wait(NULL);
    return atexit(at_the_end);
}
