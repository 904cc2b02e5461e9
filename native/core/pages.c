/* Maps and fills large buffers on several threads. One thread is far from the memory's speed. */
#include "core.h"

#include <sys/mman.h>

enum { MAX_THREADS = 64, PAGE_BYTES = 4096, RUN_BYTES = 2 << 20 };

/* It is on the heap, since a helper may come after all is done. It then reads nothing else. */
typedef struct {
    Runs runs;
    atomic_size_t next;
    size_t undone; /* The rest is under the lock. */
    int users;
    pthread_mutex_t lock;
    pthread_cond_t ended;
} Crew;

static void take_runs(Crew *self, bool waits) {
    const Runs *runs = &self->runs;
    size_t end = runs->skew + runs->size, done = 0;
    for (size_t at; (at = atomic_fetch_add(&self->next, runs->run_size)) < end;) {
        size_t start = GREATER(at, runs->skew) - runs->skew, stop = LESSER(at + runs->run_size, end) - runs->skew;
        runs->each(runs->context, start, stop);
        done += stop - start;
    }
    pthread_mutex_lock(&self->lock);
    if (!(self->undone -= done)) pthread_cond_signal(&self->ended);
    while (waits && self->undone) pthread_cond_wait(&self->ended, &self->lock);
    bool is_last = !--self->users;
    pthread_mutex_unlock(&self->lock);
    if (is_last) free(self);
}

static void *help(void *crew) { return take_runs(crew, false), NULL; }

/* An idle core of a virtual machine may take milliseconds to wake, so nobody waits for a helper that has yet to begin. */
void share_out(Runs runs, int threads) {
    if (!runs.size) return;
    Crew *crew = threads > 1 ? malloc(sizeof *crew) : NULL;
    if (!crew) return runs.each(runs.context, 0, runs.size);
    int helpers = LESSER(threads, MAX_THREADS) - 1;
    *crew = (Crew){runs, 0, runs.size, 1 + helpers, PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER};
    while (helpers && start_thread(help, crew, NULL)) helpers--;
    pthread_mutex_lock(&crew->lock);
    crew->users -= helpers;
    pthread_mutex_unlock(&crew->lock);
    take_runs(crew, true);
}

typedef struct Sweep {
    void (*each)(const struct Sweep *sweep, size_t start, size_t stop);
    const Py_buffer *to, *other;
} Sweep;

static void sweep_run(const void *sweep, size_t start, size_t stop) { ((const Sweep *)sweep)->each(sweep, start, stop); }

/* Runs end where huge pages do, so that no two threads clear the same one. */
static void run(Sweep *sweep, int threads) {
    Py_BEGIN_ALLOW_THREADS
    if (!is_strided(sweep->to)) prefer_huge_pages(sweep->to);
    share_out((Runs){sweep_run, sweep, sweep->to->len, RUN_BYTES, (uintptr_t)sweep->to->buf % RUN_BYTES}, threads);
    Py_END_ALLOW_THREADS
}

static PyObject *release(Py_buffer *one, Py_buffer *other) {
    PyBuffer_Release(one);
    PyBuffer_Release(other);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static void copy_run(const Sweep *self, size_t start, size_t stop) {
    copy_past_cache((uint8_t *)self->to->buf + start, (uint8_t *)self->other->buf + start, stop - start);
}

static void widen_run(const Sweep *self, size_t start, size_t stop) {
    widen_past_cache((uint8_t *)self->to->buf + start, (uint8_t *)self->other->buf + start / 2, (stop - start) / 2);
}

PyObject *copy_values(PyObject *module, PyObject *args) {
    Py_buffer to, from;
    int threads;
    if (!PyArg_ParseTuple(args, "w*y*i", &to, &from, &threads)) return NULL;
    if (to.len == from.len) run(&(Sweep){copy_run, &to, &from}, threads);
    else if (to.len == 2 * from.len && !(((uintptr_t)to.buf | to.len) % 4)) run(&(Sweep){widen_run, &to, &from}, threads);
    else PyErr_SetString(PyExc_ValueError, "a copy has the same size, or an aligned float32 for each bfloat16");
    return release(&to, &from);
}

static void gather_run(const Sweep *self, size_t start, size_t stop) {
    strided_copy(self->other, start, stop - start, (uint8_t *)self->to->buf + start, true);
}

static void scatter_run(const Sweep *self, size_t start, size_t stop) {
    strided_copy(self->to, start, stop - start, (uint8_t *)self->other->buf + start, false);
}

PyObject *copy_strided(PyObject *module, PyObject *args) {
    PyObject *target, *source;
    Py_buffer to = {0}, from = {0};
    int threads;
    if (!PyArg_ParseTuple(args, "OOi", &target, &source, &threads) || PyObject_GetBuffer(target, &to, PyBUF_STRIDED) < 0 ||
        PyObject_GetBuffer(source, &from, PyBUF_STRIDED_RO) < 0)
        return release(&to, &from);
    if (to.len != from.len || (is_strided(&to) && is_strided(&from)))
        PyErr_SetString(PyExc_ValueError, "a copy has the same size, and one side of it is contiguous");
    else if (to.len && is_strided(&to)) run(&(Sweep){scatter_run, &to, &from}, threads);
    else if (to.len) run(&(Sweep){is_strided(&from) ? gather_run : copy_run, &to, &from}, threads);
    return release(&to, &from);
}

/* Unlike MADV_POPULATE_WRITE, a write takes no lock that the program's own mappings would wait for. It
   only ever replaces a zero by a zero, so others may write the same pages meanwhile. */
static void map_run(const Sweep *self, size_t start, size_t stop) {
    volatile uint8_t *bytes = self->to->buf, *is_stopped = self->other->buf;
    for (size_t at = start; at < stop && !*is_stopped; at += PAGE_BYTES)
        __atomic_compare_exchange_n(bytes + at, &(uint8_t){0}, 0, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
}

PyObject *map_pages(PyObject *module, PyObject *args) {
    Py_buffer pages, stop;
    int threads;
    if (!PyArg_ParseTuple(args, "w*y*i", &pages, &stop, &threads)) return NULL;
    if (stop.len) run(&(Sweep){map_run, &pages, &stop}, threads);
    else PyErr_SetString(PyExc_ValueError, "the flag is one byte");
    return release(&pages, &stop);
}

PyObject *advise(PyObject *module, PyObject *args) {
    Py_buffer pages;
    int advice;
    if (!PyArg_ParseTuple(args, "w*i", &pages, &advice)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    if (pages.len) madvise(pages.buf, pages.len, advice);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&pages);
    Py_RETURN_NONE;
}
