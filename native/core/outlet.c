/* What Python tells an outlet to send, and what it reads back. */
#include "outlet.h"

#include <endian.h>

static void shipment_free(Shipment *shipment) {
    PyBuffer_Release(&shipment->data);
    PyBuffer_Release(&shipment->hashes);
    PyBuffer_Release(&shipment->theirs);
    free(shipment);
}

/* A receiver cannot leave a step while a shard of it is due. */
static bool overtakes(const Shipment *made, const Shipment *other) {
    return made->header.sink == other->header.sink && le64toh(made->header.step) < le64toh(other->header.step);
}

/* The next step's stripes may be queued already, and must not hold up those of the present one. */
static bool is_of_earlier_sum(const Shipment *made, const Shipment *other) {
    return made->header.sink != FILLER_SINK && le32toh(made->header.sink) < le32toh(other->header.sink);
}

static PyObject *outlet_ship(Outlet *self, PyObject *args) {
    ThreadSet *threads = &self->end.threads;
    unsigned sink, shard, version;
    unsigned long long step;
    if (!require_own(threads->generation)) return NULL;
    Shipment *made = zeroed(1, sizeof *made);
    if (!made) return PyErr_NoMemory();
    if (PyArg_ParseTuple(args, "K(IIIK)y*y*y*", &made->serial, &sink, &shard, &version, &step, &made->data, &made->hashes, &made->theirs)) {
        made->header = (BlockHeader){htole64(step), htole32(sink), htole32(shard), htole32(version)};
        made->blocks = block_count(made->data.len);
        made->packed = (size_t)made->hashes.len == made->blocks * (HASH_BYTES + sizeof(PackedSize));
        if ((size_t)made->hashes.len != made->blocks * HASH_BYTES && !made->packed && !self->end.urgent)
            PyErr_SetString(PyExc_ValueError, "each block needs a hash");
    }
    if (PyErr_Occurred()) {
        shipment_free(made);
        return NULL;
    }
    bool remainder = false; /* Its shard was due long ago, and may hold the receiver at its step. */
    for (size_t block = 0; block < made->blocks; block++) remainder |= has_landed(made, block);
    pthread_mutex_lock(&threads->lock);
    Shipment **place = &self->shipments;
    while (*place && !remainder && !overtakes(made, *place) && !(self->end.urgent && is_of_earlier_sum(made, *place)))
        place = &(*place)->later;
    made->later = *place, *place = made;
    count_queued(self, made->blocks);
    bool allowed = self->taken_bytes < self->allowed_bytes; /* Or a hundred threads would wake for nothing. */
    pthread_mutex_unlock(&threads->lock);
    (allowed ? pthread_cond_broadcast : pthread_cond_signal)(&threads->work);
    Py_RETURN_NONE;
}

static PyObject *outlet_steer(Outlet *self, PyObject *args) {
    ThreadSet *threads = &self->end.threads;
    unsigned long long window_bytes;
    int width;
    double rate;
    if (!require_own(threads->generation) || !PyArg_ParseTuple(args, "Kid", &window_bytes, &width, &rate)) return NULL;
    pthread_mutex_lock(&threads->lock);
    bool wider = width > self->width, resized = window_bytes != self->window_bytes;
    self->window_bytes = window_bytes;
    if (resized) renew_window(self);
    self->width = width;
    self->rate = rate > 0 && isfinite(rate) ? rate : 0;
    pthread_mutex_unlock(&threads->lock);
    if (wider) pthread_cond_broadcast(&threads->changed);
    if (resized) pthread_cond_signal(&threads->work); /* For one to watch it. */
    Py_RETURN_NONE;
}

static PyObject *outlet_recall(Outlet *self, PyObject *args) {
    unsigned long long serial;
    if (!require_own(self->end.threads.generation) || !PyArg_ParseTuple(args, "K", &serial)) return NULL;
    pthread_mutex_lock(&self->end.threads.lock);
    for (Shipment *each = self->shipments; each; each = each->later) {
        if (each->serial != serial) continue;
        count_queued(self, -(long long)(each->blocks - each->next));
        each->next = each->blocks;
    }
    pthread_mutex_unlock(&self->end.threads.lock);
    Py_RETURN_NONE;
}

static PyObject *outlet_precede(Outlet *self, PyObject *unused) {
    if (self->shipments) return PyErr_Format(PyExc_ValueError, "it has shipments already");
    self->precedes = true;
    Py_RETURN_NONE;
}

static PyObject *outlet_pad(Outlet *self, PyObject *args) {
    double for_s;
    if (!PyArg_ParseTuple(args, "d", &for_s)) return NULL;
    self->padded_until = now_s() + for_s;
    Py_RETURN_NONE;
}

/* The serials of the shipments whose memory no stream will read again. Nobody waits for filler. */
static PyObject *outlet_shipped(Outlet *self, PyObject *unused) {
    ThreadSet *threads = &self->end.threads;
    PyObject *serials = require_own(threads->generation) ? PyList_New(0) : NULL;
    Shipment *done = NULL, **link = &self->shipments;
    if (!serials) return NULL;
    pthread_mutex_lock(&threads->lock);
    for (Shipment *each; (each = *link);) {
        if (each->senders || (each->next < each->blocks && !threads->stopping)) {
            link = &each->later;
            continue;
        }
        count_queued(self, -(long long)(each->blocks - each->next));
        *link = each->later, each->later = done, done = each;
    }
    pthread_mutex_unlock(&threads->lock);
    for (Shipment *later; done; done = later) {
        PyObject *serial = serials ? PyLong_FromUnsignedLongLong(done->serial) : NULL;
        if (!serial || (done->header.sink != FILLER_SINK && PyList_Append(serials, serial) < 0)) Py_CLEAR(serials);
        Py_XDECREF(serial);
        later = done->later;
        shipment_free(done);
    }
    return serials;
}

static PyObject *outlet_counters(Outlet *self, PyObject *unused) {
    return Py_BuildValue("iK", (int)self->end.threads.count, (uint64_t)self->sent_bytes);
}

static PyObject *outlet_unacknowledged(Outlet *self, PyObject *unused) {
    if (!require_own(self->end.threads.generation)) return NULL;
    return PyLong_FromUnsignedLongLong(unacknowledged_bytes(&self->end.threads));
}

static PyObject *outlet_revive(Outlet *self, PyObject *unused) {
    if (!require_own(self->end.threads.generation)) return NULL;
    pthread_mutex_lock(&self->end.threads.sockets_lock);
    for (Socket *sock = self->end.threads.sockets; sock; sock = sock->next) revive_bbr(sock->fd, &((Stream *)sock)->best_rate);
    pthread_mutex_unlock(&self->end.threads.sockets_lock);
    Py_RETURN_NONE;
}

static PyObject *outlet_path(Outlet *self, PyObject *unused) {
    unsigned long long delivered = 0, resent = 0, rtt_sum_us[2] = {0}, busy[2] = {0}, least_us = UINT32_MAX;
    if (!require_own(self->end.threads.generation)) return NULL;
    pthread_mutex_lock(&self->end.threads.sockets_lock);
    for (Socket *sock = self->end.threads.sockets; sock; sock = sock->next) {
        const Stream *stream = (const Stream *)sock;
        Path path = stream->flushing ? stream->path : read_path(sock->fd);
        /* Sums go block by block. With large packets a block's short last one would count as a full one. */
        delivered += self->end.urgent ? path.acknowledged_bytes : path.delivered_bytes;
        resent += path.resent_bytes;
        least_us = LESSER(least_us, path.least_rtt_us);
        if (path.flying || path.recent) rtt_sum_us[path.flying] += path.rtt_us, busy[path.flying]++;
    }
    bool fresh = busy[true]; /* A stream that was set aside still shows the queue that it last met. */
    double least_s = self->end.threads.sockets ? least_us * 1e-6 : 0;
    pthread_mutex_unlock(&self->end.threads.sockets_lock);
    return Py_BuildValue("KKdd", delivered, resent, least_s, busy[fresh] ? rtt_sum_us[fresh] * 1e-6 / busy[fresh] - least_s : 0);
}

static PyObject *outlet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    return (PyObject *)end_new(type, args, true, outlet_serve);
}

static void outlet_dealloc(Outlet *self) {
    end_finish(&self->end);
    if (is_own(self->end.threads.generation)) count_queued(self, -(long long)self->queued);
    for (Shipment *each = self->shipments, *later; each && is_own(self->end.threads.generation); each = later) {
        later = each->later;
        shipment_free(each);
    }
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {END_METHODS, METHOD(outlet, ship, METH_VARARGS), METHOD(outlet, steer, METH_VARARGS),
                                METHOD(outlet, recall, METH_VARARGS), METHOD(outlet, shipped, METH_NOARGS),
                                METHOD(outlet, counters, METH_NOARGS), METHOD(outlet, revive, METH_NOARGS), METHOD(outlet, path, METH_NOARGS),
                                METHOD(outlet, unacknowledged, METH_NOARGS), METHOD(outlet, precede, METH_NOARGS),
                                METHOD(outlet, pad, METH_VARARGS), {NULL}};
TYPE(Outlet, outlet, .tp_methods = methods);
