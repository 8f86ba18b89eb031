// A writing rank for `moorings bench stream --ranks-in`.

#include <moorings.h>

#include "stream_model.h"

#define OK(call) if (call) exit(fprintf(stderr, "%s\n", moorings_last_error()))

static moorings_writer out;

static void write_step(work w, float *arrays[], long step) {
    moorings_layout layout = {MOORINGS_FLOAT32, MOORINGS_C_ORDER, 2, {w.rows, WIDTH}};
    moorings_box place = {2, {w.rank * w.rows, 0}, {w.ranks * w.rows, WIDTH}};
    OK(moorings_begin_step(out, &step, 60));
    for (int field = 0; field < w.fields; field++) {
        char name[16];
        moorings_section tile = {arrays[field] + WIDTH + 3, layout, {4 * (WIDTH + 2), 4}};
        snprintf(name, sizeof name, "f%d", field);
        OK(moorings_write_field(out, name, &tile, &place, NULL));
    }
    OK(moorings_end_step(out, MOORINGS_HERE, 60));
}

int main(int count, char **words) {
    work w = read_work(words);
    char name[16], texts[w.readers][24];
    const char *cursors[w.readers];
    moorings_stream_terms terms = {.keep = KEEP, .cursors = cursors, .cursor_count = w.readers};
    moorings_worker worker;
    moorings_team team;

    for (int n = 0; n < w.readers; n++) sprintf(texts[n], "output-%d", n), cursors[n] = texts[n];
    snprintf(name, sizeof name, "%d fields", w.fields);
    OK(moorings_connect(NULL, NULL, 60, &worker));
    OK(moorings_team_join(worker, name, w.rank, w.ranks, 60, &team));
    OK(moorings_open_team_writer(team, name, &terms, 60, &out));
    run_model(w);
    OK(moorings_close_writer(out, 60));
    moorings_close(worker);
}
