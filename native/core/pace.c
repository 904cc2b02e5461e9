/* A limit on the rate of each outlet, and one on all of this process's, since they share its NIC.

   Each block is given a turn on a clock of its own. The group's traffic sets that clock back by
   as long as it needs the NIC, which holds up even the blocks that already have their turns. */
#include "outlet.h"

static const double MOST_CEDED_S = 0.25; /* At once, so that blocks move beside any update. */
static const double ELSEWHERE = 3;       /* Times the limit. */

static _Atomic double rate, free_at; /* A rate of 0 is no limit. */
static _Atomic double ceded_s;
static double ceded_until; /* Under the GIL, as is the count. */
static unsigned long long ceded_bytes;

/* The blocks that the sums' streams have yet to take, and how many of them hold up all others. */
static atomic_llong backlog, most_backlog = LLONG_MAX;
static const double SIGN_OF_LIFE_S = 0.2; /* So often an outlet sends all the same, or it would seem to hang. */

static double pace_now(void) { return now_s() - ceded_s; }

/* When a block may go that takes so long. Time in which none was sent is not saved up. */
static double take_turn(_Atomic double *free_at, double now, double length_s) {
    double before = *free_at, turn;
    do turn = GREATER(before, now - UNSENT_S);
    while (!atomic_compare_exchange_weak(free_at, &before, turn + length_s));
    return turn;
}

PyObject *set_pace(PyObject *module, PyObject *number) {
    double wanted = PyFloat_AsDouble(number);
    if (PyErr_Occurred()) return NULL;
    if (!rate) free_at = 0;
    rate = wanted > 0 && isfinite(wanted) ? wanted : 0;
    Py_RETURN_NONE;
}

PyObject *cede_pace(PyObject *module, PyObject *args) {
    unsigned long long bytes;
    double link_rate = 0;
    if (!PyArg_ParseTuple(args, "K|d", &bytes, &link_rate)) return NULL;
    /* What limits the blocks is then not on its way, and so is a joiner's link and not the NIC. */
    if (rate && link_rate > ELSEWHERE * rate) return PyFloat_FromDouble(0);
    ceded_bytes += bytes;
    double now = now_s(), from = rate ? GREATER(ceded_until, now) : now;
    if (rate) {
        ceded_until = LESSER(from + bytes / rate, now + MOST_CEDED_S);
        take_turn(&free_at, pace_now(), 0);
        ceded_s = ceded_s + ceded_until - from;
    }
    return PyFloat_FromDouble(from - now);
}

PyObject *ceded_total(PyObject *module, PyObject *unused) { return PyLong_FromUnsignedLongLong(ceded_bytes); }

double pace_rate(void) { return rate; }

void pace_reset(void) {
    rate = 0;
    backlog = 0;
    most_backlog = LLONG_MAX;
}

void count_queued(Outlet *outlet, long long blocks) {
    outlet->queued += blocks;
    if (outlet->precedes) backlog += blocks;
}

PyObject *steps_backlog(PyObject *module, PyObject *unused) { return PyLong_FromLongLong(GREATER(backlog, 0)); }

PyObject *give_way(PyObject *module, PyObject *blocks) {
    long long most = blocks == Py_None ? LLONG_MAX : PyLong_AsLongLong(blocks);
    if (PyErr_Occurred()) return NULL;
    most_backlog = most;
    Py_RETURN_NONE;
}

bool await_steps(Outlet *outlet) {
    while (backlog > most_backlog && !outlet->end.threads.stopping) {
        double now = now_s(), then = outlet->slipped_at;
        if (now - then > SIGN_OF_LIFE_S && atomic_compare_exchange_strong(&outlet->slipped_at, &then, now)) return true;
        sleep_s(4 * UNSENT_S);
    }
    return false;
}

void keep_pace(Outlet *outlet, size_t bytes, double own) {
    const ThreadSet *threads = &outlet->end.threads;
    double shared = rate, wait_s;
    double turn = own ? take_turn(&outlet->free_at, now_s(), bytes / own) : 0;
    while (own && !threads->stopping && (wait_s = turn - now_s()) > 0) sleep_s(LESSER(wait_s, 0.02));
    turn = shared ? take_turn(&free_at, pace_now(), bytes / shared) : 0;
    while (shared && rate && !threads->stopping && (wait_s = turn - pace_now()) > 0) sleep_s(LESSER(wait_s, 0.02));
}
