/* What Python tells an outlet to send, and what it reads back. */
#include "outlet.h"

static void source_release(Source *source) {
    PyBuffer_Release(&source->index);
    PyBuffer_Release(&source->slot);
}

static bool source_parse(Source *source, PyObject *args) {
    Py_ssize_t bytes;
    if (!PyArg_ParseTuple(args, "Kny*y*", &source->step, &bytes, &source->index, &source->slot)) return false;
    if (bytes < 0 || index_bytes(block_count(bytes)) > (size_t)source->index.len) {
        PyErr_Format(PyExc_ValueError, "the index is too small");
        source_release(source);
        return false;
    }
    source->bytes = bytes;
    source->blocks = block_count(bytes);
    return true;
}

static PyObject *outlet_bind(Outlet *self, PyObject *args) {
    if (self->snapshot.index.obj) return PyErr_Format(PyExc_ValueError, "an outlet serves one snapshot");
    if (!source_parse(&self->snapshot, args)) return NULL;
    if ((self->wanted = calloc(self->snapshot.blocks + 1, 1))) Py_RETURN_NONE;
    self->snapshot.blocks = 0;
    return PyErr_NoMemory();
}

static PyObject *outlet_ship(Outlet *self, PyObject *args) {
    if (!require_own(self->crew.generation)) return NULL;
    Shipment *shipment = calloc(1, sizeof *shipment), **last = &self->shipments;
    if (!shipment) return PyErr_NoMemory();
    if (!source_parse(&shipment->source, args)) {
        free(shipment);
        return NULL;
    }
    if (!(shipment->read = calloc(shipment->source.blocks + 1, 1))) {
        source_release(&shipment->source);
        free(shipment);
        return PyErr_NoMemory();
    }
    pthread_mutex_lock(&self->crew.lock);
    while (*last) last = &(*last)->later;
    *last = shipment;
    self->queued += shipment->source.blocks;
    pthread_mutex_unlock(&self->crew.lock);
    pthread_cond_broadcast(&self->crew.work);
    Py_RETURN_NONE;
}

static PyObject *outlet_allow(Outlet *self, PyObject *args) {
    unsigned long long bytes;
    if (!require_own(self->crew.generation) || !PyArg_ParseTuple(args, "K", &bytes)) return NULL;
    pthread_mutex_lock(&self->crew.lock);
    bool more = bytes > self->allowed_bytes;
    self->allowed_bytes = bytes;
    pthread_mutex_unlock(&self->crew.lock);
    if (more) pthread_cond_broadcast(&self->crew.work);
    Py_RETURN_NONE;
}

static PyObject *outlet_defer(Outlet *self, PyObject *args) {
    double deferral_s;
    if (!PyArg_ParseTuple(args, "d", &deferral_s)) return NULL;
    self->deferral_s = deferral_s;
    Py_RETURN_NONE;
}

static PyObject *outlet_recall(Outlet *self, PyObject *args) {
    unsigned long long ticket;
    if (!require_own(self->crew.generation) || !PyArg_ParseTuple(args, "K", &ticket)) return NULL;
    pthread_mutex_lock(&self->crew.lock);
    for (Shipment *each = self->shipments; each; each = each->later) {
        if (each->source.step != ticket) continue;
        self->queued -= each->source.blocks - each->next;
        each->next = each->source.blocks;
        each->recalled = true;
    }
    pthread_mutex_unlock(&self->crew.lock);
    Py_RETURN_NONE;
}

/* Frees a list of shipments, and adds their tickets to `tickets` if that is given. */
static bool shipments_free(Shipment *shipment, PyObject *tickets) {
    bool listed = true;
    for (Shipment *later; shipment; shipment = later) {
        if (tickets && listed) {
            PyObject *ticket = PyLong_FromUnsignedLongLong(shipment->source.step);
            listed = ticket && PyList_Append(tickets, ticket) == 0;
            Py_XDECREF(ticket);
        }
        later = shipment->later;
        source_release(&shipment->source);
        free(shipment->read);
        free(shipment);
    }
    return listed;
}

/* The tickets of the shipments whose memory no stream will read again. */
static PyObject *outlet_shipped(Outlet *self, PyObject *unused) {
    PyObject *tickets = require_own(self->crew.generation) ? PyList_New(0) : NULL;
    Shipment *done = NULL;
    if (!tickets) return NULL;
    pthread_mutex_lock(&self->crew.lock);
    for (Shipment **link = &self->shipments, *each; (each = *link);) {
        if (each->senders || (each->next < each->source.blocks && !self->crew.stopping)) {
            link = &each->later;
        } else {
            *link = each->later;
            each->later = done;
            done = each;
        }
    }
    pthread_mutex_unlock(&self->crew.lock);
    if (!shipments_free(done, tickets)) Py_CLEAR(tickets);
    return tickets;
}

/* The list changes only under the GIL. */
static PyObject *outlet_progress(Outlet *self, PyObject *unused) {
    PyObject *pairs = require_own(self->crew.generation) ? PyList_New(0) : NULL;
    for (Shipment *each = self->shipments; pairs && each; each = each->later) {
        size_t before = each->sent;
        while (each->read[each->sent]) each->sent++;
        if (each->sent == before) continue;
        PyObject *pair = Py_BuildValue("Kn", each->source.step, (Py_ssize_t)each->sent);
        if (!pair || PyList_Append(pairs, pair) < 0) Py_CLEAR(pairs);
        Py_XDECREF(pair);
    }
    return pairs;
}

static PyObject *outlet_order(Outlet *self, PyObject *args) {
    PyObject *wanted, *recalled;
    int width, packing;
    size_t wants, recalls;
    if (!require_own(self->crew.generation)) return NULL;
    if (!PyArg_ParseTuple(args, "OOip", &wanted, &recalled, &width, &packing)) return NULL;
    Run *want = runs_parse(wanted, self->snapshot.blocks, &wants);
    Run *recall = want ? runs_parse(recalled, self->snapshot.blocks, &recalls) : NULL;
    if (recall) {
        pthread_mutex_lock(&self->crew.lock);
        for (Run *run = recall; run < recall + recalls; run++) outlet_mark(self, *run, false);
        for (; self->tail != self->head; self->tail--) { /* Recalls empty the queue from its end. */
            Run *last = &self->queue[(self->tail - 1) % MAX_RUNS];
            while (last->stop > last->start && !self->wanted[last->stop - 1]) last->stop--;
            if (last->stop > last->start) break;
        }
        if (self->tail - self->head + wants > MAX_RUNS) PyErr_SetString(PyExc_ValueError, "too many runs");
        else for (Run *run = want; run < want + wants; run++) {
            outlet_mark(self, *run, true);
            self->queue[self->tail++ % MAX_RUNS] = *run;
        }
        bool wider = width > self->width;
        self->width = width;
        self->packing = packing;
        pthread_mutex_unlock(&self->crew.lock);
        if (wider) pthread_cond_broadcast(&self->crew.changed);
        if (wants) pthread_cond_broadcast(&self->crew.work);
    }
    free(want);
    free(recall);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *outlet_counters(Outlet *self, PyObject *unused) {
    return Py_BuildValue("iK", (int)self->crew.threads, (uint64_t)self->sent_bytes);
}

static PyObject *outlet_path(Outlet *self, PyObject *unused) {
    unsigned long long delivered = 0, resent = 0, rtt_sum_us = 0, busy = 0, least_us = UINT32_MAX;
    if (!require_own(self->crew.generation)) return NULL;
    pthread_mutex_lock(&self->crew.lock);
    for (Hand *hand = self->crew.hands; hand; hand = hand->next) {
        struct tcp_info info = read_tcp(hand->fd);
        delivered += (unsigned long long)info.tcpi_delivered * info.tcpi_snd_mss;
        resent += info.tcpi_bytes_retrans;
        least_us = LESSER(least_us, info.tcpi_min_rtt);
        if (info.tcpi_unacked || info.tcpi_last_data_sent < 200) rtt_sum_us += info.tcpi_rtt, busy++;
    }
    double least_s = self->crew.hands ? least_us * 1e-6 : 0;
    pthread_mutex_unlock(&self->crew.lock);
    return Py_BuildValue("KKdd", delivered, resent, least_s, busy ? rtt_sum_us * 1e-6 / busy - least_s : 0);
}

static PyObject *outlet_stop(Outlet *self, PyObject *unused) {
    crew_stop(&self->crew);
    Py_RETURN_NONE;
}

static PyObject *outlet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Outlet *self = (Outlet *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    crew_init(&self->crew);
    self->allowed_bytes = UINT64_MAX;
    if (PyArg_ParseTuple(args, "O&i", key_converter, &self->key, &self->seats)) lobby_register(self);
    else Py_CLEAR(self);
    return (PyObject *)self;
}

static void outlet_dealloc(Outlet *self) {
    lobby_unregister(self);
    crew_disband(&self->crew);
    source_release(&self->snapshot);
    if (is_own(self->crew.generation)) shipments_free(self->shipments, NULL);
    free(self->wanted);
    OPENSSL_cleanse(&self->key, sizeof self->key);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(outlet, bind, METH_VARARGS), METHOD(outlet, order, METH_VARARGS),
                                METHOD(outlet, counters, METH_NOARGS), METHOD(outlet, path, METH_NOARGS),
                                METHOD(outlet, ship, METH_VARARGS), METHOD(outlet, recall, METH_VARARGS),
                                METHOD(outlet, allow, METH_VARARGS), METHOD(outlet, progress, METH_NOARGS),
                                METHOD(outlet, shipped, METH_NOARGS), METHOD(outlet, stop, METH_NOARGS),
                                METHOD(outlet, defer, METH_VARARGS), {NULL}};
TYPE(Outlet, outlet, .tp_methods = methods);
