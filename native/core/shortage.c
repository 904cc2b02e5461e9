/* In a sidecar, an allocation that fails waits for memory, since a pause is harmless and a
   MemoryError in the middle of a vote is not. A trainer's process is the program's, and is left alone. */
#include "core.h"

#include <sys/mman.h>
#include <sys/resource.h>

static const double RETRY_S = 0.05;

static PyMemAllocatorEx usual;
static PyObjectArenaAllocator usual_arenas;
static _Atomic int most_tries;
static pid_t trainer;

/* Sleeps and returns true if another try is due. Once one wait has run out, none follows. */
static bool await_memory(size_t count, size_t size, int *tries) {
    double machine_bytes = (double)sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
    if ((double)count * size > machine_bytes) return false;
    if (++*tries > most_tries || getppid() != trainer) {
        most_tries = 0;
        return false;
    }
    sleep_s(RETRY_S);
    return true;
}

void *zeroed(size_t count, size_t size) {
    void *memory;
    for (int tries = 0; !(memory = calloc(count, size)) && await_memory(count, size, &tries);) {}
    return memory;
}

static void *patient_malloc(void *context, size_t size) {
    void *memory;
    for (int tries = 0; !(memory = usual.malloc(context, size)) && await_memory(1, size, &tries);) {}
    return memory;
}

static void *patient_calloc(void *context, size_t count, size_t size) {
    void *memory;
    for (int tries = 0; !(memory = usual.calloc(context, count, size)) && await_memory(count, size, &tries);) {}
    return memory;
}

static void *patient_realloc(void *context, void *old, size_t size) {
    void *memory;
    for (int tries = 0; !(memory = usual.realloc(context, old, size)) && await_memory(1, size, &tries);) {}
    return memory;
}

static void *patient_arena(void *context, size_t size) {
    void *memory;
    for (int tries = 0; !(memory = usual_arenas.alloc(context, size)) && await_memory(1, size, &tries);) {}
    return memory;
}

/* Python takes all of its memory from the raw allocator, or in arenas for small objects and frames. */
PyObject *wait_for_memory(PyObject *module, PyObject *args) {
    double patience_s;
    if (!PyArg_ParseTuple(args, "di", &patience_s, &trainer)) return NULL;
    most_tries = patience_s / RETRY_S;
    if (!usual.malloc) {
        PyMem_GetAllocator(PYMEM_DOMAIN_RAW, &usual);
        PyMemAllocatorEx patient = {usual.ctx, patient_malloc, patient_calloc, patient_realloc, usual.free};
        PyMem_SetAllocator(PYMEM_DOMAIN_RAW, &patient);
        PyObject_GetArenaAllocator(&usual_arenas);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){usual_arenas.ctx, patient_arena, usual_arenas.free});
    }
    Py_RETURN_NONE;
}

/* Whether so much more fits under `ulimit -v`. */
bool has_addresses(size_t bytes) {
    struct rlimit addresses;
    if (getrlimit(RLIMIT_AS, &addresses) || addresses.rlim_cur == RLIM_INFINITY) return true;
    void *trial = mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return trial != MAP_FAILED && !munmap(trial, bytes);
}
