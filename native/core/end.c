/* What a sending end and a receiving end share: a key, and streams that are dialed or accepted. */
#include "core.h"

#include <linux/tcp.h>
#include <netdb.h>

enum { FIRST_WINDOW_BYTES = 4 << 20 };

static void *call(void *argument);

/* Each thread starts the next two, so that the caller pays for one only. */
static void start_threads(End *self, int count) {
    for (; count; count--) {
        pthread_mutex_lock(&self->threads.lock);
        bool wanted = self->undialed && !self->threads.stopping;
        self->threads.count += wanted;
        self->undialed -= wanted;
        pthread_mutex_unlock(&self->threads.lock);
        if (!wanted || start_thread(call, self, NULL)) continue;
        pthread_mutex_lock(&self->threads.lock);
        self->undialed = 0; /* There may be no thread left to start them. */
        pthread_mutex_unlock(&self->threads.lock);
        threads_leave(&self->threads, NULL);
    }
}

/* A sender's large first window is of no use unless the receiver's is as large. Asking to be woken
   for that much enlarges the buffer with no privilege, and leaves the kernel free to enlarge it more. */
static void open_window(int fd) {
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &(int){FIRST_WINDOW_BYTES}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &(int){1}, sizeof(int));
    /* Older kernels also take that size for the connection's largest window. */
    setsockopt(fd, IPPROTO_TCP, TCP_WINDOW_CLAMP, &(int){0}, sizeof(int));
}

static bool begin_connecting(End *self, Socket *sock) {
    pthread_mutex_lock(&self->threads.lock);
    struct sockaddr_storage address = self->address;
    pthread_mutex_unlock(&self->threads.lock);
    gate_enter();
    sock->fd = socket(address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    socket_adopt(sock);
    gate_leave();
    if (!self->sends) open_window(sock->fd);
    return !connect(sock->fd, (struct sockaddr *)&address, sizeof address) || errno == EINPROGRESS;
}

static void discard(Socket *each) {
    for (Socket *next; each; each = next) {
        next = each->next;
        gate_enter();
        socket_close(each);
        gate_leave();
        free(each);
    }
}

/* A connection that has sent nothing costs neither end a thread or a key exchange, and the
   listener does not even accept it. */
static void connect_ahead(End *self) {
    ThreadSet *threads = &self->threads;
    for (;;) {
        pthread_mutex_lock(&threads->lock);
        bool wanted = self->unconnected && !threads->stopping;
        self->unconnected -= wanted;
        pthread_mutex_unlock(&threads->lock);
        Socket *sock = wanted ? calloc(1, sizeof *sock) : NULL;
        if (!sock) return;
        bool kept = begin_connecting(self, sock);
        pthread_mutex_lock(&threads->lock);
        if ((kept = kept && self->is_tentative)) sock->next = self->ahead, self->ahead = sock;
        pthread_mutex_unlock(&threads->lock);
        if (!kept) return discard(sock);
    }
}

static bool take_connected(End *self, Socket *sock) {
    pthread_mutex_lock(&self->threads.lock);
    Socket *ready = self->is_tentative ? NULL : self->ahead;
    if (ready) self->ahead = ready->next;
    pthread_mutex_unlock(&self->threads.lock);
    if (!ready) return false;
    sock->fd = ready->fd;
    gate_enter();
    socket_disown(ready);
    socket_adopt(sock);
    gate_leave();
    free(ready);
    return true;
}

/* Connects no further ahead, and keeps at most so many of those connections. */
static void settle_ahead(End *self, int kept) {
    if (!is_own(self->threads.generation)) return;
    pthread_mutex_lock(&self->threads.lock);
    Socket **link = &self->ahead;
    while (*link && kept--) link = &(*link)->next;
    Socket *rest = *link;
    *link = NULL, self->unconnected = 0, self->is_tentative = false;
    pthread_mutex_unlock(&self->threads.lock);
    discard(rest);
}

static void *call(void *argument) {
    End *self = argument;
    Stream stream = {.key = &self->key, .sends = self->sends, .read_bytes = self->sends ? NULL : &self->read_bytes};
    bool dialed = take_connected(self, &stream.sock) || begin_connecting(self, &stream.sock);
    pthread_mutex_lock(&self->threads.lock);
    threads_add(&self->threads, &stream.sock);
    pthread_mutex_unlock(&self->threads.lock);
    start_threads(self, 2);
    become_bulk();
    connect_ahead(self);
    if (dialed && stream_begin(&stream) && stream_confirm(&stream)) self->serve(self, &stream);
    stream_end(&stream, &self->threads);
    return NULL;
}

PyObject *end_dial(End *self, PyObject *args) {
    static const struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
    const char *host, *port;
    unsigned char count, ahead = 0;
    struct addrinfo *found;
    if (!require_own(self->threads.generation) || !PyArg_ParseTuple(args, "ssb|b", &host, &port, &count, &ahead)) return NULL;
    int error = getaddrinfo(host, port, &numeric, &found);
    if (error) return PyErr_Format(PyExc_OSError, "%s: %s", host, gai_strerror(error));
    settle_ahead(self, count);
    pthread_mutex_lock(&self->threads.lock);
    memcpy(&self->address, found->ai_addr, found->ai_addrlen);
    self->undialed += count;
    self->is_tentative = (self->unconnected = ahead);
    pthread_mutex_unlock(&self->threads.lock);
    freeaddrinfo(found);
    start_threads(self, 1);
    Py_RETURN_NONE;
}

PyObject *end_accept(End *self, PyObject *args) {
    int seats;
    if (!require_own(self->threads.generation) || !PyArg_ParseTuple(args, "i", &seats)) return NULL;
    lobby_unregister(self);
    self->seats = seats;
    lobby_register(self);
    Py_RETURN_NONE;
}

PyObject *end_hasten(End *self, PyObject *unused) {
    self->urgent = true;
    Py_RETURN_NONE;
}

/* The oldest stream stays. It is the likeliest to have got through a limit on connections. */
PyObject *end_trim(End *self, PyObject *unused) {
    if (!require_own(self->threads.generation)) return NULL;
    settle_ahead(self, 0);
    pthread_mutex_lock(&self->threads.lock);
    for (Socket *sock = self->threads.sockets; sock && sock->next; sock = sock->next) shutdown(sock->fd, SHUT_RDWR);
    pthread_mutex_unlock(&self->threads.lock);
    Py_RETURN_NONE;
}

PyObject *end_stop(End *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    threads_stop(&self->threads);
    settle_ahead(self, 0);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

End *end_new(PyTypeObject *type, PyObject *args, bool sends, void (*serve)(End *, Stream *)) {
    End *self = (End *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    threads_init(&self->threads);
    self->sends = sends, self->serve = serve;
    if (!PyArg_ParseTuple(args, "O&", key_converter, &self->key)) Py_CLEAR(self);
    return self;
}

void end_finish(End *self) {
    lobby_unregister(self);
    threads_join(&self->threads);
    settle_ahead(self, 0);
    OPENSSL_cleanse(&self->key, sizeof self->key);
}
