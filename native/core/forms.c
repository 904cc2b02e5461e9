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
} Array;

PyObject *forms(PyObject *module, PyObject *args) {
    PyTypeObject *ndarray;
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O!O!", &PyType_Type, &ndarray, &PyList_Type, &list)) return NULL;
    bool fits = !strcmp(ndarray->tp_name, "numpy.ndarray");
    size_t words = 0;
    for (Py_ssize_t at = 0; fits && at < PyList_GET_SIZE(list); at++) {
        PyObject *item = PyList_GET_ITEM(list, at);
        if ((fits = PyObject_TypeCheck(item, ndarray))) words += 3 + 2 * ((Array *)item)->nd;
    }
    if (!fits) return PyErr_Format(PyExc_TypeError, "it takes numpy's type of arrays, and a list of those");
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
