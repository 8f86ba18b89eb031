// One writing rank of `moorings bench stream`, in C. Its includer says how a step is written.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { KEEP = 4, WIDTH = 256, MOST_FIELDS = 40 };

typedef struct {
    int rank, ranks, readers, fields, rows, untimed, timed;
    double origin, period;
} work;

static work read_work(char **words) {
    return (work){atoi(words[1]), atoi(words[2]), atoi(words[3]), atoi(words[4]), atoi(words[5]),
                  atoi(words[6]), atoi(words[7]), atof(words[8]), atof(words[9])};
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void sleep_until(double moment) {
    struct timespec time = {moment, (moment - (long)moment) * 1e9};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL)) {}
}

// Each field has a halo, so its rows are WIDTH + 2 long.
static void write_step(work w, float *arrays[], long step);

static void copy_step(work w, float *arrays[], float *into) {
    for (int field = 0; field < w.fields; field++)
        for (int row = 1; row <= w.rows; row++, into += WIDTH)
            memcpy(into, arrays[field] + row * (WIDTH + 2) + 1, WIDTH * sizeof(float));
}

// Prints the seconds that each timed write took, and its plain copy.
static void run_model(work w) {
    size_t with_halo = (w.rows + 2) * (WIDTH + 2), inside = (size_t)w.fields * w.rows * WIDTH;
    float *arrays[MOST_FIELDS], *volatile copies = malloc(KEEP * inside * sizeof(float));
    memset(copies, 1, KEEP * inside * sizeof(float));
    for (int field = 0; field < w.fields; field++) arrays[field] = malloc(with_halo * sizeof(float));
    long step = 0;
    for (; step < w.untimed + w.timed; step++) {
        double took[2];
        for (int is_copy = 0; is_copy < 2; is_copy++) {
            for (int field = 0; field < w.fields; field++)
                for (size_t n = 0; n < with_halo; n++) arrays[field][n] = step;
            sleep_until(w.origin + (step + 0.75 * is_copy) * w.period);
            double began = now();
            if (is_copy) copy_step(w, arrays, copies + step % KEEP * inside);
            else write_step(w, arrays, step);
            took[is_copy] = now() - began;
        }
        if (step >= w.untimed) printf("%.9f %.9f\n", took[0], took[1]), fflush(stdout);
    }
    for (; step <= w.untimed + 2 * w.timed; step++) {
        for (int field = 0; field < w.fields; field++)
            for (int row = 1; row <= w.rows; row++) arrays[field][row * (WIDTH + 2) + 1] = step;
        write_step(w, arrays, step);
    }
}
