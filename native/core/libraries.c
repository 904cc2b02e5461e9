/* XXH3 comes from a shared object that Python names, so building needs no headers. */
#include "core.h"

#include <dlfcn.h>
#include <endian.h>

typedef struct { uint64_t low, high; } Hash128;
static Hash128 (*xxh3_128)(const void *, size_t);

/* Writes xxHash's canonical, big-endian form. */
void hash_block(const void *data, size_t size, uint8_t *hash) {
    Hash128 value = xxh3_128(data, size);
    uint64_t canonical[2] = {htobe64(value.high), htobe64(value.low)};
    memcpy(hash, canonical, HASH_BYTES);
}

static void *open_library(PyObject *path) {
    PyObject *encoded;
    if (!PyUnicode_FSConverter(path, &encoded)) return NULL;
    void *library = dlopen(PyBytes_AS_STRING(encoded), RTLD_LAZY | RTLD_LOCAL);
    Py_DECREF(encoded);
    if (!library) PyErr_SetString(PyExc_OSError, dlerror());
    return library;
}

PyObject *bind_hash(PyObject *module, PyObject *path) {
    void *library = open_library(path);
    if (!library) return NULL;
    /* On x86 the first of these picks the widest vector instructions that the CPU has. */
    void *found = dlsym(library, "XXH3_128bits_dispatch") ?: dlsym(library, "XXH3_128bits");
    if (!found) return PyErr_Format(PyExc_OSError, "the library does not export XXH3_128bits");
    xxh3_128 = found;
    uint8_t warm[HASH_BYTES]; /* The dispatcher's first call is not thread-safe. */
    hash_block((uint8_t[1024]){0}, 1024, warm);
    Py_RETURN_NONE;
}
