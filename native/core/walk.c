/* Takes a tree of containers apart, for `state/outline.py`. A state may have 200,000 arrays. */
#include "core.h"

typedef struct {
    /* The sets of types, and what stands for a subtree with no array. */
    PyObject *array_types, *mapping_types, *container_types, *gap;
    int max_depth;
    /* The `Outline`. Its methods deal with whatever is unusual, and raise the errors. */
    PyObject *outline;
    /* Its fields that are filled in. */
    PyObject *arrays, *array_ids, *names, *container_ids, *gaps, *containers, *kept;
    PyObject *str, *extension, *dot, *dtype;
    PyObject *plain_dtype; /* The last that was seen to hold no objects. */
} Walk;

static bool is_of(PyObject *types, PyObject *item) { return PySet_Contains(types, (PyObject *)Py_TYPE(item)) > 0; }
static bool is_ascii(PyObject *text) { return PyUnicode_CheckExact(text) && PyUnicode_IS_ASCII(text); }

/* It takes over the reference to `second`, which may be NULL. */
static PyObject *pair(PyObject *first, PyObject *second) {
    PyObject *both = second ? PyTuple_Pack(2, first, second) : NULL;
    Py_XDECREF(second);
    return both;
}

static PyObject *extended(PyObject *trail, PyObject *key) {
    Py_ssize_t depth = PyTuple_GET_SIZE(trail);
    PyObject *steps = PyTuple_New(depth + 1);
    for (Py_ssize_t at = 0; steps && at <= depth; at++)
        PyTuple_SET_ITEM(steps, at, Py_NewRef(at < depth ? PyTuple_GET_ITEM(trail, at) : key));
    return steps;
}

static bool fits_depth(Walk *walk, PyObject *path, Py_ssize_t depth) {
    if (depth > walk->max_depth) Py_XDECREF(PyObject_CallMethod(walk->outline, "_require_depth", "On", path, depth));
    return !PyErr_Occurred();
}

/* An array's first path. */
static PyObject *name_of(Walk *walk, PyObject *array, PyObject *identity, PyObject *path) {
    PyObject *known = PyDict_GetItemWithError(walk->names, identity);
    if (known || PyErr_Occurred()) return Py_XNewRef(known);
    PyObject *dtype = PyObject_GetAttr(array, walk->dtype);
    if (!dtype) return NULL;
    if (dtype != walk->plain_dtype || !is_ascii(path) || PyDict_Contains(walk->arrays, path))
        Py_XDECREF(PyObject_CallMethod(walk->outline, "_require_sendable", "OO", array, path));
    Py_XSETREF(walk->plain_dtype, dtype);
    if (PyErr_Occurred() || PyDict_SetItem(walk->names, identity, path) || PyDict_SetItem(walk->arrays, path, array)) return NULL;
    return Py_NewRef(path);
}

static PyObject *tag_array(Walk *walk, PyObject *array, PyObject *path, PyObject *steps) {
    PyObject *identity = fits_depth(walk, path, PyTuple_GET_SIZE(steps) + 1) ? PyLong_FromVoidPtr(array) : NULL;
    bool is_noted = identity && !PyDict_SetItem(walk->array_ids, steps, identity);
    PyObject *name = is_noted ? name_of(walk, array, identity, path) : NULL;
    Py_XDECREF(identity);
    return pair(walk->extension, pair(walk->str, name));
}

static PyObject *tag_container(Walk *walk, PyObject *container, PyObject *path, PyObject *trail);

/* Gives `gap` for an item that has no array, and notes where that is. */
static PyObject *tag_item(Walk *walk, PyObject *container, PyObject *key, PyObject *item, PyObject *prefix, PyObject *trail) {
    PyObject *word = PyObject_Str(key), *path = word ? PyUnicode_Concat(prefix, word) : NULL;
    PyObject *steps = path ? extended(trail, key) : NULL, *found = NULL;
    if (steps && is_of(walk->array_types, item))
        found = tag_array(walk, item, path, steps);
    else if (steps && !is_of(walk->container_types, item))
        found = Py_NewRef(walk->gap);
    else if (steps && fits_depth(walk, path, PyTuple_GET_SIZE(steps)))
        found = tag_container(walk, item, path, steps);
    if (found == walk->gap) {
        PyObject *place = PyTuple_Pack(4, container, key, path, steps);
        if (!place || PyList_Append(walk->gaps, place)) Py_CLEAR(found);
        Py_XDECREF(place);
    }
    Py_XDECREF(word), Py_XDECREF(path), Py_XDECREF(steps);
    return found;
}

/* Puts each item's tagged form in its place in the list, and counts those that are no gaps. */
static Py_ssize_t tag_items(Walk *walk, PyObject *container, PyObject *keys, PyObject *items, PyObject *path, PyObject *trail) {
    PyObject *prefix = PyUnicode_GET_LENGTH(path) ? PyUnicode_Concat(path, walk->dot) : Py_NewRef(path);
    Py_ssize_t kept = 0;
    for (Py_ssize_t at = 0; !PyErr_Occurred() && at < PyList_GET_SIZE(items); at++) {
        PyObject *key = keys ? Py_NewRef(PyList_GET_ITEM(keys, at)) : PyLong_FromSsize_t(at);
        PyObject *found = key ? tag_item(walk, container, key, PyList_GET_ITEM(items, at), prefix, trail) : NULL;
        kept += found != walk->gap;
        if (found) PyList_SetItem(items, at, found);
        Py_XDECREF(key);
    }
    Py_XDECREF(prefix);
    return kept;
}

/* Notes a container that leads to arrays, and pairs its tagged items with their keys. */
static bool keep(Walk *walk, PyObject *container, PyObject *keys, PyObject *items, PyObject *path, PyObject *trail) {
    if (PyList_Append(walk->containers, container)) return false;
    if (!PyTuple_CheckExact(container)) {
        PyObject *identity = PyLong_FromVoidPtr(container);
        if (identity) PyDict_SetItem(walk->container_ids, trail, identity);
        Py_XDECREF(identity);
    }
    for (Py_ssize_t at = 0; !PyErr_Occurred() && at < PyList_GET_SIZE(items); at++) {
        PyObject *found = PyList_GET_ITEM(items, at), *key = keys ? PyList_GET_ITEM(keys, at) : NULL;
        if (PyList_Append(walk->kept, found == walk->gap ? Py_False : Py_True) || !key) continue;
        PyObject *tagged = is_ascii(key) ? PyTuple_Pack(2, walk->str, key)
                                         : PyObject_CallMethod(walk->outline, "_tag_key", "OOn", key, path, PyTuple_GET_SIZE(trail) + 1);
        PyObject *entry = tagged ? PyTuple_Pack(2, tagged, found) : NULL;
        if (entry) PyList_SetItem(items, at, entry);
        Py_XDECREF(tagged);
    }
    return !PyErr_Occurred();
}

/* Gives `gap` if it is not the root, and has no array. It works on copies, since another thread may change the tree. */
static PyObject *tag_container(Walk *walk, PyObject *container, PyObject *path, PyObject *trail) {
    bool is_mapping = is_of(walk->mapping_types, container);
    Py_ssize_t first_gap = PyList_GET_SIZE(walk->gaps);
    PyObject *keys = is_mapping ? PyMapping_Keys(container) : NULL, *found = NULL;
    PyObject *items = !is_mapping ? PySequence_List(container) : keys ? PyMapping_Values(container) : NULL;
    if (items && keys && PyList_GET_SIZE(keys) != PyList_GET_SIZE(items))
        PyErr_SetString(PyExc_RuntimeError, "a dictionary changed size while it was read");
    Py_ssize_t kept = PyErr_Occurred() ? 0 : tag_items(walk, container, keys, items, path, trail);
    if (!PyErr_Occurred() && !kept && PyTuple_GET_SIZE(trail)) {
        if (!PyList_SetSlice(walk->gaps, first_gap, PY_SSIZE_T_MAX, NULL)) found = Py_NewRef(walk->gap);
    } else if (!PyErr_Occurred() && keep(walk, container, keys, items, path, trail)) {
        PyObject *kind = PyType_GetName(Py_TYPE(container));
        found = kind ? PyTuple_Pack(2, kind, items) : NULL;
        Py_XDECREF(kind);
    }
    Py_XDECREF(keys), Py_XDECREF(items);
    return found;
}

PyObject *walk_tree(PyObject *module, PyObject *args) {
    Walk walk = {0};
    PyObject *root, *found = NULL;
    PyTypeObject *set = &PyFrozenSet_Type, *dict = &PyDict_Type, *list = &PyList_Type;
    if (!PyArg_ParseTuple(args, "OO(O!O!O!OiU)(O!O!O!O!O!O!O!)", &root, &walk.outline, set, &walk.array_types, set, &walk.mapping_types, set,
                          &walk.container_types, &walk.gap, &walk.max_depth, &walk.extension, dict, &walk.arrays, dict, &walk.array_ids, dict,
                          &walk.names, dict, &walk.container_ids, list, &walk.gaps, list, &walk.containers, list, &walk.kept))
        return NULL;
    PyObject *path = PyUnicode_New(0, 0), *trail = PyTuple_New(0);
    if (path && trail && (walk.str = PyUnicode_InternFromString("str")) && (walk.dot = PyUnicode_InternFromString(".")) &&
        (walk.dtype = PyUnicode_InternFromString("dtype")))
        found = tag_container(&walk, root, path, trail);
    Py_XDECREF(path), Py_XDECREF(trail), Py_XDECREF(walk.str), Py_XDECREF(walk.dot), Py_XDECREF(walk.dtype), Py_XDECREF(walk.plain_dtype);
    return found;
}
