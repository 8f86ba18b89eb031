// A worker called "peer" that plays one scene of tests/languages/test_c.py with the Python worker "a".

#include <complex.h>
#include <math.h>
#include <moorings.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define PATIENCE 60.0
#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s\n", __LINE__, moorings_last_error()), exit(1)
#define OK(call) CHECK((call) == MOORINGS_OK)
#define FAILS(call, status, words) CHECK((call) == (status) && strstr(moorings_last_error(), words))

static moorings_worker worker;

static moorings_handle put(const void *data, moorings_layout layout) {
    moorings_handle handle;
    OK(moorings_put(worker, data, &layout, MOORINGS_HERE, PATIENCE, &handle));
    return handle;
}

static moorings_handle put_text(const char *text) {
    return put(text, (moorings_layout){.dtype = MOORINGS_BYTES, .rank = 1, .shape = {strlen(text)}});
}

static void give(moorings_handle handle) {
    OK(moorings_send(worker, "a", &(moorings_body){.handles = &handle, .handle_count = 1}, PATIENCE));
    moorings_drop(handle);
}

static moorings_handle take(void) {
    moorings_message message;
    OK(moorings_recv(worker, PATIENCE, &message));
    CHECK(message.body.handle_count == 1);
    moorings_handle handle = message.body.handles[0];
    moorings_unpin(message.pin);
    return handle;
}

static void pause_for_test(const void *address) {
    printf("%p\n", address);
    fflush(stdout);
    getchar();
}

static void types(void) {
#define GIVE(element, type) \
    give(put((element[2][3]){{0, 1, 2}, {3, 4, 5}}, \
             (moorings_layout){.dtype = MOORINGS_##type, .rank = 2, .shape = {2, 3}}))
    GIVE(bool, BOOL), GIVE(float, FLOAT32), GIVE(double, FLOAT64);
    GIVE(int8_t, INT8), GIVE(int16_t, INT16), GIVE(int32_t, INT32), GIVE(int64_t, INT64);
    GIVE(uint8_t, UINT8), GIVE(uint16_t, UINT16), GIVE(uint32_t, UINT32), GIVE(uint64_t, UINT64);
    GIVE(float complex, COMPLEX64), GIVE(double complex, COMPLEX128);
}

// The slab [1:4:2, 0:3, 2:5:2] of an array of rank 3.
static moorings_status fetch_slab(moorings_handle handle, moorings_array *array) {
    uint64_t start[] = {1, 0, 2}, stop[] = {4, 3, 5}, step[] = {2, 1, 2};
    return moorings_fetch_slab(handle, 3, start, stop, step, PATIENCE, array);
}

// Answers with the same bytes and new copies of the values, or of their slices 1:3, or of their
// slabs, or with an error.
static void echo(void) {
    for (;;) {
        moorings_message message;
        moorings_status status = moorings_recv(worker, PATIENCE, &message);
        moorings_body body = message.body;
        bool slice = body.nbytes == 5 && !memcmp(body.data, "slice", 5);
        bool slab = body.nbytes == 4 && !memcmp(body.data, "slab", 4);
        moorings_handle copies[300];
        for (size_t i = 0; i < body.handle_count; i++) {
            moorings_array array;
            status = slice  ? moorings_fetch_slice(body.handles[i], 1, 3, PATIENCE, &array)
                     : slab ? fetch_slab(body.handles[i], &array)
                            : moorings_fetch(body.handles[i], PATIENCE, &array);
            moorings_drop(body.handles[i]);
            if (!status) copies[i] = put(array.data, array.layout);
            moorings_unpin(array.pin);
        }
        body.handles = copies;
        char error[500];
        if (status) {
            int length = snprintf(error, sizeof error, "%d: %s", status, moorings_last_error());
            body = (moorings_body){.data = error, .nbytes = length};
        }
        OK(moorings_send(worker, status ? "a" : message.sender.text, &body, PATIENCE));
        for (size_t i = 0; i < body.handle_count; i++) moorings_drop(copies[i]);
        moorings_unpin(message.pin);
    }
}

// Loads the ticket in a message, and answers with tickets for what it held.
static void tickets(void) {
    moorings_message message, loaded;
    OK(moorings_recv(worker, PATIENCE, &message));
    OK(moorings_loads(worker, message.body.data, message.body.nbytes, PATIENCE, &loaded));
    CHECK(loaded.body.handle_count == 2);
    const char *to[] = {"a", "b"};
    moorings_body lone = {.handles = loaded.body.handles + 1, .handle_count = 1};
    moorings_ticket made[4];
    OK(moorings_dumps(worker, &loaded.body, &(moorings_terms){.to = to, .to_count = 2}, -1, made));
    OK(moorings_dumps(worker, &lone, NULL, MOORINGS_FOREVER, made + 1));
    OK(moorings_dumps(worker, &lone, &(moorings_terms){.ttl = 0.1}, PATIENCE, made + 2));
    OK(moorings_dumps(worker, &lone, NULL, PATIENCE, made + 3));
    OK(moorings_cancel(worker, made[3].data, made[3].nbytes, PATIENCE));
    for (int i = 0; i < 2; i++) {
        moorings_body body = {.data = made[i].data, .nbytes = made[i].nbytes};
        OK(moorings_send(worker, "a", &body, PATIENCE));
    }
}

// Fails to load the ticket in a message.
static void unreadable(void) {
    moorings_message message, loaded;
    OK(moorings_recv(worker, PATIENCE, &message));
    FAILS(moorings_loads(worker, message.body.data, message.body.nbytes, PATIENCE, &loaded),
          MOORINGS_BAD_MESSAGE, "only Python");
    moorings_close(worker);
}

// Publishes what "from/python" means as "from/c" too, and then removes the first.
static void republish(void) {
    moorings_message found;
    moorings_names names;
    OK(moorings_lookup(worker, "from/python", PATIENCE, &found));
    FAILS(moorings_publish(worker, "", &found.body, 1), MOORINGS_REFUSED, "empty");
    FAILS(moorings_publish(worker, NULL, &found.body, 1), MOORINGS_REFUSED, "`name`");
    OK(moorings_publish(worker, "from/c", &found.body, PATIENCE));
    OK(moorings_published(worker, "from/", PATIENCE, &names));
    CHECK(names.count == 2 && !strcmp(names.names[0], "from/c"));
    CHECK(!strcmp(names.names[1], "from/python"));
    moorings_unpin(names.pin);
    OK(moorings_unpublish(worker, "from/python", PATIENCE));
    FAILS(moorings_lookup(worker, "from/python", 0, &found), MOORINGS_NOT_FOUND, "from/python");
    OK(moorings_published(worker, NULL, PATIENCE, &names));
    CHECK(names.count == 2 && !strcmp(names.names[1], "other"));
}

static void misuse(void) {
    moorings_worker other;
    moorings_handle handle = {7};
    moorings_array array;
    moorings_message message;
    moorings_ticket ticket;
    moorings_id id;
    FAILS(moorings_connect("/no/node", NULL, 1, &other), MOORINGS_UNAVAILABLE, "/no/node");
    FAILS(moorings_connect(NULL, "\xff", 1, &other), MOORINGS_REFUSED, "UTF-8");
    FAILS(moorings_connect(NULL, "peer", PATIENCE, &other), MOORINGS_REFUSED, "peer");
    FAILS(moorings_connect(NULL, NULL, 1, NULL), MOORINGS_REFUSED, "null");
    FAILS(moorings_flush(other, 1), MOORINGS_REFUSED, "never connected");
#define BAD_PUT(data, words, ...) \
    FAILS(moorings_put(worker, data, &(moorings_layout){__VA_ARGS__}, NULL, 1, &handle), \
          MOORINGS_REFUSED, words)
    BAD_PUT("x", "moorings_type", .dtype = 99);
    BAD_PUT("x", "moorings_order", .dtype = MOORINGS_INT8, .order = 2);
    BAD_PUT("x", "rank", .dtype = MOORINGS_INT8, .rank = 16);
    BAD_PUT("x", "rank", .dtype = MOORINGS_INT8, .rank = -1);
    BAD_PUT("x", "rank 1", .rank = 2);
    BAD_PUT("x", "no array", .dtype = MOORINGS_INT64, .rank = 2, .shape = {1ull << 40, 1ull << 40});
    BAD_PUT("x", "can't have", .rank = 1, .shape = {UINT64_MAX});
    BAD_PUT(NULL, "`data`", .rank = 1, .shape = {1});
    FAILS(moorings_put(worker, "x", NULL, NULL, 1, &handle), MOORINGS_REFUSED, "`layout`");
    FAILS(moorings_put_to(worker, "x", NULL, NULL, 1, NULL, 1, &handle), MOORINGS_REFUSED, "`to`");
    FAILS(moorings_fetch(handle, 1, &array), MOORINGS_BAD_HANDLE, "never set");
    FAILS(moorings_recv(worker, 0, &message), MOORINGS_TIMEOUT, "a message");
    FAILS(moorings_loads(worker, "junk", 4, 1, &message), MOORINGS_BAD_HANDLE, "ticket");
    FAILS(moorings_send(worker, NULL, &message.body, 1), MOORINGS_REFUSED, "`to`");
    FAILS(moorings_send(worker, "a", NULL, 1), MOORINGS_REFUSED, "`body`");
    moorings_terms negative = {.ttl = -1};
    FAILS(moorings_dumps(worker, &message.body, &negative, 1, &ticket), MOORINGS_REFUSED, "last");

    handle = put_text("abc");
    FAILS(moorings_fetch_slice(handle, 2, 4, 1, &array), MOORINGS_REFUSED, "length 3");
    FAILS(moorings_fetch_slice(handle, 2, 1, 1, &array), MOORINGS_REFUSED, "length 3");
    moorings_body body = {.handles = &handle, .handle_count = 1};
    OK(moorings_connect(NULL, NULL, PATIENCE, &other));
    FAILS(moorings_send(other, "a", &body, 1), MOORINGS_BAD_HANDLE, "belongs to");
    OK(moorings_worker_id(other, &id));
    moorings_close(other), moorings_close(other);
    FAILS(moorings_send(worker, id.text, &body, PATIENCE), MOORINGS_PEER_GONE, "has left");
    moorings_drop(handle), moorings_drop(handle);
    FAILS(moorings_fetch(handle, 1, &array), MOORINGS_HANDLE_DROPPED, "dropped");

    handle = put_text("outlives");
    OK(moorings_fetch(handle, PATIENCE, &array));
    moorings_close(worker);
    FAILS(moorings_value_id(handle, &id), MOORINGS_HANDLE_DROPPED, "closed");
    CHECK(!memcmp(array.data, "outlives", 8));
    moorings_unpin(array.pin), moorings_unpin(array.pin);
}

// The test kills the node during the pause.
static void orphan(void) {
    moorings_handle handle = take();
    moorings_array array, again;
    moorings_message message;
    OK(moorings_fetch(handle, PATIENCE, &array));
    pause_for_test(array.data);
    FAILS(moorings_recv(worker, PATIENCE, &message), MOORINGS_EXPELLED, "connect");
    FAILS(moorings_fetch(handle, PATIENCE, &again), MOORINGS_EXPELLED, "connect");
    for (uint64_t i = 0; i < array.layout.shape[0]; i++) CHECK(((const double *)array.data)[i] == i);
    moorings_drop(handle), moorings_unpin(array.pin), moorings_close(worker);
}

static void *churn(void *name) {
    for (int i = 0; i < 200; i++) {
        char text[50];
        sprintf(text, "%s %d", (char *)name, i);
        moorings_handle handle = put_text(text);
        moorings_array array;
        OK(moorings_fetch(handle, PATIENCE, &array));
        give(handle);
        CHECK(!memcmp(array.data, text, strlen(text)));
        moorings_unpin(array.pin);
        FAILS(moorings_refuse(text), MOORINGS_REFUSED, text);
    }
    return NULL;
}

static void threads(void) {
    char *names[] = {"north", "east", "south", "west"};
    pthread_t threads[4];
    for (int i = 0; i < 4; i++) pthread_create(threads + i, NULL, churn, names[i]);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
}

// "a" sends tags 1, "halo" and none, and closes when it has been answered.
static void choices(void) {
    moorings_message message;
    moorings_tag one = {.is_number = true, .number = 1}, halo = {.text = "halo"};
    OK(moorings_recv_from(worker, "a", &halo, PATIENCE, &message));
    CHECK(!strcmp(message.tag.text, "halo") && !message.tag.is_number);
    moorings_id a = message.sender;
    FAILS(moorings_recv_from(worker, NULL, &(moorings_tag){.number = 1}, 0, &message), MOORINGS_REFUSED, "tag");
    FAILS(moorings_recv_from(worker, "", NULL, 0, &message), MOORINGS_REFUSED, "name");
    FAILS(moorings_watch(worker, "a", 0.2), MOORINGS_TIMEOUT, "to go");

    moorings_worker successor;
    moorings_worker_list list;
    FAILS(moorings_connect(NULL, "peer", PATIENCE, &successor), MOORINGS_REFUSED, "moorings_take_over");
    FAILS(moorings_take_over(NULL, NULL, PATIENCE, &successor), MOORINGS_REFUSED, "name");
    OK(moorings_take_over(NULL, "peer", PATIENCE, &successor));
    OK(moorings_workers(worker, PATIENCE, &list));
    for (const moorings_worker_info *w = list.workers; w < list.workers + list.count; w++)
        printf("%s %s %ld\n", w->name ? w->name : "-", w->host, (long)w->pid);
    moorings_unpin(list.pin);
    OK(moorings_send_tagged(successor, "a", &one, &(moorings_body){0}, PATIENCE));
    OK(moorings_send_tagged(successor, "a", &halo, &(moorings_body){0}, PATIENCE));

    OK(moorings_watch(worker, a.text, PATIENCE));
    OK(moorings_watch(worker, "a", PATIENCE));
    FAILS(moorings_recv_from(worker, "a", &halo, PATIENCE, &message), MOORINGS_PEER_GONE, a.text);
    OK(moorings_recv_from(worker, a.text, NULL, PATIENCE, &message));
    CHECK(message.tag.is_number && message.tag.number == 1 && !message.tag.text);
    OK(moorings_recv(worker, PATIENCE, &message));
    CHECK(!message.tag.is_number && !message.tag.text);
}

// Arguments that lie in the result.
static void again(void) {
    int64_t numbers[] = {7, 8, 7};
    for (int i = 0; i < 3; i++) {
        moorings_tag tag = {.is_number = true, .number = numbers[i]};
        OK(moorings_send_tagged(worker, "peer", &tag, &(moorings_body){0}, PATIENCE));
    }
    moorings_message message;
    OK(moorings_recv(worker, PATIENCE, &message));
    OK(moorings_recv_from(worker, message.sender.text, &message.tag, PATIENCE, &message));
    CHECK(message.tag.number == 7);

    moorings_handle handle = put_text("tide");
    moorings_array array;
    OK(moorings_fetch(handle, PATIENCE, &array));
    OK(moorings_fetch_slab(handle, 1, (uint64_t[]){1}, array.layout.shape, NULL, PATIENCE, &array));
    CHECK(array.nbytes == 3 && !memcmp(array.data, "ide", 3));
}

// Nothing is sent, so a call that waits for ever is ended by the alarm.
static void late(void) {
    double timeouts[] = {-1e-9, -0.5, -2, -INFINITY, NAN};
    moorings_message message;
    alarm(PATIENCE);
    for (int i = 0; i < 5; i++) {
        FAILS(moorings_recv(worker, timeouts[i], &message), MOORINGS_TIMEOUT, "a message");
    }
}

// It returns from `main` with no close, after more than the sockets hold.
static void flood(void) {
    static char text[30000];
    OK(moorings_send(worker, "a", &(moorings_body){.data = text}, PATIENCE));
    CHECK(getchar() == '\n');
    for (int i = 0; i < 100; i++) {
        OK(moorings_send(worker, "a", &(moorings_body){.data = text, .nbytes = sizeof text}, PATIENCE));
    }
}

int main(int count, char **words) {
    CHECK(count == 2);
    OK(moorings_connect(NULL, "peer", PATIENCE, &worker));
#define SCENE(name) if (!strcmp(words[1], #name)) return name(), 0
    SCENE(types);
    SCENE(echo);
    SCENE(tickets);
    SCENE(unreadable);
    SCENE(republish);
    SCENE(misuse);
    SCENE(orphan);
    SCENE(threads);
    SCENE(choices);
    SCENE(again);
    SCENE(late);
    SCENE(flood);
    return 1;
}
