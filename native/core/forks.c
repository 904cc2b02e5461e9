/* A forked child has none of our threads. It must get none of their sockets, and no lock of
   OpenSSL's that one of them was holding, since the child may use OpenSSL for itself. */
#include "outlet.h"

#include <signal.h>
#include <sys/socket.h>

unsigned generation;

/* Every fork waits for the threads that are inside, and goes before those that are not yet. */
static pthread_rwlock_t gate = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
static _Thread_local bool inside;
static pthread_mutex_t adopted_lock = PTHREAD_MUTEX_INITIALIZER; /* Taken inside the gate only. */
static Socket adopted = {.older = &adopted, .newer = &adopted};

void gate_enter(void) {
    if (!inside) pthread_rwlock_rdlock(&gate);
    inside = true;
}

void gate_leave(void) {
    if (inside) pthread_rwlock_unlock(&gate);
    inside = false;
}

void socket_adopt(Socket *sock) {
    pthread_mutex_lock(&adopted_lock);
    sock->older = adopted.older, sock->newer = &adopted;
    sock->older->newer = adopted.older = sock;
    pthread_mutex_unlock(&adopted_lock);
}

void socket_disown(Socket *sock) {
    pthread_mutex_lock(&adopted_lock);
    sock->older->newer = sock->newer, sock->newer->older = sock->older;
    pthread_mutex_unlock(&adopted_lock);
}

void socket_close(Socket *sock) {
    /* A reset drops what is still queued, which nobody wants any more. */
    setsockopt(sock->fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    close(sock->fd);
    socket_disown(sock);
}

static void before_fork(void) { pthread_rwlock_wrlock(&gate); }
static void in_parent(void) { pthread_rwlock_unlock(&gate); }

static void in_child(void) {
    generation++;
    gate = (pthread_rwlock_t)PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
    for (Socket *sock = adopted.newer; sock != &adopted; sock = sock->newer) close(sock->fd);
    adopted.older = adopted.newer = &adopted;
    lobby_reset();
    pace_reset();
    first_touch_reset();
}

bool watch_forks(void) { return !(errno = pthread_atfork(before_fork, in_parent, in_child)); }

bool require_own(unsigned its_generation) {
    if (!is_own(its_generation)) PyErr_SetString(PyExc_RuntimeError, "a forked child cannot use its parent's streams");
    return is_own(its_generation);
}

/* Python tells a handler nothing of the signal's sender. */
static void (*inherited_handler)(int);

static void on_sigterm(int number, siginfo_t *info, void *context) {
    if (info->si_pid == getppid()) {
        signal(number, SIG_DFL);
        raise(number);
    } else {
        inherited_handler(number);
    }
}

PyObject *let_parent_terminate(PyObject *module, PyObject *unused) {
    struct sigaction action;
    if (sigaction(SIGTERM, NULL, &action)) return PyErr_SetFromErrno(PyExc_OSError);
    if (action.sa_flags & SA_SIGINFO || action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) Py_RETURN_NONE;
    inherited_handler = action.sa_handler;
    action.sa_sigaction = on_sigterm;
    action.sa_flags |= SA_SIGINFO;
    if (sigaction(SIGTERM, &action, NULL)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}
