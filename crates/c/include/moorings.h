// Moorings: share large values between processes by handle. See docs/guide/c-and-fortran.md.
//
// Every function is thread-safe. One that can fail returns a moorings_status; it then zeroes its
// result, and moorings_last_error() says what happened and what to do. The result is written last,
// so an argument may point into it.
//
// Workers, handles and pins are numbers that are never reused, so using one that has ended is an
// error and not a crash. Zero is never one of them. Each `timeout` is in seconds. A negative
// one has run out, unless it is exactly MOORINGS_FOREVER.

#ifndef MOORINGS_H
#define MOORINGS_H

// Generated from crates/c/src by `make header`. Do not edit.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A `site` for moorings_put: this file and line.
#define MOORINGS_HERE __FILE__ ":" MOORINGS_TEXT_OF_(__LINE__)
#define MOORINGS_TEXT_OF_(macro) MOORINGS_QUOTE_(macro)
#define MOORINGS_QUOTE_(text) #text

// A `timeout` that never runs out. The node still bounds puts, fetches and waits for a name.
#define MOORINGS_FOREVER -1.0

// As many dimensions as Fortran allows.
#define MOORINGS_MAX_RANK 15

// Room for the id of any worker or value, with its terminating zero.
#define MOORINGS_ID_BYTES 80

// How a call ended. The errors mean the same as in Python.
typedef enum {
  MOORINGS_OK = 0,
  // This worker was expelled, or its node died. Its handles are void; connect again.
  MOORINGS_EXPELLED = 1,
  // Every keeper's copy of the value is gone, or can't be read.
  MOORINGS_VALUE_LOST = 2,
  // The value or the node can't be reached now. Trying again may work.
  MOORINGS_UNAVAILABLE = 3,
  // A put could not be saved.
  MOORINGS_NOT_SAVED = 4,
  // No room came free in time.
  MOORINGS_STORE_FULL = 5,
  // The handle was dropped, or its worker was closed.
  MOORINGS_HANDLE_DROPPED = 6,
  // The ticket was spent or cancelled, and the value has been freed.
  MOORINGS_HANDLE_EXPIRED = 7,
  // The handle or ticket is malformed, meant for others, or from another cluster.
  MOORINGS_BAD_HANDLE = 8,
  // The receiver, or the sender that was asked for, does not exist, has left or was expelled.
  MOORINGS_PEER_GONE = 9,
  MOORINGS_TIMEOUT = 10,
  // A wrong version, a name in use or a bad argument: trying again will not help.
  MOORINGS_REFUSED = 11,
  // The body is an object that only Python can read. A message is discarded, with its handles.
  // A ticket stays in force.
  MOORINGS_BAD_MESSAGE = 12,
  // A bug in this library.
  MOORINGS_INTERNAL = 13,
  // Nothing is published under that name.
  MOORINGS_NOT_FOUND = 14,
  // An append's time ran out, but it goes on. Flush its writer, and don't repeat it.
  MOORINGS_UNCONFIRMED = 15,
} moorings_status;

// The type of an array's elements, in this machine's byte order.
typedef enum {
  // Not an array but Python's `bytes`. The rank is 1.
  MOORINGS_BYTES = 0,
  MOORINGS_BOOL = 1,
  MOORINGS_INT8 = 2,
  MOORINGS_INT16 = 3,
  MOORINGS_INT32 = 4,
  MOORINGS_INT64 = 5,
  MOORINGS_UINT8 = 6,
  MOORINGS_UINT16 = 7,
  MOORINGS_UINT32 = 8,
  MOORINGS_UINT64 = 9,
  MOORINGS_FLOAT32 = 10,
  MOORINGS_FLOAT64 = 11,
  // Two floats.
  MOORINGS_COMPLEX64 = 12,
  // Two doubles.
  MOORINGS_COMPLEX128 = 13,
} moorings_type;

typedef enum {
  // The last index varies fastest.
  MOORINGS_C_ORDER = 0,
  // The first index varies fastest.
  MOORINGS_FORTRAN_ORDER = 1,
} moorings_order;

// One member of a cluster.
typedef struct {
  uint64_t number;
} moorings_worker;

// Workers that make the same collective calls in the same order.
typedef struct {
  uint64_t number;
} moorings_team;

// What a value's bytes mean.
typedef struct {
  // A moorings_type.
  int dtype;
  // A moorings_order.
  int order;
  // How many of `shape` count. A scalar has 0.
  int rank;
  uint64_t shape[MOORINGS_MAX_RANK];
} moorings_layout;

// An array of the caller's, or a section of one.
typedef struct {
  // Its first element.
  void *data;
  moorings_layout layout;
  // The bytes from one element to the next on each axis. If all are 0, it is contiguous.
  int64_t strides[MOORINGS_MAX_RANK];
} moorings_section;

// A part of an array: where it starts, counting from 0, and its length on each axis.
typedef struct {
  int rank;
  int64_t offset[MOORINGS_MAX_RANK];
  int64_t shape[MOORINGS_MAX_RANK];
} moorings_box;

// Keeps one value alive until it is dropped. It means nothing in another process: send it, or
// make a ticket. A copy of this struct is the same handle, not a second one.
typedef struct {
  uint64_t number;
} moorings_handle;

// What a message or a ticket carries: some bytes, with no alignment, and some handles.
//
// Python sees `(bytes, [handles])`, or just the handle if there is one and `data` is null. It may
// send handles and at most one `bytes` or `str`, alone or in tuples and lists.
typedef struct {
  const void *data;
  size_t nbytes;
  const moorings_handle *handles;
  size_t handle_count;
} moorings_body;

// Names one worker or value in every language, and is never reused.
typedef struct {
  char text[MOORINGS_ID_BYTES];
} moorings_id;

// Keeps memory that the library has lent valid until moorings_unpin, whatever becomes of the
// handle, the worker or the node.
typedef struct {
  uint64_t number;
} moorings_pin;

// Marks a message, so that its receiver can pick it out. All zero is no tag. Set `text`, or else
// `is_number` and `number`. A number never equals a text.
typedef struct {
  const char *text;
  bool is_number;
  int64_t number;
} moorings_tag;

// A body that has arrived. Drop each handle, and unpin the message, in any order.
typedef struct {
  moorings_body body;
  // Empty for a ticket or a published name.
  moorings_id sender;
  moorings_pin pin;
  moorings_tag tag;
} moorings_message;

// Who may load a ticket, and for how long. Zeros mean anyone, once, until any `--ticket-ttl`.
typedef struct {
  // Names or ids. The handles stay alive until each of these has loaded them or is gone.
  const char *const *to;
  size_t to_count;
  // The ticket lasts through any number of loads, until it is cancelled or its maker is gone.
  bool reusable;
  // Seconds until the ticket lapses, if above 0.
  double ttl;
} moorings_terms;

// Bytes for your own channel. Unpinning them does not cancel the ticket.
typedef struct {
  const void *data;
  size_t nbytes;
  moorings_pin pin;
} moorings_ticket;

// Moves a field from one decomposition to another.
typedef struct {
  uint64_t number;
} moorings_plan_t;

// Strings that stay valid until they are unpinned.
typedef struct {
  const char *const *names;
  size_t count;
  moorings_pin pin;
} moorings_names;

// A put or a fetch that has started.
typedef struct {
  uint64_t number;
  // Only of a put.
  moorings_handle handle;
} moorings_request;

// A fetched value, in this host's shared memory. It must not be written to.
typedef struct {
  const void *data;
  size_t nbytes;
  moorings_layout layout;
  moorings_pin pin;
} moorings_array;

// How a writer opens a stream. Zeros are the defaults.
typedef struct {
  // How many items the stream holds. 0 means 8.
  uint32_t keep;
  // When it is full, the oldest item goes. Otherwise an append waits.
  bool drops;
  // These are made, unless they exist.
  const char *const *cursors;
  size_t cursor_count;
  // Readers wait for another writer once this has closed.
  bool stays_open;
  // Steps that the stream has had are skipped, and not refused.
  bool resume;
} moorings_stream_terms;

// Adds items to a stream. Unless it is closed, its readers take it for dead when its worker goes.
typedef struct {
  uint64_t number;
  // The stream's highest step when this was opened, if it had one.
  bool has_last_step;
  int64_t last_step;
} moorings_writer;

// Borrows a stream's items.
typedef struct {
  uint64_t number;
} moorings_reader;

// One item, on loan. It needs no freeing.
typedef struct {
  moorings_reader reader;
  // False at the end of the stream.
  bool found;
  bool has_step;
  // How often its cursor has lent it, from 1.
  uint32_t attempt;
  uint64_t number;
  int64_t step;
  // How many of the items just before this one its cursor, or a reader with none, never got.
  uint64_t missed;
} moorings_item;

// A live worker.
typedef struct {
  const char *id;
  // Null if it has none.
  const char *name;
  // Its node's id, as `moorings status` shows it.
  const char *host;
  int64_t pid;
} moorings_worker_info;

// Valid until it is unpinned.
typedef struct {
  const moorings_worker_info *workers;
  size_t count;
  moorings_pin pin;
} moorings_worker_list;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes a team of the workers with these ids, by rank, of which `worker` is one. Each of them must
// do the same, and then make the same collective calls in the same order. One that fails with
// MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE is not over: repeat it. Any other failure of a run ends
// the team on every rank, and so does MOORINGS_PEER_GONE: make a new one. It is freed with its worker.
moorings_status moorings_team_up(moorings_worker worker,
                                 const char *const *ids,
                                 size_t count,
                                 moorings_team *team);

// The same with a `name`, which may be null. Teams of the same workers and name are matched in the
// order in which each rank makes them, and if a rank leaves one unused, the later ones are refused.
// A team with a new name always works, so name any that is made again.
moorings_status moorings_team_up_named(moorings_worker worker,
                                       const char *const *ids,
                                       size_t count,
                                       const char *name,
                                       moorings_team *team);

// Makes a team of the workers that are waiting under `name`, once one has joined as each of `size`
// ranks, which count from 0. A later join as the same rank displaces this one, which is then refused.
// One that fails has left nothing behind. After a death, all join again.
moorings_status moorings_team_join(moorings_worker worker,
                                   const char *name,
                                   int rank,
                                   int size,
                                   double timeout,
                                   moorings_team *team);

// Collective. Puts each rank's tile, or none if that is null. `place` has the tile's offset, and the
// shape of the whole array. `fill` is null, or the element that a gap between tiles reads as.
//
// On `root`, the body of `global` is the array: send or publish it as it is, and Python gets a
// GlobalArray. Drop its handles and unpin it, as for any message. On other ranks it is empty.
moorings_status moorings_put_global(moorings_team team,
                                    const moorings_section *tile,
                                    const moorings_box *place,
                                    const void *fill,
                                    int root,
                                    const char *site,
                                    double timeout,
                                    moorings_message *global);

// The type and shape of the global array that this body is.
moorings_status moorings_describe_global(const moorings_body *global, moorings_layout *layout);

// Fills `into`, which must have its type and rank, with a part of a global array. Only those elements
// move. `start` and `step` have a number for each axis. A null `step` is all ones, and with a null
// `start`, `into` must have the whole array's shape.
moorings_status moorings_read(const moorings_body *global,
                              const uint64_t *start,
                              const uint64_t *step,
                              const moorings_section *into,
                              double timeout);

// Hands a body to the worker with this name or id. The sender keeps its own handles, and may drop
// them or exit at once. Messages from one sender arrive once and in order. One that has not been
// flushed can be lost with this host.
moorings_status moorings_send(moorings_worker worker,
                              const char *to,
                              const moorings_body *body,
                              double timeout);

// The same with a tag, which may be null.
moorings_status moorings_send_tagged(moorings_worker worker,
                                     const char *to,
                                     const moorings_tag *tag,
                                     const moorings_body *body,
                                     double timeout);

// The next message. A `timeout` of 0 polls.
moorings_status moorings_recv(moorings_worker worker, double timeout, moorings_message *message);

// The oldest message from the worker with this name or id, and with this tag. Either may be null,
// for any. The other messages stay, in order. With a `sender`, it gives MOORINGS_PEER_GONE once
// that worker is gone and nothing of its matches.
moorings_status moorings_recv_from(moorings_worker worker,
                                   const char *sender,
                                   const moorings_tag *tag,
                                   double timeout,
                                   moorings_message *message);

// Returns once everything sent so far has reached its receiver's host.
moorings_status moorings_flush(moorings_worker worker, double timeout);

// Packs a body as a ticket, which keeps its handles alive. Only a reusable one ends with this
// worker. `terms` may be null. Unpin the ticket once its bytes have been passed on.
moorings_status moorings_dumps(moorings_worker worker,
                               const moorings_body *body,
                               const moorings_terms *terms,
                               double timeout,
                               moorings_ticket *ticket);

// The same with no value's bytes in the ticket, for a channel that blocks on a long message, as
// MPI_Send does. The values of carried handles are put again.
moorings_status moorings_dumps_short(moorings_worker worker,
                                     const moorings_body *body,
                                     const moorings_terms *terms,
                                     double timeout,
                                     moorings_ticket *ticket);

// The body of a ticket made in any language, with handles that are this worker's own. After
// MOORINGS_BAD_MESSAGE the ticket is as it was.
moorings_status moorings_loads(moorings_worker worker,
                               const void *data,
                               size_t nbytes,
                               double timeout,
                               moorings_message *message);

// Spends a ticket as a load would, and reads nothing. Unlike a cancel, it leaves the ticket good for
// the other workers that it is addressed to.
moorings_status moorings_decline(moorings_worker worker,
                                 const void *data,
                                 size_t nbytes,
                                 double timeout);

// Withdraws a ticket, so that it keeps nothing alive.
moorings_status moorings_cancel(moorings_worker worker,
                                const void *data,
                                size_t nbytes,
                                double timeout);

// Collective. Works out how to move a field from the box that each rank `has` to the one that it
// `wants`. Either may be null. The field ends where its last tiles do, unless `whole` gives its shape,
// and what is wanted beyond that is left out. A gap between tiles is refused, unless it `fills_gaps`.
moorings_status moorings_plan(moorings_team team,
                              const moorings_box *has,
                              const moorings_box *wants,
                              const moorings_box *whole,
                              bool fills_gaps,
                              double timeout,
                              moorings_plan_t *plan);

// The same for any number of boxes. Axis `n` wraps round if `periodic` has the bit `1 << n`. There, a
// wanted box may pass either edge, and the offset -1 is the point before the first.
moorings_status moorings_plan_blocks(moorings_team team,
                                     const moorings_box *has,
                                     size_t has_count,
                                     const moorings_box *wants,
                                     size_t wants_count,
                                     const moorings_box *whole,
                                     uint32_t periodic,
                                     bool fills_gaps,
                                     double timeout,
                                     moorings_plan_t *plan);

// Collective. Gives the parts of `tile` to the ranks that want them, and fills `into` with what this
// one wants. Either is null if the plan has no such box. `fill` is null, or the element for the gaps.
moorings_status moorings_run(moorings_plan_t plan,
                             const moorings_section *tile,
                             const moorings_section *into,
                             const void *fill,
                             const char *site,
                             double timeout);

// The same, with one array for each of the plan's boxes, in their order. All have one type. To fill a box in
// reverse, as across the fold of a tripolar grid, give its last element as `data`, and a negative stride.
moorings_status moorings_run_blocks(moorings_plan_t plan,
                                    const moorings_section *tiles,
                                    size_t tile_count,
                                    const moorings_section *into,
                                    size_t into_count,
                                    const void *fill,
                                    const char *site,
                                    double timeout);

// Forgets a plan, as closing its worker does. It is not collective. If its run is unfinished, its team ends.
void moorings_free_plan(moorings_plan_t plan);

// Gives a name to a body, in place of whatever it meant. The handles stay alive, whatever becomes
// of this worker or of any one host, until the name is published again or unpublished.
moorings_status moorings_publish(moorings_worker worker,
                                 const char *name,
                                 const moorings_body *body,
                                 double timeout);

// The body that was last published under this name in any language, with new handles. `timeout`
// is how long to wait for a name that is unknown, before MOORINGS_NOT_FOUND.
moorings_status moorings_lookup(moorings_worker worker,
                                const char *name,
                                double timeout,
                                moorings_message *message);

// Removes a name, if it is published, so that it keeps nothing alive.
moorings_status moorings_unpublish(moorings_worker worker, const char *name, double timeout);

// The published names that start with `prefix`, which may be null, sorted.
moorings_status moorings_published(moorings_worker worker,
                                   const char *prefix,
                                   double timeout,
                                   moorings_names *names);

// Starts a `moorings_put_section`, and returns once the array has been copied.
//
// The request's `handle` can be sent at once: the message arrives when the value is saved. Any other
// use must follow `moorings_wait`. Drop it as usual, which also ends the request.
moorings_status moorings_iput(moorings_worker worker,
                              const void *data,
                              const moorings_layout *layout,
                              const int64_t *strides,
                              const char *const *to,
                              size_t to_count,
                              const char *site,
                              double timeout,
                              moorings_request *request);

// Starts a `moorings_fetch`, which goes on even if the handle is dropped. Wait for it. A wait
// that finds it unfinished after this `timeout` ends it with MOORINGS_UNAVAILABLE.
moorings_status moorings_ifetch(moorings_handle handle, double timeout, moorings_request *request);

// Ends a request with the status of its put or fetch. After MOORINGS_TIMEOUT it is still open, so a
// `timeout` of 0 polls. A fetch gives its `array`, to unpin, unless that is null.
moorings_status moorings_wait(moorings_request request, double timeout, moorings_array *array);

// Writes the published names that start with `prefix`, which may be null, with every value that they
// hold, to a directory that all hosts share. One worker calls it, and the others go on meanwhile.
moorings_status moorings_save(moorings_worker worker,
                              const char *directory,
                              const char *prefix,
                              double timeout);

// Checks every byte of a save, and publishes its names again, all or none. If the directory has no
// save, it gives MOORINGS_NOT_FOUND.
moorings_status moorings_load(moorings_worker worker, const char *directory, double timeout);

// The message of the last call that failed on this thread. It lasts until another fails.
const char *moorings_last_error(void);

// For layers on top of this one: makes `message` the last error, and returns MOORINGS_REFUSED.
moorings_status moorings_refuse(const char *message);

// Collective. Opens a stream for the team's steps, which closes any other team's writer of it. Every rank
// gives the same name and `terms`, which may be null. Flush, close or abort it as any writer.
moorings_status moorings_open_team_writer(moorings_team team,
                                          const char *name,
                                          const moorings_stream_terms *terms,
                                          double timeout,
                                          moorings_writer *writer);

// Begins one item of a team's writer. Every rank begins and ends every step, and `step` may be null.
// It waits while two steps are on their way, and after MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE has done
// nothing. Any other failure, here or before the step has ended, ends the writer on every rank.
moorings_status moorings_begin_step(moorings_writer writer,
                                    const int64_t *step,
                                    double timeout);

// Copies one tile of a field into the step, so its array is free at once. `place` has the tile's offset,
// and the shape of the whole field. `fill` is null, or the element that a gap between tiles reads as.
// A rank may give a field any number of tiles, or none.
moorings_status moorings_write_field(moorings_writer writer,
                                     const char *name,
                                     const moorings_section *tile,
                                     const moorings_box *place,
                                     const void *fill);

// Gives the step a value beside its fields. Only rank 0's counts.
moorings_status moorings_write_integer(moorings_writer writer, const char *name, int64_t value);

// The same for a real number.
moorings_status moorings_write_real(moorings_writer writer, const char *name, double value);

// The same for a text, in UTF-8.
moorings_status moorings_write_text(moorings_writer writer, const char *name, const char *value);

// Sends the step on its way, without waiting for the other ranks. `site` is as in a put. After
// MOORINGS_TIMEOUT or MOORINGS_UNAVAILABLE, repeat only this call.
moorings_status moorings_end_step(moorings_writer writer, const char *site, double timeout);

// The names of the fields of an item that is a team's step, in the order in which they were written.
moorings_status moorings_item_fields(const moorings_item *item,
                                     double timeout,
                                     moorings_names *names);

// The type and shape of one field. It gives MOORINGS_NOT_FOUND if the step has none of that name.
moorings_status moorings_describe_field(const moorings_item *item,
                                        const char *name,
                                        double timeout,
                                        moorings_layout *layout);

// Fills `into` with a part of one field, as moorings_read does. Call it before the item is done.
moorings_status moorings_read_field(const moorings_item *item,
                                    const char *name,
                                    const uint64_t *start,
                                    const uint64_t *step,
                                    const moorings_section *into,
                                    double timeout);

// One of a step's values beside its fields. It gives MOORINGS_NOT_FOUND if there is none of that name.
moorings_status moorings_read_integer(const moorings_item *item,
                                      const char *name,
                                      double timeout,
                                      int64_t *value);

// The same for a real number, or an integer.
moorings_status moorings_read_real(const moorings_item *item,
                                   const char *name,
                                   double timeout,
                                   double *value);

// The same for a text, or Python's `bytes`, as the body of a message to unpin. It has no terminating zero.
moorings_status moorings_read_text(const moorings_item *item,
                                   const char *name,
                                   double timeout,
                                   moorings_message *value);

// Opens a stream for appending, and makes it if need be. `terms` may be null.
moorings_status moorings_open_writer(moorings_worker worker,
                                     const char *name,
                                     const moorings_stream_terms *terms,
                                     double timeout,
                                     moorings_writer *writer);

// Adds a body, and gives its number once it is confirmed, or -1 for a step that `resume` skips. `step`
// may be null. A MOORINGS_TIMEOUT has added nothing. After MOORINGS_UNCONFIRMED the append goes on, and
// moorings_flush_writer confirms it. The message says which it was.
moorings_status moorings_append(moorings_writer writer,
                                const moorings_body *body,
                                const int64_t *step,
                                double timeout,
                                int64_t *number);

// Returns once all that was appended is confirmed.
moorings_status moorings_flush_writer(moorings_writer writer, double timeout);

// Flushes and closes. A team's returns once every rank has closed it. After a failure it can be repeated.
moorings_status moorings_close_writer(moorings_writer writer,
                                      double timeout);

// Closes it as its worker's death would, without waiting. Doing so again does nothing.
void moorings_abort_writer(moorings_writer writer);

// Opens a stream for reading, even one that has yet to be made. A cursor's readers share its items, and
// each may have `hold` at once. With a null `cursor` it gets the newest item each time.
moorings_status moorings_open_reader(moorings_worker worker,
                                     const char *name,
                                     const char *cursor,
                                     uint32_t hold,
                                     double timeout,
                                     moorings_reader *reader);

// The next item, or at the end one that is not `found`. If a writer has died instead of closing, it
// gives MOORINGS_PEER_GONE there, once. A reader with no cursor lets go of its last item.
moorings_status moorings_next_item(moorings_reader reader, double timeout, moorings_item *item);

// The body of an item that is on loan, with new handles.
moorings_status moorings_item_body(const moorings_item *item,
                                   double timeout,
                                   moorings_message *message);

// Ends a loan for good, and stores `state`, unless that is null, in the same atomic step. After a
// failure it can be repeated.
moorings_status moorings_done(const moorings_item *item,
                              const moorings_body *state,
                              double timeout);

// Lets any reader of its cursor have the item again.
moorings_status moorings_give_back(const moorings_item *item);

// What the cursor had when this reader opened, or this has stored since, with new handles. It gives
// MOORINGS_NOT_FOUND if there is none.
moorings_status moorings_reader_state(moorings_reader reader, moorings_message *message);

// Gives back all that it has. It is closed even if this fails.
moorings_status moorings_close_reader(moorings_reader reader, double timeout);

// Removes a stream's cursor, if it has that, with its state and its readers.
moorings_status moorings_remove_cursor(moorings_worker worker,
                                       const char *name,
                                       const char *cursor,
                                       double timeout);

// Copies a contiguous array into the store, and returns once its backups have it.
//
// `site` is what `moorings ls` shows as the value's origin: MOORINGS_HERE, any text, or null.
moorings_status moorings_put(moorings_worker worker,
                             const void *data,
                             const moorings_layout *layout,
                             const char *site,
                             double timeout,
                             moorings_handle *handle);

// The same, with the names or ids of the workers that will fetch it, so that the bytes go there at
// once. That is only a hint: the handle must still be sent, and an unknown worker is no error.
moorings_status moorings_put_to(moorings_worker worker,
                                const void *data,
                                const moorings_layout *layout,
                                const char *const *to,
                                size_t to_count,
                                const char *site,
                                double timeout,
                                moorings_handle *handle);

// The same for a section of an array. `data` is its first element, and `strides` has the bytes from
// one element to the next on each axis. Null means that it is contiguous.
moorings_status moorings_put_section(moorings_worker worker,
                                     const void *data,
                                     const moorings_layout *layout,
                                     const int64_t *strides,
                                     const char *const *to,
                                     size_t to_count,
                                     const char *site,
                                     double timeout,
                                     moorings_handle *handle);

// Copies the whole value into the caller's array, or a section of it as in `moorings_put_section`.
// `layout` must be the value's, or have the other order and the shape reversed.
moorings_status moorings_fetch_into(moorings_handle handle,
                                    void *data,
                                    const moorings_layout *layout,
                                    const int64_t *strides,
                                    double timeout);

// The value's type and shape, without a fetch. MOORINGS_REFUSED if only Python can read it.
moorings_status moorings_describe(moorings_handle handle, moorings_layout *layout);

// The value's id, as `moorings why` takes it.
moorings_status moorings_value_id(moorings_handle handle, moorings_id *id);

// For Fortran: the length of the text that `moorings_value_id` gives, or 0 if that would fail.
size_t moorings_value_id_length(moorings_handle handle);

// The whole value, with no copy once it is on this host. Unpin it after its last use.
moorings_status moorings_fetch(moorings_handle handle, double timeout, moorings_array *array);

// Moves only the part from `start` up to, but not including, `stop`, along the axis that varies
// slowest: the first in C order, and the last in Fortran order. Unpin it after its last use.
moorings_status moorings_fetch_slice(moorings_handle handle,
                                     uint64_t start,
                                     uint64_t stop,
                                     double timeout,
                                     moorings_array *array);

// Moves only the elements from `start` up to, but not including, `stop`, in steps of `step`, on every
// axis. Each has `rank` numbers, in the order of the value's shape, and a null `step` is all ones.
// The part is contiguous, with the value's rank and order. Unpin it after its last use.
moorings_status moorings_fetch_slab(moorings_handle handle,
                                    size_t rank,
                                    const uint64_t *start,
                                    const uint64_t *stop,
                                    const uint64_t *step,
                                    double timeout,
                                    moorings_array *array);

// Gives back the memory of an array, a message or a ticket. Doing so again does nothing.
void moorings_unpin(moorings_pin pin);

// Lets go of the value. What was fetched stays correct. Doing so again does nothing.
void moorings_drop(moorings_handle handle);

// Joins the cluster as a new worker, through this host's node.
//
// `address` is the node's socket; null means $MOORINGS_NODE, or else the usual one. Others can
// reach the worker by its `name`, which may be null.
moorings_status moorings_connect(const char *address,
                                 const char *name,
                                 double timeout,
                                 moorings_worker *worker);

// The same, but takes the name at once, even from a worker on a silent host. That worker stays in
// the cluster without a name, and senders switch within a second.
moorings_status moorings_take_over(const char *address,
                                   const char *name,
                                   double timeout,
                                   moorings_worker *worker);

// Returns once the worker with this id has left or been expelled, and otherwise gives
// MOORINGS_TIMEOUT. A `timeout` of 0 polls. A name stands for its holder at the time of the call,
// and one that nobody has counts as gone.
moorings_status moorings_watch(moorings_worker worker, const char *other, double timeout);

// The live workers, this one included. It waits until a silent host is expelled.
moorings_status moorings_workers(moorings_worker worker,
                                 double timeout,
                                 moorings_worker_list *list);

// The id by which others can address this worker.
moorings_status moorings_worker_id(moorings_worker worker, moorings_id *id);

// For Fortran: the length of the text that `moorings_worker_id` gives, or 0 if that would fail.
size_t moorings_worker_id_length(moorings_worker worker);

// Drops every handle and leaves, as the end of the process does. Closing again does nothing.
void moorings_close(moorings_worker worker);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* MOORINGS_H */
