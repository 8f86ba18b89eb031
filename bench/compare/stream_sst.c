// `moorings bench stream` on ADIOS2's SST over TCP, through its C interface, which takes a tile with its halo.
// The first ranks write, and the rest read. A reader prints when it had done each of the last steps.

#include <adios2_c.h>
#include <mpi.h>

#include "stream_model.h"

#define OK(call) if (call) MPI_Abort(MPI_COMM_WORLD, __LINE__)

static adios2_engine *engine;
static adios2_variable *variables[MOST_FIELDS];

static const char *name_of(int field) {
    static char name[16];
    snprintf(name, sizeof name, "f%d", field);
    return name;
}

static void write_step(work w, float *arrays[], long step) {
    adios2_step_status status;
    OK(adios2_begin_step(engine, adios2_step_mode_append, -1, &status));
    for (int field = 0; field < w.fields; field++)
        OK(adios2_put(engine, variables[field], arrays[field], adios2_mode_deferred));
    OK(adios2_end_step(engine));
}

static void write_all(work w, adios2_io *io) {
    size_t shape[] = {w.ranks * w.rows, WIDTH}, start[] = {w.rank * w.rows, 0}, count[] = {w.rows, WIDTH};
    for (int field = 0; field < w.fields; field++) {
        variables[field] = adios2_define_variable(io, name_of(field), adios2_type_float, 2, shape, start,
                                                  count, adios2_constant_dims_false);
        OK(adios2_set_memory_selection(variables[field], 2, (size_t[]){1, 1},
                                       (size_t[]){w.rows + 2, WIDTH + 2}));
    }
    engine = adios2_open(io, "stream", adios2_mode_write);
    run_model(w);
}

// It asks for all the fields at once.
static void read_all(work w, adios2_io *io) {
    size_t index = w.rank - w.ranks, rows = w.ranks * w.rows, first = rows * index / w.readers;
    size_t start[] = {first, 0}, count[] = {rows * (index + 1) / w.readers - first, WIDTH};
    float *into = calloc(w.fields * count[0] * WIDTH, sizeof(float));
    adios2_step_status status;
    int step = 0;

    engine = adios2_open(io, "stream", adios2_mode_read);
    for (; !adios2_begin_step(engine, adios2_step_mode_read, -1, &status) && !status; step++) {
        for (int field = 0; field < w.fields; field++) {
            adios2_variable *variable = adios2_inquire_variable(io, name_of(field));
            OK(adios2_set_selection(variable, 2, start, count));
            OK(adios2_get(engine, variable, into + field * count[0] * WIDTH, adios2_mode_deferred));
        }
        OK(adios2_end_step(engine));
        for (size_t row = 0; row < w.fields * count[0]; row++) OK(into[row * WIDTH] != step);
        if (step >= w.untimed + w.timed) printf("%.9f\n", now()), fflush(stdout);
    }
    OK(step != w.untimed + 2 * w.timed + 1);
}

int main(int count, char **words) {
    int provided;
    MPI_Comm own;
    work w = read_work(words);

    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &w.rank);
    MPI_Comm_split(MPI_COMM_WORLD, w.rank < w.ranks, w.rank, &own);
    adios2_io *io = adios2_declare_io(adios2_init_mpi(own), "stream");
    OK(adios2_set_engine(io, "SST"));
    OK(adios2_set_parameters(io, "DataTransport=WAN, ControlTransport=sockets, NetworkInterface=lo,"
                                 "QueueLimit=4, QueueFullPolicy=Block, StatsLevel=0"));
    OK(adios2_set_parameter(io, "SpeculativePreloadMode", words[10]));
    (w.rank < w.ranks ? write_all : read_all)(w, io);
    OK(adios2_close(engine));
    MPI_Finalize();
}
