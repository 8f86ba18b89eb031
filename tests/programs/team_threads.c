/* One thread is held inside its put_global, by a tile that it can't yet read, while another calls. */
#define _DEFAULT_SOURCE
#include <assert.h>
#include <moorings.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>

static moorings_team team;
static moorings_box place = {1, {0}, {1}};
static sem_t held, released;

static void hold(int number) {
    (void)number;
    sem_post(&held);
    while (sem_wait(&released)) {}
}

static moorings_status put(void *element) {
    moorings_section tile = {element, {MOORINGS_INT32, MOORINGS_C_ORDER, 1, {1}}, {0}};
    moorings_message global;
    return moorings_put_global(team, &tile, &place, NULL, 0, NULL, 60, &global);
}

static void *put_first(void *element) {
    assert(put(element) == MOORINGS_OK);
    return NULL;
}

int main(void) {
    moorings_worker worker;
    moorings_id id;
    moorings_plan_t plan;
    pthread_t first;
    int32_t second = 2;
    const char *ids[] = {id.text};
    assert(moorings_connect(NULL, NULL, 60, &worker) == MOORINGS_OK);
    assert(moorings_worker_id(worker, &id) == MOORINGS_OK);
    assert(moorings_team_up(worker, ids, 1, &team) == MOORINGS_OK);

    void *page = mmap(NULL, sizeof second, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(page != MAP_FAILED && !sem_init(&held, 0, 0) && !sem_init(&released, 0, 0));
    signal(SIGSEGV, hold);
    assert(!pthread_create(&first, NULL, put_first, page));
    while (sem_wait(&held)) {}

    assert(put(&second) == MOORINGS_REFUSED && strstr(moorings_last_error(), "another thread"));
    assert(moorings_plan(team, &place, NULL, NULL, false, 60, &plan) == MOORINGS_REFUSED);

    assert(!mprotect(page, sizeof second, PROT_READ) && !sem_post(&released));
    assert(!pthread_join(first, NULL));
    assert(put(&second) == MOORINGS_OK);
    moorings_close(worker);
}
