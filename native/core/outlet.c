/* Sends the blocks that a joiner wants, each on whichever stream has room. */
#include "outlet.h"

#include <endian.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

enum { MIN_UNSENT_BYTES = 32 << 10, MAX_UNSENT_BYTES = 2 << 20, RETUNE_BLOCKS = 8 };
static const double UNSENT_S = 0.002, IDLE_S = 200e-6;

static struct tcp_info read_tcp(int fd) {
    struct tcp_info info = {0};
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
    return info;
}

/* One limit for all of this process's outlets, since they share its NIC. 0 is none. */
static _Atomic double pace_rate, pace_free_at;

PyObject *set_pace(PyObject *module, PyObject *number) {
    double rate = PyFloat_AsDouble(number);
    if (PyErr_Occurred()) return NULL;
    pace_rate = rate > 0 && isfinite(rate) ? rate : 0;
    Py_RETURN_NONE;
}

void pace_reset(void) { pace_rate = pace_free_at = 0; }

static void keep_pace(Outlet *self, size_t bytes) {
    double rate = pace_rate, free_at = pace_free_at, turn;
    if (!rate) return;
    do turn = GREATER(free_at, now_s() - UNSENT_S);
    while (!atomic_compare_exchange_weak(&pace_free_at, &free_at, turn + bytes / rate));
    for (double wait_s; pace_rate && !self->crew.stopping && (wait_s = turn - now_s()) > 0;)
        sleep_s(LESSER(wait_s, 0.02));
    if (!pace_rate) pace_free_at = 0;
}

static void mark(Outlet *self, Run run, bool wanted) {
    for (size_t block = run.start; block < run.stop; block++) {
        self->queued += wanted - self->wanted[block];
        self->wanted[block] = wanted;
    }
}

/* What the kernel has taken cannot be taken back, so give it only enough to cover our wake-up. */
static void limit_unsent(int fd) {
    double bytes = read_tcp(fd).tcpi_delivery_rate * UNSENT_S;
    int limit = GREATER(LESSER(bytes, MAX_UNSENT_BYTES), MIN_UNSENT_BYTES);
    setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limit, sizeof limit);
}

/* A block that one stream is to send, of the snapshot or of a shipment. */
typedef struct {
    size_t block;
    Shipment *shipment;
} Turn;

static bool pop_block(Outlet *self, Turn *turn) {
    for (Shipment *each = self->shipments; each; each = each->later) {
        if (each->next < each->source.blocks) {
            *turn = (Turn){each->next++, each};
            each->senders++;
            self->queued--;
            return true;
        }
    }
    size_t *block = &turn->block;
    while (self->head != self->tail) {
        Run *run = &self->queue[self->head % MAX_RUNS];
        *block = run->start++;
        self->head += run->start == run->stop;
        if (self->wanted[*block]) {
            mark(self, (Run){*block, *block + 1}, false);
            return true;
        }
    }
    return false;
}

/* How long a stream lets others go first, by the round trips that it needs for one more block. */
static double handicap_s(int fd) {
    struct tcp_info info = read_tcp(fd);
    double window_bytes = GREATER(1.0, (double)info.tcpi_snd_cwnd * info.tcpi_snd_mss);
    double ahead_bytes = (double)info.tcpi_unacked * info.tcpi_snd_mss + info.tcpi_notsent_bytes;
    double trips = (ahead_bytes + BLOCK_BYTES) / window_bytes - 1 + 3 * (info.tcpi_lost > 0);
    return LESSER(trips, 8) * LESSER(info.tcpi_min_rtt * 1e-6 / 100, 200e-6);
}

/* Only `width` streams are active, and they stay so, since a stream that sends stays fast. */
static bool next_block(Outlet *self, int fd, bool *active, Turn *turn) {
    bool found = false;
    pthread_mutex_lock(&self->crew.lock);
    while (!self->crew.stopping) {
        self->active -= *active;
        self->active += *active = self->active < self->width;
        if (*active && self->queued && self->queued < (size_t)self->width) {
            pthread_mutex_unlock(&self->crew.lock); /* There is not a block for every stream. */
            double wait_s = handicap_s(fd);
            if (wait_s > 0) sleep_s(wait_s);
            pthread_mutex_lock(&self->crew.lock);
        }
        if (*active && (found = pop_block(self, turn))) break;
        if (!*active && self->queued) pthread_cond_signal(&self->crew.work); /* Pass our turn on. */
        pthread_cond_wait(*active ? &self->crew.work : &self->crew.changed, &self->crew.lock);
    }
    pthread_mutex_unlock(&self->crew.lock);
    return found;
}

static bool send_block(Outlet *self, Stream *stream, const Source *source, size_t block, bool pack) {
    size_t place, size = block_size(source->bytes, block);
    for (double wait_s = 100e-6; !(place = index_places(source->index.buf, source->blocks)[block]);) {
        if (self->crew.stopping) return false;
        sleep_s(wait_s = LESSER(wait_s * 1.2, 0.005)); /* The freeze has yet to get here. */
    }
    if (place * BLOCK_BYTES > (size_t)source->slot.len) return false;
    const uint8_t *content = (uint8_t *)source->slot.buf + (place - 1) * BLOCK_BYTES;
    struct { BlockHeader header; uint8_t packed[BLOCK_BYTES]; } frame;
    size_t packed = pack && size == BLOCK_BYTES ? pack_block(&stream->codec, content, frame.packed) : 0;
    frame.header = (BlockHeader){htole64(source->step), htole32(block), htole32(packed ?: size)};
    memcpy(frame.header.hash, (uint8_t *)source->index.buf + block * HASH_BYTES, HASH_BYTES);
    keep_pace(self, packed ?: size);
    self->sent_bytes += packed ?: size;
    return stream_write(stream, &frame, sizeof frame.header + packed) &&
           (packed || stream_write(stream, content, size)) && stream_flush(stream);
}

static bool take_turn(Outlet *self, Stream *stream, Turn turn, bool pack) {
    bool sent = send_block(self, stream, turn.shipment ? &turn.shipment->source : &self->snapshot, turn.block, pack);
    if (turn.shipment) turn.shipment->senders--;
    return sent;
}

/* Sends a block behind our flight of the handshake, if one is wanted before the client's last
   flight is due. That starts TCP's slow start a round trip sooner. */
static bool send_opening(Outlet *self, Stream *stream, bool *active) {
    struct timespec deadline = deadline_in(LESSER(read_tcp(stream->hand.fd).tcpi_rtt * 1e-6, 0.5));
    Turn turn = {0};
    pthread_mutex_lock(&self->crew.lock);
    while (!self->width && !self->crew.stopping &&
           !pthread_cond_timedwait(&self->crew.changed, &self->crew.lock, &deadline)) {}
    self->active += *active = self->active < self->width && pop_block(self, &turn);
    pthread_mutex_unlock(&self->crew.lock);
    return !*active || take_turn(self, stream, turn, self->packing);
}

void outlet_serve(Outlet *self, Stream *stream) {
    struct pollfd room = {stream->hand.fd, POLLOUT};
    bool active = false, open = send_opening(self, stream, &active) && stream_confirm(stream);
    for (size_t sent = 0; open; sent++) {
        Turn turn = {0};
        if (sent % RETUNE_BLOCKS == 0) limit_unsent(room.fd);
        poll(&room, 1, -1);
        double asked_at = now_s();
        if (!next_block(self, room.fd, &active, &turn)) break;
        /* A stream that cannot keep its socket supplied has no time to pack. */
        bool pack = self->packing && (now_s() - asked_at > IDLE_S || read_tcp(room.fd).tcpi_notsent_bytes);
        open = take_turn(self, stream, turn, pack);
    }
    pthread_mutex_lock(&self->crew.lock);
    self->active -= active;
    pthread_mutex_unlock(&self->crew.lock);
}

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
    pthread_mutex_lock(&self->crew.lock);
    while (*last) last = &(*last)->later;
    *last = shipment;
    self->queued += shipment->source.blocks;
    pthread_mutex_unlock(&self->crew.lock);
    pthread_cond_broadcast(&self->crew.work);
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
        if (each->senders || each->next < each->source.blocks) {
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
        for (Run *run = recall; run < recall + recalls; run++) mark(self, *run, false);
        for (; self->tail != self->head; self->tail--) { /* Recalls empty the queue from its end. */
            Run *last = &self->queue[(self->tail - 1) % MAX_RUNS];
            while (last->stop > last->start && !self->wanted[last->stop - 1]) last->stop--;
            if (last->stop > last->start) break;
        }
        if (self->tail - self->head + wants > MAX_RUNS) PyErr_SetString(PyExc_ValueError, "too many runs");
        else for (Run *run = want; run < want + wants; run++) {
            mark(self, *run, true);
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
    return Py_BuildValue("iK", self->crew.threads, (uint64_t)self->sent_bytes);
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
                                METHOD(outlet, shipped, METH_NOARGS), METHOD(outlet, stop, METH_NOARGS), {NULL}};
TYPE(Outlet, outlet, .tp_methods = methods);
