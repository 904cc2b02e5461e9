/* Maps and fills large buffers on several threads. One thread is far from the memory's speed. */
#include "core.h"

#include <sys/mman.h>

enum { MAX_THREADS = 64, PAGE_BYTES = 4096, RUN_BYTES = 2 << 20 };

typedef struct Sweep {
    void (*each)(const struct Sweep *sweep, size_t start, size_t stop);
    const Py_buffer *to, *other;
    atomic_size_t next;
} Sweep;

/* Runs end where huge pages do, so that no two threads clear the same one. */
static void *work(void *argument) {
    Sweep *self = argument;
    size_t skew = (uintptr_t)self->to->buf % RUN_BYTES, end = skew + self->to->len;
    for (size_t at; (at = atomic_fetch_add(&self->next, RUN_BYTES)) < end;)
        self->each(self, GREATER(at, skew) - skew, LESSER(at + RUN_BYTES, end) - skew);
    return NULL;
}

static void run(Sweep *sweep, int threads) {
    pthread_t helpers[MAX_THREADS];
    int started = 0;
    Py_BEGIN_ALLOW_THREADS
    if (!is_strided(sweep->to)) prefer_huge_pages(sweep->to);
    while (started + 1 < LESSER(threads, MAX_THREADS) && start_thread(work, sweep, &helpers[started])) started++;
    work(sweep);
    while (started) pthread_join(helpers[--started], NULL);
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
