/* The first write to a huge page has the kernel clear 2 MiB. Each thread that faults on it meanwhile
   clears one of its own, and all but one are thrown away. Streams write neighboring blocks at the
   same time, so here they take turns. A wrong record costs only time. */
#include "core.h"

#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { RECORDS = 1021, MOST_AHEAD = 16 };

/* Pages share records by their numbers. Each has the last that was mapped, and for which memory. */
static struct Record { pthread_mutex_t lock; _Atomic uint64_t page; } records[RECORDS];

void first_touch_reset(void) {
    for (size_t at = 0; at < RECORDS; at++) pthread_mutex_init(&records[at].lock, NULL);
}

static bool are_too_large;

/* With base pages of 64 KiB, as on some Arm servers, a huge page has 512 MiB. A buffer of a few MiB
   could then take that much memory, and every thread that writes to it would clear all of it. */
void measure_huge_pages(void) {
    FILE *file = fopen("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", "re");
    size_t bytes;
    are_too_large = file && fscanf(file, "%zu", &bytes) == 1 && bytes > HUGE_PAGE_BYTES;
    if (file) fclose(file);
}

/* Fresh memory in small pages costs more to fault in than to receive. NumPy gives the same advice
   for arrays of the same size, and PyTorch gives none. */
void prefer_huge_pages(const Py_buffer *view) {
    uintptr_t before = (uintptr_t)view->buf % sysconf(_SC_PAGESIZE);
    if (view->len >= 2 * HUGE_PAGE_BYTES && !are_too_large)
        madvise((uint8_t *)view->buf - before, before + view->len, MADV_HUGEPAGE);
}

PyObject *advise_huge_pages(PyObject *module, PyObject *memory) {
    Py_buffer view;
    if (PyObject_GetBuffer(memory, &view, PyBUF_SIMPLE) < 0) return NULL;
    prefer_huge_pages(&view);
    PyBuffer_Release(&view);
    Py_RETURN_NONE;
}

typedef enum { WAS_MAPPED, MAPPED, BUSY } Outcome;

/* The write is atomic, so it undoes nothing that another thread stores there meanwhile. */
static Outcome touch(volatile uint8_t *place, unsigned owner, bool waits) {
    uint64_t number = (uintptr_t)place / HUGE_PAGE_BYTES, page = number | (uint64_t)owner << 40;
    struct Record *record = &records[number % RECORDS];
    if (record->page == page) return WAS_MAPPED;
    if ((waits ? pthread_mutex_lock : pthread_mutex_trylock)(&record->lock)) return BUSY;
    __atomic_fetch_or(place, 0, __ATOMIC_RELAXED);
    record->page = page;
    pthread_mutex_unlock(&record->lock);
    return MAPPED;
}

void first_touch(const Py_buffer *view, size_t start, size_t size, unsigned owner) {
    uint8_t *bytes = view->buf;
    if (view->len < HUGE_PAGE_BYTES) return;
    for (size_t at = start; at < start + size; at += HUGE_PAGE_BYTES - (uintptr_t)(bytes + at) % HUGE_PAGE_BYTES) {
        if (touch(bytes + at, owner, false) != BUSY) continue;
        /* Rather than wait idly, it maps a page that the streams will soon come to. */
        size_t ahead = at + HUGE_PAGE_BYTES, stop = LESSER((size_t)view->len, ahead + MOST_AHEAD * HUGE_PAGE_BYTES);
        while (ahead < stop && touch(bytes + ahead, owner, false) != MAPPED) ahead += HUGE_PAGE_BYTES;
        touch(bytes + at, owner, true);
    }
}
