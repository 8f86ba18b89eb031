// As doubler.f90.
#include <moorings.h>
#include <stdio.h>
#include <stdlib.h>

#define EXPECT(status, call) \
    if ((call) != (status)) fprintf(stderr, "%d: %s\n", __LINE__, moorings_last_error()), exit(1)
#define OK(call) EXPECT(MOORINGS_OK, call)

int main(void) {
    const double wait = 60;
    const char *cursors[] = {"y", "zz"};
    moorings_stream_terms terms = {.keep = 5, .cursors = cursors, .cursor_count = 2, .resume = true};
    moorings_worker worker;
    moorings_reader reader;
    moorings_writer writer;
    moorings_item item;
    moorings_message message;
    int64_t number;

    OK(moorings_connect(NULL, NULL, wait, &worker));
    OK(moorings_open_reader(worker, "in", "x", 1, wait, &reader));
    OK(moorings_open_writer(worker, "out", &terms, wait, &writer));
    OK(moorings_remove_cursor(worker, "out", "zz", wait));
    EXPECT(MOORINGS_NOT_FOUND, moorings_reader_state(reader, &message));
    printf("%c %d T\n", writer.has_last_step ? 'T' : 'F', (int)writer.last_step);
    for (;;) {
        OK(moorings_next_item(reader, wait, &item));
        if (!item.found) break;
        if (item.number == 1 && item.attempt == 1) {
            OK(moorings_give_back(&item));
            EXPECT(MOORINGS_REFUSED, moorings_done(&item, NULL, wait));
            continue;
        }
        moorings_array array;
        moorings_handle handle;
        double doubled[3];
        char step[16];
        OK(moorings_item_body(&item, wait, &message));
        OK(moorings_fetch(message.body.handles[0], wait, &array));
        for (int i = 0; i < 3; i++) doubled[i] = 2 * ((const double *)array.data)[i];
        OK(moorings_put(worker, doubled, &array.layout, MOORINGS_HERE, wait, &handle));
        OK(moorings_append(writer, &(moorings_body){NULL, 0, &handle, 1}, &item.step, wait, &number));
        moorings_drop(handle), moorings_drop(message.body.handles[0]);
        moorings_unpin(array.pin), moorings_unpin(message.pin);
        moorings_body state = {step, (size_t)sprintf(step, "%d", (int)item.step), NULL, 0};
        OK(moorings_done(&item, &state, wait));
        OK(moorings_done(&item, &state, wait));
        printf("%d %d\n", (int)item.attempt, (int)number);
    }
    EXPECT(MOORINGS_REFUSED, moorings_done(&item, NULL, wait));
    OK(moorings_reader_state(reader, &message));
    OK(moorings_append(writer, &message.body, NULL, wait, &number));
    OK(moorings_close_writer(writer, wait));
    EXPECT(MOORINGS_REFUSED, moorings_flush_writer(writer, wait));
    OK(moorings_close_reader(reader, wait));
    moorings_close(worker);
    return 0;
}
