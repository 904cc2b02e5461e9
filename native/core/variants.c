/* Vector code is built once for each instruction set. This says which builds the processor can run. */
#include "core.h"

static const char *const names[VARIANTS] = {[AVX512] = "avx512", [AVX2] = "avx2", [PORTABLE] = "portable"};

Variant fastest_variant(void) {
#ifdef __x86_64__
#define HAS __builtin_cpu_supports
    if (HAS("avx2") && HAS("bmi") && HAS("popcnt"))
        return HAS("avx512f") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl") ? AVX512 : AVX2;
#endif
    return PORTABLE;
}

PyObject *list_variants(PyObject *module, PyObject *unused) {
    Variant first = fastest_variant();
    PyObject *usable = PyTuple_New(VARIANTS - first);
    for (Variant each = first; usable && each < VARIANTS; each++) {
        PyObject *name = PyUnicode_FromString(names[each]);
        if (name) PyTuple_SET_ITEM(usable, each - first, name);
        else Py_CLEAR(usable);
    }
    return usable;
}

int variant_converter(PyObject *name, void *variant) {
    for (Variant each = fastest_variant(); PyUnicode_Check(name) && each < VARIANTS; each++)
        if (!PyUnicode_CompareWithASCIIString(name, names[each])) return *(Variant *)variant = each, 1;
    PyErr_Format(PyExc_ValueError, "this processor has no variant %R", name);
    return 0;
}
