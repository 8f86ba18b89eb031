/* Hears of unmapped memory as UCX's cache of RDMA registrations does, through the hooks in libucm. */
#include <stddef.h>

enum { UCM_EVENT_VM_UNMAPPED = 1 << 17 };

struct event {
    char *address;
    size_t size;
};

int ucm_set_event_handler(int events, int priority, void (*handler)(int, struct event *, void *),
                          void *argument);

static char *volatile registered;

static void on_unmapped(int type, struct event *event, void *argument) {
    (void)type, (void)argument;
    if (event->address <= registered && registered < event->address + event->size) registered = NULL;
}

int listen_to_ucx(void) { return ucm_set_event_handler(UCM_EVENT_VM_UNMAPPED, 0, on_unmapped, NULL); }

void remember(char *address) { registered = address; }

int is_remembered(void) { return registered != NULL; }
