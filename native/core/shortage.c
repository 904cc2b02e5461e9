/* In a sidecar, an allocation that fails waits for memory, since a pause is harmless and a
   MemoryError in the middle of a vote is not. A trainer's allocations fail as they always do. */
#include "core.h"

#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>

static const double RETRY_S = 0.05;
/* With fewer addresses left, malloc's arenas would take a large share of them. */
static const size_t FEW_ADDRESSES_BYTES = (size_t)4 << 30;
static const int ARENAS_PER_CORE = 8; /* As glibc allows. */

static PyMemAllocatorEx usual;
static PyObjectArenaAllocator usual_arenas;
static _Atomic int most_tries;
static pid_t trainer;

/* Once one wait has run out, none follows. */
bool await_memory(size_t count, size_t size, int *tries) {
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

/* glibc reserves 64 MiB of addresses as an arena for each new thread, and never gives them back. Once it has
   eight arenas it fixes their greatest number for good. This puts that off until it has reached that number,
   which allows as many as before, and lets `stop_new_arenas` work at any time. */
void keep_arena_limit_open(void) {
#ifdef M_ARENA_TEST
    cpu_set_t cores;
    if (!sched_getaffinity(0, sizeof cores, &cores)) mallopt(M_ARENA_TEST, ARENAS_PER_CORE * CPU_COUNT(&cores) - 1);
#endif
}

/* Later threads share the arenas that there are. */
static void stop_new_arenas(void) {
#ifdef M_ARENA_MAX
    if (!getenv("MALLOC_ARENA_MAX")) mallopt(M_ARENA_MAX, 1);
#endif
}

/* It asks the kernel, since a trial mapping would for a moment take the room from other threads. */
static bool are_addresses_few(size_t limit_bytes) {
    char text[32] = {0};
    int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
    if (file < 0) return false;
    bool was_read = read(file, text, sizeof text - 1) > 0;
    close(file);
    return was_read && strtoull(text, NULL, 10) * sysconf(_SC_PAGESIZE) + FEW_ADDRESSES_BYTES > limit_bytes;
}

/* Whether so much more fits under `ulimit -v`. It is asked before each thread starts, so near that limit
   it also keeps the thread from taking, as an arena, the room that a repair needs. */
bool has_addresses(size_t bytes) {
    struct rlimit addresses;
    if (getrlimit(RLIMIT_AS, &addresses) || addresses.rlim_cur == RLIM_INFINITY) return true;
    if (are_addresses_few(addresses.rlim_cur)) stop_new_arenas();
    void *trial = mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return trial != MAP_FAILED && !munmap(trial, bytes);
}

PyObject *require_addresses(PyObject *module, PyObject *args) {
    Py_ssize_t bytes;
    if (!PyArg_ParseTuple(args, "n", &bytes)) return NULL;
    if (!has_addresses(bytes)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}
