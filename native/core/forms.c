/* Tells whether a tree still has the same arrays, in the same forms. */
#include "core.h"

/* The start of numpy's PyArrayObject_fields. Its macros compile these offsets into every extension,
   so they are the same in all of its releases. */
typedef struct {
    PyObject_HEAD
    char *data;
    int nd;
    intptr_t *dimensions, *strides;
    PyObject *base, *descr;
    int flags;
} Array;

enum { C_CONTIGUOUS = 0x1, ALIGNED = 0x100, WRITEABLE = 0x400 };

static PyObject *parse_arrays(PyObject *args) {
    PyTypeObject *ndarray;
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O!O!", &PyType_Type, &ndarray, &PyList_Type, &list)) return NULL;
    bool fits = !strcmp(ndarray->tp_name, "numpy.ndarray");
    for (Py_ssize_t at = 0; fits && at < PyList_GET_SIZE(list); at++) fits = PyObject_TypeCheck(PyList_GET_ITEM(list, at), ndarray);
    return fits ? list : PyErr_Format(PyExc_TypeError, "it takes numpy's type of arrays, and a list of those");
}

/* Whether it has values, which lie aligned in C order. numpy's flag ignores the stride of an axis of length 1. */
static bool is_usual(const Array *array) {
    if (~array->flags & (C_CONTIGUOUS | ALIGNED)) return false;
    int last = array->nd - 1;
    for (int axis = 0; axis <= last; axis++) {
        if (!array->dimensions[axis]) return false;
        if (axis < last && array->strides[axis] != array->strides[axis + 1] * array->dimensions[axis + 1]) return false;
    }
    if (last < 0 || array->dimensions[last] > 1) return true;
    PyObject *itemsize = PyObject_GetAttrString(array->descr, "itemsize");
    bool is_dense = itemsize && PyLong_AsSsize_t(itemsize) == array->strides[last];
    Py_XDECREF(itemsize);
    return is_dense;
}

static void note_place(PyObject *places, Py_ssize_t at) {
    PyObject *place = PyLong_FromSsize_t(at);
    if (place) PyList_Append(places, place);
    Py_XDECREF(place);
}

PyObject *oddities(PyObject *module, PyObject *args) {
    PyObject *list = parse_arrays(args), *unusual = list ? PyList_New(0) : NULL, *locked = unusual ? PyList_New(0) : NULL;
    bool has_views = false;
    for (Py_ssize_t at = 0; !PyErr_Occurred() && at < PyList_GET_SIZE(list); at++) {
        const Array *array = (Array *)PyList_GET_ITEM(list, at);
        has_views |= array->base != NULL;
        if (!(array->flags & WRITEABLE)) note_place(locked, at);
        if (!PyErr_Occurred() && !is_usual(array)) note_place(unusual, at);
    }
    PyObject *found = PyErr_Occurred() ? NULL : PyTuple_Pack(3, unusual, locked, has_views ? Py_True : Py_False);
    Py_XDECREF(unusual), Py_XDECREF(locked);
    return found;
}

PyObject *forms(PyObject *module, PyObject *args) {
    PyObject *list = parse_arrays(args);
    if (!list) return NULL;
    size_t words = 0;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) words += 3 + 2 * ((Array *)PyList_GET_ITEM(list, at))->nd;
    PyObject *result = PyBytes_FromStringAndSize(NULL, words * sizeof(intptr_t));
    if (!result) return NULL;
    intptr_t *next = (intptr_t *)PyBytes_AS_STRING(result);
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) {
        const Array *array = (Array *)PyList_GET_ITEM(list, at);
        *next++ = (intptr_t)array->data, *next++ = (intptr_t)array->descr, *next++ = array->nd;
        for (int axis = 0; axis < array->nd; axis++) *next++ = array->dimensions[axis], *next++ = array->strides[axis];
    }
    return result;
}

PyObject *are_same(PyObject *module, PyObject *args) {
    PyObject *iterator, *list, *item;
    if (!PyArg_ParseTuple(args, "OO!", &iterator, &PyList_Type, &list)) return NULL;
    if (!PyIter_Check(iterator)) return PyErr_Format(PyExc_TypeError, "it takes an iterator and a list");
    Py_ssize_t at = 0;
    for (; (item = PyIter_Next(iterator)); at++) {
        bool is_same = at < PyList_GET_SIZE(list) && item == PyList_GET_ITEM(list, at);
        Py_DECREF(item);
        if (!is_same) Py_RETURN_FALSE;
    }
    return PyErr_Occurred() ? NULL : PyBool_FromLong(at == PyList_GET_SIZE(list));
}
