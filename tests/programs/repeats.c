// A repeat is taken for one only if it has the same bytes, and several threads may add to one step.

#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>
#include <threads.h>

#define THREADS 4
#define TILES 8
#define LENGTH 65536
#define EXPECT(status, call) \
    if ((call) != (status)) exit(fprintf(stderr, "line %d: %s\n", __LINE__, moorings_last_error()))
#define OK(call) EXPECT(MOORINGS_OK, call)

static moorings_writer out;
static double tile[LENGTH];

static int add_tiles(void *first) {
    moorings_section section = {tile, {MOORINGS_FLOAT64, MOORINGS_C_ORDER, 1, {LENGTH}}, {8}};
    for (int n = *(int *)first; n < *(int *)first + TILES; n++) {
        moorings_box place = {1, {n * LENGTH}, {THREADS * TILES * LENGTH}};
        OK(moorings_write_field(out, "ice", &section, &place, NULL));
    }
    return 0;
}

static moorings_status write_step(int64_t step, double value, bool at_once) {
    thrd_t threads[THREADS];
    int firsts[THREADS];
    for (int i = 0; i < LENGTH; i++) tile[i] = value;
    OK(moorings_begin_step(out, &step, 60));
    for (int n = 0; n < THREADS; n++) {
        firsts[n] = n * TILES;
        if (!at_once) add_tiles(&firsts[n]);
        else if (thrd_create(&threads[n], add_tiles, &firsts[n]) != thrd_success) exit(1);
    }
    for (int n = 0; at_once && n < THREADS; n++) thrd_join(threads[n], NULL);
    return moorings_end_step(out, MOORINGS_HERE, 60);
}

int main(void) {
    const char *cursors[] = {"x"};
    moorings_stream_terms terms = {.cursors = cursors, .cursor_count = 1};
    moorings_body one = {"one", 3, NULL, 0}, two = {"two", 3, NULL, 0};
    moorings_worker worker;
    moorings_team team;
    moorings_reader reader;
    moorings_item item;
    int64_t step = 1, number;

    OK(moorings_connect(NULL, NULL, 60, &worker));
    OK(moorings_open_writer(worker, "items", &terms, 60, &out));
    OK(moorings_append(out, &one, &step, 60, &number));
    EXPECT(MOORINGS_REFUSED, moorings_append(out, &two, &step, 60, &number));
    OK(moorings_append(out, &one, &step, 60, &number));
    OK(moorings_close_writer(out, 60));

    OK(moorings_open_reader(worker, "items", "x", 1, 60, &reader));
    OK(moorings_next_item(reader, 60, &item));
    OK(moorings_done(&item, &one, 60));
    EXPECT(MOORINGS_REFUSED, moorings_done(&item, &two, 60));
    OK(moorings_done(&item, &one, 60));

    OK(moorings_team_join(worker, "model", 0, 1, 60, &team));
    OK(moorings_open_team_writer(team, "steps", &terms, 60, &out));
    OK(write_step(1, 1, false));
    EXPECT(MOORINGS_REFUSED, write_step(1, 9, false));
    OK(write_step(1, 1, false));
    OK(write_step(2, 2, true));
    OK(write_step(3, 3, true));
    OK(moorings_close_writer(out, 60));
}
