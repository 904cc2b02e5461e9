/* Only the C library is told the exit status, and by then the interpreter is gone. */
#include "core.h"

#include <fcntl.h>
#include <libgen.h>
#include <sys/socket.h>

#ifdef __GLIBC__
static void delete_on_success(int status, void *file) {
    if (!status && !unlink(file)) rmdir(dirname(file));
    free(file);
}
#endif

PyObject *delete_if_exit_succeeds(PyObject *module, PyObject *args) {
    const char *given;
    if (!PyArg_ParseTuple(args, "y", &given)) return NULL;
#ifdef __GLIBC__
    char *file = strdup(given);
    if (!file || on_exit(delete_on_success, file)) {
        free(file);
        return PyErr_NoMemory();
    }
#endif
    Py_RETURN_NONE;
}

typedef struct {
    int link;
    size_t size;
    char bytes[];
} LastWords;

static void send_on_success(int status, void *given) {
    LastWords *words = given;
    if (!status) send(words->link, words->bytes, words->size, MSG_DONTWAIT | MSG_NOSIGNAL);
    close(words->link);
    free(words);
}

PyObject *send_if_exit_succeeds(PyObject *module, PyObject *args) {
    int link;
    const char *bytes;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "iy#", &link, &bytes, &size)) return NULL;
    LastWords *words = malloc(sizeof *words + (size_t)size);
    if (!words) return PyErr_NoMemory();
    words->size = (size_t)size;
    memcpy(words->bytes, bytes, words->size);
    if ((words->link = fcntl(link, F_DUPFD_CLOEXEC, 0)) < 0) {
        PyErr_SetFromErrno(PyExc_OSError);
        free(words);
        return NULL;
    }
#ifdef __GLIBC__
    if (!on_exit(send_on_success, words)) Py_RETURN_NONE;
#endif
    send_on_success(0, words);
    Py_RETURN_NONE;
}
