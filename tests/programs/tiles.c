/* A team of one rank, which publishes a global array and gives each call wrong arguments too. */
#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>

#define EXPECT(condition)                                                 \
    if (!(condition)) {                                                   \
        printf("line %d: %s\n", __LINE__, moorings_last_error());         \
        exit(1);                                                          \
    }
#define WORKS(call) EXPECT((call) == MOORINGS_OK)
#define REFUSED(call) EXPECT((call) == MOORINGS_REFUSED)

int main(void) {
    moorings_worker worker;
    moorings_id id;
    moorings_team team;
    const char *ids[] = {id.text, id.text};
    WORKS(moorings_connect(NULL, NULL, 60, &worker));
    WORKS(moorings_worker_id(worker, &id));
    REFUSED(moorings_team_up(worker, ids, 2, &team));
    REFUSED(moorings_team_up_named(worker, ids, 1, "\xff", &team));
    WORKS(moorings_team_up_named(worker, ids, 1, "depth", &team));

    int32_t own[2][3] = {{1, 2, 3}, {4, 5, 6}}, found[2][2], land = -1;
    moorings_section tile = {own, {MOORINGS_INT32, MOORINGS_C_ORDER, 2, {2, 3}}, {0}};
    moorings_section into = {found, {MOORINGS_INT32, MOORINGS_C_ORDER, 2, {2, 2}}, {0}};
    moorings_box place = {2, {1, 0}, {3, 3}}, wrong = {99, {0}, {0}};
    moorings_message global;
    REFUSED(moorings_put_global(team, &tile, NULL, NULL, 0, NULL, 60, &global));
    REFUSED(moorings_put_global(team, &tile, &wrong, NULL, 0, NULL, 60, &global));
    REFUSED(moorings_put_global(team, &tile, &place, NULL, 1, NULL, 60, &global));
    REFUSED(moorings_put_global(team, NULL, &place, NULL, 0, NULL, 60, &global));
    REFUSED(moorings_read(&global.body, NULL, NULL, &into, 60));
    WORKS(moorings_put_global(team, &tile, &place, &land, 0, MOORINGS_HERE, 60, &global));
    WORKS(moorings_publish(worker, "depth", &global.body, 60));

    uint64_t corner[] = {0, 0}, far[] = {UINT64_MAX, UINT64_MAX}, twos[] = {2, 2};
    REFUSED(moorings_read(&global.body, NULL, NULL, &into, 60));
    REFUSED(moorings_read(&global.body, far, NULL, &into, 60));
    REFUSED(moorings_read(&global.body, corner, far, &into, 60));
    REFUSED(moorings_read(&global.body, corner, corner, &into, 60));
    WORKS(moorings_read(&global.body, corner, twos, &into, 60));
    EXPECT(found[0][0] == -1 && found[0][1] == -1 && found[1][0] == 4 && found[1][1] == 6);

    moorings_box has = {2, {1, 0}, {2, 3}}, wants = {2, {0, 1}, {2, 2}};
    moorings_box halo = {2, {-1, 0}, {3, 3}};
    moorings_plan_t plan;
    REFUSED(moorings_plan(team, &has, &halo, NULL, true, 60, &plan));
    REFUSED(moorings_plan(team, &has, &wants, NULL, false, 60, &plan));
    WORKS(moorings_plan(team, &has, &wants, NULL, true, 60, &plan));
    REFUSED(moorings_run(plan, &tile, &into, NULL, NULL, 60));
    REFUSED(moorings_run(plan, NULL, &into, &land, NULL, 60));
    REFUSED(moorings_run(plan, &tile, NULL, &land, NULL, 60));
    REFUSED(moorings_run(plan, &tile, &tile, &land, NULL, 60));
    WORKS(moorings_run(plan, &tile, &into, &land, NULL, 60));
    EXPECT(found[0][0] == -1 && found[0][1] == -1 && found[1][0] == 2 && found[1][1] == 3);
    moorings_free_plan(plan);
    REFUSED(moorings_run(plan, &tile, &into, &land, NULL, 60));
    moorings_close(worker);
    REFUSED(moorings_plan(team, &has, NULL, NULL, false, 60, &plan));
}
