/* swarmfill._native. Its Python interface is described in _native.pyi. */
#include "core.h"

#include <fcntl.h>
#include <sys/resource.h>

#ifndef STATIC_OPENSSL
#define STATIC_OPENSSL 0
#endif

static PyMethodDef functions[] = {{"bind_hash", bind_hash, METH_O},
                                  {"variants", list_variants, METH_NOARGS},
                                  {"pack", pack_bytes, METH_VARARGS},
                                  {"unpack", unpack_bytes, METH_VARARGS},
                                  {"add_up", add_up, METH_VARARGS},
                                  {"copy_floats", copy_floats, METH_VARARGS},
                                  {"mark", mark, METH_VARARGS},
                                  {"copy_values", copy_values, METH_VARARGS},
                                  {"copy_strided", copy_strided, METH_VARARGS},
                                  {"forms", forms, METH_VARARGS},
                                  {"are_same", are_same, METH_VARARGS},
                                  {"oddities", oddities, METH_VARARGS},
                                  {"walk_tree", walk_tree, METH_VARARGS},
                                  {"map_pages", map_pages, METH_VARARGS},
                                  {"advise", advise, METH_VARARGS},
                                  {"advise_huge_pages", advise_huge_pages, METH_O},
                                  {"sync_offer", sync_offer, METH_VARARGS},
                                  {"sync_step", sync_step, METH_VARARGS},
                                  {"sync_add", sync_add, METH_VARARGS},
                                  {"accept_stream", accept_stream, METH_O},
                                  {"set_pace", set_pace, METH_O},
                                  {"cede_pace", cede_pace, METH_VARARGS},
                                  {"ceded_total", ceded_total, METH_NOARGS},
                                  {"steps_backlog", steps_backlog, METH_NOARGS},
                                  {"give_way", give_way, METH_O},
                                  {"memory_file", memory_file, METH_NOARGS},
                                  {"remap", remap, METH_VARARGS},
                                  {"prefault", prefault, METH_O},
                                  {"require_addresses", require_addresses, METH_VARARGS},
                                  {"wait_for_memory", wait_for_memory, METH_VARARGS},
                                  {"delete_if_exit_succeeds", delete_if_exit_succeeds, METH_VARARGS},
                                  {"send_if_exit_succeeds", send_if_exit_succeeds, METH_VARARGS},
                                  {"let_parent_terminate", let_parent_terminate, METH_NOARGS},
                                  {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "swarmfill._native", NULL, -1, functions};

/* Each time that a threaded process's table of descriptors grows, all of its threads that open one
   wait for the kernel, for tens of milliseconds. So it grows once, now, and not in mid-join. */
static void widen_descriptor_table(void) {
    struct rlimit files;
    int any = open("/dev/null", O_RDONLY | O_CLOEXEC);
    if (any < 0) return;
    int high = getrlimit(RLIMIT_NOFILE, &files) ? -1 : fcntl(any, F_DUPFD_CLOEXEC, (int)LESSER(files.rlim_cur, 2048) - 1);
    if (high >= 0) close(high);
    close(any);
}

PyMODINIT_FUNC PyInit__native(void) {
    PyTypeObject *types[] = {&MemoryType, &ScanType, &SinkType, &StageType, &InletType, &OutletType, &TrustType, &SessionType};
    /* OpenSSL's exit handler would free its tables under streams that are still closing. A copy
       of our own would look for its settings in the folder where it was built, which is anyone's. */
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT | (STATIC_OPENSSL ? OPENSSL_INIT_NO_LOAD_CONFIG : 0), NULL);
    if (!watch_forks()) return PyErr_SetFromErrno(PyExc_OSError);
    widen_descriptor_table();
    first_touch_reset();
    measure_huge_pages();
    keep_arena_limit_open();
    PyObject *module = PyModule_Create(&definition);
    for (size_t at = 0; module && at < sizeof types / sizeof *types; at++)
        if (PyModule_AddType(module, types[at]) < 0) Py_CLEAR(module);
    if (module && !(TlsError = PyErr_NewException("swarmfill._native.TlsError", PyExc_ConnectionError, NULL))) Py_CLEAR(module);
    if (module && (PyModule_AddObjectRef(module, "TlsError", TlsError) || PyModule_AddIntMacro(module, BLOCK_BYTES) || PyModule_AddIntMacro(module, HASH_BYTES) ||
                   PyModule_AddStringConstant(module, "OPENSSL_VERSION", OpenSSL_version(OPENSSL_VERSION_STRING)) ||
                   PyModule_AddObjectRef(module, "OPENSSL_IS_STATIC", STATIC_OPENSSL ? Py_True : Py_False) ||
                   PyModule_AddIntConstant(module, "KEY_BYTES", sizeof(Key))))
        Py_CLEAR(module);
    return module;
}
