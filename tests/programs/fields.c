// Rank 0 of two writes the southern half of each field, and reads the steps back.
// One array serves for every field, and the steps have several sizes.

#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>

#define NX 300
#define NY 100
#define EXPECT(status, call) \
    if ((call) != (status)) exit(fprintf(stderr, "line %d: %s\n", __LINE__, moorings_last_error()))
#define OK(call) EXPECT(MOORINGS_OK, call)

static double scratch[NY + 2][NX + 2];

static moorings_section section(double *first, int nx, int ny, int row_length) {
    moorings_layout layout = {MOORINGS_FLOAT64, MOORINGS_FORTRAN_ORDER, 2, {nx, ny}};
    return (moorings_section){first, layout, {8, 8 * row_length}};
}

int main(void) {
    const int counts[] = {3, 3, 5, 1, 3, 60, 60};
    const char *cursors[] = {"own", "test"};
    moorings_stream_terms terms = {.keep = 7, .cursors = cursors, .cursor_count = 2};
    moorings_box place = {2, {0, 0}, {NX, 2 * NY}};
    moorings_worker worker;
    moorings_team team;
    moorings_writer out;
    double land = -1;

    OK(moorings_connect(NULL, NULL, 60, &worker));
    OK(moorings_team_join(worker, "model", 0, 2, 60, &team));
    OK(moorings_open_team_writer(team, "ocean", &terms, 60, &out));
    EXPECT(MOORINGS_REFUSED, moorings_append(out, &(moorings_body){0}, NULL, 60, &(int64_t){0}));
    for (int64_t step = 1; step <= 7; step++) {
        moorings_status status;
        while ((status = moorings_begin_step(out, &step, 0)) == MOORINGS_TIMEOUT) {}
        OK(status);
        for (int field = 1; field <= counts[step - 1]; field++) {
            char name[16];
            for (int j = 1; j <= NY; j++)
                for (int i = 1; i <= NX; i++) scratch[j][i] = 1e8 * step + 1e6 * field + 1e3 * j + i;
            snprintf(name, sizeof name, "f%d", field);
            moorings_section tile = section(&scratch[1][1], NX, counts[step - 1] > 9 ? 3 : NY, NX + 2);
            OK(moorings_write_field(out, name, &tile, &place, &land));
        }
        OK(moorings_write_integer(out, "day", 10 * step));
        OK(moorings_write_real(out, "time", step / 4.0));
        OK(moorings_write_text(out, "title", "tides"));
        EXPECT(MOORINGS_REFUSED, moorings_close_writer(out, 60));
        while ((status = moorings_end_step(out, MOORINGS_HERE, 0)) == MOORINGS_TIMEOUT) {}
        OK(status);
    }
    OK(moorings_close_writer(out, 60));

    moorings_reader reader;
    moorings_item item;
    moorings_names names;
    moorings_layout whole;
    moorings_message title;
    double box[2][4] = {{0}}, time;
    int64_t day;
    moorings_section inside = section(&box[0][1], 2, 2, 4);
    OK(moorings_open_reader(worker, "ocean", "own", 1, 60, &reader));
    OK(moorings_next_item(reader, 60, &item));
    OK(moorings_item_fields(&item, 60, &names));
    OK(moorings_describe_field(&item, "f1", 60, &whole));
    OK(moorings_read_field(&item, "f2", (uint64_t[]){4, NY - 1}, (uint64_t[]){2, 1}, &inside, 60));
    OK(moorings_read_integer(&item, "day", 60, &day));
    OK(moorings_read_real(&item, "time", 60, &time));
    OK(moorings_read_text(&item, "title", 60, &title));
    printf("%zu %s %d %d", names.count, names.names[2], (int)whole.shape[0], (int)whole.shape[1]);
    for (int n = 0; n < 8; n++) printf(" %.0f", box[n / 4][n % 4]);
    printf(" %d %g %.*s\n", (int)day, 4 * time, (int)title.body.nbytes, (const char *)title.body.data);
    EXPECT(MOORINGS_NOT_FOUND, moorings_read_field(&item, "f4", NULL, NULL, &inside, 60));
    EXPECT(MOORINGS_NOT_FOUND, moorings_read_integer(&item, "year", 60, &day));
    EXPECT(MOORINGS_REFUSED, moorings_read_integer(&item, "time", 60, &day));
    EXPECT(MOORINGS_BAD_MESSAGE, moorings_item_body(&item, 60, &title));
    OK(moorings_done(&item, NULL, 60));

    moorings_section rows = {box, {MOORINGS_FLOAT64, MOORINGS_C_ORDER, 2, {2, 3}}, {32, 8}};
    OK(moorings_open_reader(worker, "python's", NULL, 1, 60, &reader));
    OK(moorings_next_item(reader, 60, &item));
    OK(moorings_read_field(&item, "rows", NULL, NULL, &rows, 60));
    OK(moorings_read_integer(&item, "day", 60, &day));
    for (int n = 0; n < 6; n++) printf("%.0f ", box[n / 3][n % 3]);
    printf("%d\n", (int)day);

    moorings_section with_halo = section(scratch[0], NX + 2, NY + 2, NX + 2);
    terms = (moorings_stream_terms){.cursors = cursors + 1, .cursor_count = 1};
    OK(moorings_open_team_writer(team, "wrong", &terms, 60, &out));
    OK(moorings_begin_step(out, NULL, 60));
    EXPECT(MOORINGS_REFUSED, moorings_write_field(out, "f1", &with_halo, &place, NULL));
    EXPECT(MOORINGS_REFUSED, moorings_end_step(out, NULL, 60));
    getchar();
    moorings_close(worker);
}
