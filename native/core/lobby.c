/* Anyone can reach the port, so a stream gets a thread for a bounded time, and no more, until its
   handshake proves the key of an end that accepts. */
#include "core.h"

#include <sys/resource.h>
#include <sys/socket.h>

enum { MAX_STRANGERS = 512, KEY_WAIT_S = 2 };

typedef struct { Stream stream; End *end; } Visitor;

static ThreadSet lobby = {.lock = PTHREAD_MUTEX_INITIALIZER, .sockets_lock = PTHREAD_MUTEX_INITIALIZER, .changed = PTHREAD_COND_INITIALIZER};
static End *ends;

void lobby_reset(void) {
    threads_init(&lobby);
    ends = NULL;
}

void lobby_register(End *end) {
    pthread_mutex_lock(&lobby.lock);
    end->next = ends;
    ends = end;
    pthread_cond_broadcast(&lobby.changed);
    pthread_mutex_unlock(&lobby.lock);
}

void lobby_unregister(End *end) {
    pthread_mutex_lock(&lobby.lock);
    End **link = &ends;
    while (*link && *link != end) link = &(*link)->next;
    if (*link) *link = end->next;
    pthread_mutex_unlock(&lobby.lock);
}

static End *find_end(const uint8_t *identity, bool sends) {
    End *end = ends;
    while (end && (end->sends != sends || memcmp(end->key.identity, identity, IDENTITY_BYTES))) end = end->next;
    return end;
}

/* The key travels beside the stream's first flight, on the control link, and may be second.
   A stream that finds only the end that dialed it is turned away at once, so that it dials again. */
static const Key *take_seat(Stream *stream, const uint8_t *identity) {
    Visitor *visitor = (Visitor *)stream;
    struct timespec deadline = deadline_in(KEY_WAIT_S);
    pthread_mutex_lock(&lobby.lock);
    End *end;
    while (!(end = find_end(identity, stream->sends)) && !find_end(identity, !stream->sends) &&
           !pthread_cond_timedwait(&lobby.changed, &lobby.lock, &deadline)) {}
    if (end) {
        pthread_mutex_lock(&end->threads.lock);
        if (end->threads.count < end->seats && !end->threads.stopping) {
            threads_remove(&lobby, &stream->sock);
            lobby.count--;
            threads_add(&end->threads, &stream->sock);
            end->threads.count++;
            visitor->end = end;
            stream->read_bytes = end->sends ? NULL : &end->read_bytes;
        }
        pthread_mutex_unlock(&end->threads.lock);
    }
    pthread_mutex_unlock(&lobby.lock);
    return visitor->end ? &end->key : NULL;
}

static void see_out(Visitor *visitor) {
    stream_end(&visitor->stream, visitor->end ? &visitor->end->threads : &lobby);
    free(visitor);
}

static void *visit(void *argument) {
    Visitor *visitor = argument;
    become_bulk();
    if (stream_begin(&visitor->stream)) visitor->end->serve(visitor->end, &visitor->stream);
    see_out(visitor);
    return NULL;
}

/* Strangers must leave descriptors for everyone else. */
static int most_strangers(void) {
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    return LESSER(files.rlim_cur / 8, (rlim_t)MAX_STRANGERS);
}

/* Takes over the descriptor. A full lobby loses its oldest stranger, so idlers cannot shut it. */
PyObject *accept_stream(PyObject *module, PyObject *number) {
    int fd = PyObject_AsFileDescriptor(number);
    if (fd < 0) return NULL;
    Visitor *visitor = zeroed(1, sizeof *visitor);
    if (!visitor) {
        close(fd);
        return PyErr_NoMemory();
    }
    visitor->stream = (Stream){.sock.fd = fd, .find_key = take_seat};
    gate_enter();
    socket_adopt(&visitor->stream.sock);
    gate_leave();
    pthread_mutex_lock(&lobby.lock);
    int strangers = ++lobby.count, most = most_strangers();
    if (strangers > most && lobby.sockets) {
        Socket *oldest = lobby.sockets;
        while (oldest->next) oldest = oldest->next;
        shutdown(oldest->fd, SHUT_RDWR);
        threads_remove(&lobby, oldest);
    }
    threads_add(&lobby, &visitor->stream.sock);
    pthread_mutex_unlock(&lobby.lock);
    if (strangers > 2 * most || !start_thread(visit, visitor, NULL)) see_out(visitor);
    Py_RETURN_NONE;
}
