/* Memory that a trainer shares with its sidecar. */
#include "core.h"

#include <linux/memfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

/* Pythons that were built for an old C library, as conda-forge's are, have no os.memfd_create. */
PyObject *memory_file(PyObject *module, PyObject *unused) {
    long fd = syscall(SYS_memfd_create, "swarmfill", MFD_CLOEXEC);
    return fd < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(fd);
}

/* Changes what lies behind a mapping, whose object goes on owning the addresses. */
PyObject *remap(PyObject *module, PyObject *args) {
    Py_buffer view;
    int fd;
    if (!PyArg_ParseTuple(args, "y*i", &view, &fd)) return NULL;
    int access = fd < 0 ? PROT_NONE : view.readonly ? PROT_READ : PROT_READ | PROT_WRITE;
    int kind = fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
    if (mmap(view.buf, view.len, access, kind | MAP_FIXED, fd, 0) == MAP_FAILED) PyErr_SetFromErrno(PyExc_OSError);
    PyBuffer_Release(&view);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Maps a shared buffer's pages ahead of use. Reading does it, and unlike MADV_POPULATE takes no
   lock that every new thread of this process would wait for. */
PyObject *prefault(PyObject *module, PyObject *buffer) {
    Py_buffer view;
    if (PyObject_GetBuffer(buffer, &view, PyBUF_SIMPLE) < 0) return NULL;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t at = 0; at < view.len; at += 4096) (void)((volatile uint8_t *)view.buf)[at];
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&view);
    Py_RETURN_NONE;
}
