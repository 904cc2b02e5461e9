/* Python's view of the forwarder. One process runs one; swarmfill/lab/_forwarder.pyi has the types. */
#include <Python.h>
#include <sched.h>
#include <sys/syscall.h>

#include "lane.h"

static Links links;
static Hub hub = {.links = &links};

static bool are_hosts(unsigned a, unsigned b) {
    if (a < links.hosts && b < links.hosts) return true;
    PyErr_SetString(PyExc_IndexError, "no such host");
    return false;
}

static PyObject *none_or_errno(int status) {
    if (status != 0) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *leave_namespaces(PyObject *module, PyObject *args) {
    int flags;
    return PyArg_ParseTuple(args, "i", &flags) ? none_or_errno(unshare(flags)) : NULL;
}

static PyObject *enter_namespace(PyObject *module, PyObject *args) {
    int fd;
    return PyArg_ParseTuple(args, "i", &fd) ? none_or_errno(setns(fd, 0)) : NULL;
}

/* Pythons that were built for an old C library, as conda-forge's are, lack the next two. */
static PyObject *open_process(PyObject *module, PyObject *args) {
    int pid;
    if (!PyArg_ParseTuple(args, "i", &pid)) return NULL;
    long fd = syscall(SYS_pidfd_open, pid, 0);
    return fd < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(fd);
}

static PyObject *signal_process(PyObject *module, PyObject *args) {
    int fd, number;
    if (!PyArg_ParseTuple(args, "ii", &fd, &number)) return NULL;
    return none_or_errno(syscall(SYS_pidfd_send_signal, fd, number, NULL, 0));
}

static PyObject *create(PyObject *module, PyObject *args) {
    unsigned short hosts;
    unsigned long long seed;
    if (links.hosts) return PyErr_Format(PyExc_RuntimeError, "this process has a forwarder");
    if (!PyArg_ParseTuple(args, "HKIi", &hosts, &seed, &hub.first_address, &hub.first_device))
        return NULL;
    if (!links_init(&links, hosts, seed)) {
        links.hosts = 0;
        return PyErr_NoMemory();
    }
    Py_RETURN_NONE;
}

static PyObject *start_lane(PyObject *module, PyObject *args) {
    Queue headers, copies;
    int frames_fd;
    if (!PyArg_ParseTuple(args, "(iH)(iH)i", &headers.fd, &headers.number, &copies.fd,
                          &copies.number, &frames_fd))
        return NULL;
    return none_or_errno(errno = lane_start(&hub, headers, copies, frames_fd));
}

static PyObject *set_path(PyObject *module, PyObject *args) {
    unsigned sender, receiver;
    double gbps, rtt_ms, loss;
    if (!PyArg_ParseTuple(args, "IIddd", &sender, &receiver, &gbps, &rtt_ms, &loss)) return NULL;
    if (!are_hosts(sender, receiver)) return NULL;
    links_set_path(&links, sender, receiver, gbps, rtt_ms, loss);
    Py_RETURN_NONE;
}

static PyObject *set_nic(PyObject *module, PyObject *args) {
    unsigned host;
    double gbps;
    if (!PyArg_ParseTuple(args, "Id", &host, &gbps) || !are_hosts(host, host)) return NULL;
    links_set_nic(&links, host, gbps);
    Py_RETURN_NONE;
}

static PyObject *set_uplink(PyObject *module, PyObject *args) {
    unsigned host, uplink;
    double gbps, queue_ms;
    if (!PyArg_ParseTuple(args, "IIdd", &host, &uplink, &gbps, &queue_ms)) return NULL;
    if (!are_hosts(host, uplink)) return NULL;
    links_set_uplink(&links, host, uplink, gbps, queue_ms);
    Py_RETURN_NONE;
}

static PyObject *sum_counters(const Path *paths, size_t count) {
    unsigned long long sums[COUNTERS] = {0};
    for (size_t i = 0; i < count; i++)
        for (int counter = 0; counter < COUNTERS; counter++)
            sums[counter] += paths[i].counters[counter];
    return Py_BuildValue("KKKKKK", sums[BYTES], sums[PACKETS], sums[LOST], sums[LINK_DROPS],
                         sums[NIC_DROPS], sums[LATE]);
}

static PyObject *counters(PyObject *module, PyObject *args) {
    unsigned sender, receiver;
    if (!PyArg_ParseTuple(args, "II", &sender, &receiver)) return NULL;
    if (!are_hosts(sender, receiver)) return NULL;
    return sum_counters(links_path(&links, sender, receiver), 1);
}

static PyObject *totals(PyObject *module, PyObject *unused) {
    return sum_counters(links.paths, (size_t)links.hosts * links.hosts);
}

static PyObject *overruns(PyObject *module, PyObject *unused) {
    return PyLong_FromUnsignedLongLong(lane_overruns);
}

static PyMethodDef methods[] = {
    {"unshare", leave_namespaces, METH_VARARGS},
    {"setns", enter_namespace, METH_VARARGS},
    {"pidfd_open", open_process, METH_VARARGS},
    {"pidfd_send_signal", signal_process, METH_VARARGS},
    {"create", create, METH_VARARGS},
    {"start_lane", start_lane, METH_VARARGS},
    {"set_path", set_path, METH_VARARGS},
    {"set_nic", set_nic, METH_VARARGS},
    {"set_uplink", set_uplink, METH_VARARGS},
    {"counters", counters, METH_VARARGS},
    {"totals", totals, METH_NOARGS},
    {"overruns", overruns, METH_NOARGS},
    {NULL},
};

PyMODINIT_FUNC PyInit__forwarder(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_forwarder", NULL, -1, methods};
    return PyModule_Create(&definition);
}
