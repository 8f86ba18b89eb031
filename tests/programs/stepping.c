/* A rank of tests/arrays/test_repeated_calls.py, which describes its orders. */
#include <assert.h>
#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { SIDE = 60, MOST_RANKS = 8, ROOM = (SIDE + 2) * SIDE * MOST_RANKS };

static moorings_status status;
static double own[ROOM], found[ROOM * MOST_RANKS];

static double seconds(void) { return (double[]){0, 1e-4, 1e-3, 0.01, 600}[rand() % 5]; }

#define CARRY_ON(call) \
    do status = (call); \
    while (status == MOORINGS_TIMEOUT || status == MOORINGS_UNAVAILABLE)

static moorings_section section(double *data, int rows, int columns) {
    return (moorings_section){data, {MOORINGS_FLOAT64, MOORINGS_C_ORDER, 2, {rows, columns}}, {0}};
}

static void check(const moorings_section *filled, int step) {
    size_t count = filled->layout.shape[0] * filled->layout.shape[1];
    for (size_t i = 0; i < count; i++) {
        assert(found[i] == step);
        found[i] = -1;
    }
}

static void cycle(moorings_team team, int rank, int size, int first, int last, char *fault, int when) {
    int width = size * SIDE, top = rank * SIDE, rows = SIDE + (rank > 0) + (rank < size - 1);
    moorings_box has = {2, {top, 0}, {SIDE, width}}, place = {2, {top, 0}, {width, width}};
    moorings_box wants[] = {{2, {0, top}, {width, SIDE}}, {2, {top - (rank > 0), 0}, {rows, width}}};
    moorings_section into[] = {section(found, width, SIDE), section(found, rows, width)};
    moorings_section whole = section(found, width, width);
    moorings_plan_t plans[2];
    moorings_message global;
    for (int n = 0; n < 2; n++) {
        CARRY_ON(moorings_plan(team, &has, &wants[n], NULL, false, seconds(), &plans[n]));
        if (status) return;
    }
    for (int step = first; step < last; step++) {
        const char *trouble = step == when ? fault : "";
        moorings_section tile = section(own, SIDE - !strcmp(trouble, "tile"), width);
        int root = strcmp(trouble, "root") ? step % size : -1;
        for (int i = 0; i < ROOM; i++) own[i] = step;
        for (int n = 0; n < 2; n++) {
            CARRY_ON(moorings_run(plans[n], &tile, &into[n], NULL, NULL, seconds()));
            if (status) return;
            check(&into[n], step);
        }
        CARRY_ON(moorings_put_global(team, &tile, &place, NULL, root, NULL, seconds(), &global));
        if (status == MOORINGS_REFUSED && strstr(moorings_last_error(), "is not a rank")) {
            status = MOORINGS_OK;
        } else if (!status && root == rank) {
            status = moorings_read(&global.body, NULL, NULL, &whole, 600);
            for (size_t i = 0; i < global.body.handle_count; i++) moorings_drop(global.body.handles[i]);
            moorings_unpin(global.pin);
            if (!status) check(&whole, step);
        }
        if (status) return;
    }
}

int main(void) {
    moorings_worker worker;
    moorings_team team;
    moorings_id id, all[MOST_RANKS];
    const char *ids[MOST_RANKS];
    char fault[16];
    int seed, first, last, when, size, rank = 0;
    assert(!moorings_connect(NULL, NULL, 60, &worker) && !moorings_worker_id(worker, &id));
    setvbuf(stdout, NULL, _IOLBF, 0);
    puts(id.text);
    while (scanf("%d %d %d %15s %d %d", &seed, &first, &last, fault, &when, &size) == 6) {
        for (int n = 0; n < size; n++) {
            assert(scanf("%79s", all[n].text) == 1);
            if (!strcmp(ids[n] = all[n].text, id.text)) rank = n;
        }
        srand(seed);
        assert(!moorings_team_up(worker, ids, size, &team));
        cycle(team, rank, size, first, last, fault, when);
        if (status == MOORINGS_OK) puts("done");
        else if (status == MOORINGS_REFUSED) printf("Refused %s\n", moorings_last_error());
        else if (status == MOORINGS_PEER_GONE) printf("PeerGone %s\n", moorings_last_error());
        else if (status == MOORINGS_STORE_FULL) printf("StoreFull %s\n", moorings_last_error());
        else printf("%d %s\n", status, moorings_last_error());
    }
    moorings_close(worker);
}
