// A rank of tests/languages/test_languages_under_faults.py. It hands values to each other rank in turn, checks those
// that it gets, and prints how every call ended. stream.f90 does the same.

#define _POSIX_C_SOURCE 200809L
#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { UNREAD = 32, MOST_WORDS = 1 << 17, DRAIN_SECONDS = 8 };
static const double PATIENCE = 10, BRIEFLY = 0.2;

static moorings_worker worker;
static bool expelled;
static struct { moorings_handle handle; int64_t key; } unread[UNREAD];
static int next_slot;
static moorings_id last_sender;  // gets the tickets: a name may pass on between `dumps` and `send`
static moorings_array kept;  // the first array of each life, which must outlast it
static int64_t kept_key;

static bool told(const char *call, moorings_status status) {
    printf("%s %d\n", call, status);
    expelled |= status == MOORINGS_EXPELLED;
    return status == MOORINGS_OK;
}

static int64_t words_in(int64_t key) { return 1 + key * 7919 % MOST_WORDS; }

static void compare(const char *what, moorings_array array, int64_t key) {
    bool right = array.nbytes == 8 * (size_t)words_in(key);
    for (int64_t i = 0; right && i < words_in(key); i++)
        right = ((const int64_t *)array.data)[i] == key * MOST_WORDS + i;
    printf("%s %d\n", what, !right);
}

static void give(int64_t key, const char *to) {
    static int64_t words[MOST_WORDS];
    for (int64_t i = 0; i < words_in(key); i++) words[i] = key * MOST_WORDS + i;
    moorings_layout layout = {.dtype = MOORINGS_INT64, .rank = 1, .shape = {words_in(key)}};
    moorings_handle handle;
    if (!told("put", moorings_put(worker, words, &layout, NULL, PATIENCE, &handle))) return;
    char text[21];
    moorings_body body = {text, sprintf(text, "%lld", (long long)key), &handle, 1};
    const char *id = last_sender.text;
    moorings_terms terms = {.to = &id, .to_count = 1, .ttl = 40};
    moorings_ticket ticket;
    if (key % 3 || !*id) {
        told("send", moorings_send(worker, to, &body, BRIEFLY));
    } else if (told("dumps", moorings_dumps(worker, &body, &terms, BRIEFLY, &ticket))) {
        body = (moorings_body){.data = ticket.data, .nbytes = ticket.nbytes};
        if (!told("send", moorings_send(worker, id, &body, BRIEFLY)))
            told("cancel", moorings_cancel(worker, ticket.data, ticket.nbytes, BRIEFLY));
        moorings_unpin(ticket.pin);
    }
    moorings_drop(handle);
}

static void use(int slot) {
    moorings_array array;
    if (!unread[slot].handle.number) return;
    if (told("fetch", moorings_fetch(unread[slot].handle, PATIENCE, &array))) {
        compare("compare", array, unread[slot].key);
        if (kept.data) moorings_unpin(array.pin);
        else kept = array, kept_key = unread[slot].key;
    }
    moorings_drop(unread[slot].handle);
    unread[slot].handle.number = 0;
}

static void hold(moorings_body body) {
    use(next_slot);
    unread[next_slot].handle = body.handles[0];
    unread[next_slot].key = 0;
    for (size_t i = 0; i < body.nbytes; i++)
        unread[next_slot].key = 10 * unread[next_slot].key + ((const char *)body.data)[i] - '0';
    next_slot = (next_slot + 1) % UNREAD;
}

static void take_all(void) {
    moorings_message message, loaded;
    moorings_status status;
    while ((status = moorings_recv(worker, 0, &message)) != MOORINGS_TIMEOUT && told("recv", status)) {
        moorings_body body = message.body;
        last_sender = message.sender;
        if (body.handle_count) {
            hold(body);
        } else if (told("loads", moorings_loads(worker, body.data, body.nbytes, PATIENCE, &loaded))) {
            hold(loaded.body);
            moorings_unpin(loaded.pin);
        }
        moorings_unpin(message.pin);
    }
}

static void let_go_of_kept(void) {
    if (kept.data) compare("kept", kept, kept_key);
    moorings_unpin(kept.pin);
    kept.data = NULL;
}

// Old handles must stay void once there is a new worker.
static void join(const char *name) {
    moorings_worker old = worker;
    while (!told("connect", moorings_connect(NULL, name, PATIENCE, &worker)))
        nanosleep(&(struct timespec){.tv_sec = 1}, NULL);
    for (int slot = 0; slot < UNREAD; slot++) {
        moorings_array array;
        if (unread[slot].handle.number) told("old", moorings_fetch(unread[slot].handle, PATIENCE, &array));
        unread[slot].handle.number = 0;
    }
    moorings_close(old);
    let_go_of_kept();
    expelled = false;
}

int main(int count, char **words) {
    if (count != 4) return 2;
    int rank = atoi(words[1]), ranks = atoi(words[2]);
    time_t stop = time(NULL) + atoi(words[3]);
    char name[20], to[20];
    sprintf(name, "rank-%d", rank);
    join(name);
    for (int64_t turn = 0; time(NULL) < stop + DRAIN_SECONDS; turn++) {
        if (expelled) join(name);
        sprintf(to, "rank-%d", (int)(rank + 1 + turn % (ranks - 1)) % ranks);
        if (time(NULL) < stop) give(turn * ranks + rank, to);
        take_all();
        nanosleep(&(struct timespec){.tv_nsec = 50000000}, NULL);
    }
    for (int slot = 0; slot < UNREAD; slot++) use(slot);
    let_go_of_kept();
    puts("done 0");
    fflush(stdout);
    getchar();  // it stays a worker, so that anything that it still held would show
}
