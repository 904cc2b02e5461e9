/* Only the C library is told the exit status, and by then the interpreter is gone. */
#include "core.h"

#include <libgen.h>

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
