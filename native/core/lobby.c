/* Anyone can reach the port, so a stream gets a thread for a bounded time, and no more, until its
   handshake proves the key of an outlet. */
#include "outlet.h"

#include <sys/resource.h>
#include <sys/socket.h>

enum { MAX_STRANGERS = 512, KEY_WAIT_S = 2 };

typedef struct { Stream stream; Outlet *outlet; } Visitor;

static Crew lobby = {.lock = PTHREAD_MUTEX_INITIALIZER, .changed = PTHREAD_COND_INITIALIZER};
static Outlet *outlets;

void lobby_reset(void) {
    crew_init(&lobby);
    outlets = NULL;
}

void lobby_register(Outlet *outlet) {
    pthread_mutex_lock(&lobby.lock);
    outlet->next = outlets;
    outlets = outlet;
    pthread_cond_broadcast(&lobby.changed);
    pthread_mutex_unlock(&lobby.lock);
}

void lobby_unregister(Outlet *outlet) {
    pthread_mutex_lock(&lobby.lock);
    Outlet **link = &outlets;
    while (*link && *link != outlet) link = &(*link)->next;
    if (*link) *link = outlet->next;
    pthread_mutex_unlock(&lobby.lock);
}

static Outlet *find_outlet(const uint8_t *identity) {
    Outlet *outlet = outlets;
    while (outlet && memcmp(outlet->key.identity, identity, IDENTITY_BYTES)) outlet = outlet->next;
    return outlet;
}

/* The key travels beside the stream's first flight, on the control link, and may be second. */
static const Key *take_seat(Stream *stream, const uint8_t *identity) {
    Visitor *visitor = (Visitor *)stream;
    struct timespec deadline = deadline_in(KEY_WAIT_S);
    pthread_mutex_lock(&lobby.lock);
    Outlet *outlet;
    while (!(outlet = find_outlet(identity)) &&
           !pthread_cond_timedwait(&lobby.changed, &lobby.lock, &deadline)) {}
    if (outlet) {
        pthread_mutex_lock(&outlet->crew.lock);
        if (outlet->crew.threads < outlet->seats && !outlet->crew.stopping) {
            crew_remove(&lobby, &stream->hand);
            lobby.threads--;
            crew_add(&outlet->crew, &stream->hand);
            outlet->crew.threads++;
            visitor->outlet = outlet;
        }
        pthread_mutex_unlock(&outlet->crew.lock);
    }
    pthread_mutex_unlock(&lobby.lock);
    return visitor->outlet ? &outlet->key : NULL;
}

static void see_out(Visitor *visitor) {
    stream_end(&visitor->stream, visitor->outlet ? &visitor->outlet->crew : &lobby);
    free(visitor);
}

static void *visit(void *argument) {
    Visitor *visitor = argument;
    lower_priority();
    if (stream_begin(&visitor->stream)) outlet_serve(visitor->outlet, &visitor->stream);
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
    Visitor *visitor = calloc(1, sizeof *visitor);
    if (!visitor) {
        close(fd);
        return PyErr_NoMemory();
    }
    visitor->stream = (Stream){.hand.fd = fd, .find_key = take_seat};
    gate_enter();
    socket_adopt(&visitor->stream.hand);
    gate_leave();
    pthread_mutex_lock(&lobby.lock);
    int strangers = ++lobby.threads, most = most_strangers();
    if (strangers > most && lobby.hands) {
        Hand *oldest = lobby.hands;
        while (oldest->next) oldest = oldest->next;
        shutdown(oldest->fd, SHUT_RDWR);
        crew_remove(&lobby, oldest);
    }
    crew_add(&lobby, &visitor->stream.hand);
    pthread_mutex_unlock(&lobby.lock);
    if (strangers > 2 * most || !start_thread(visit, visitor, NULL)) see_out(visitor);
    Py_RETURN_NONE;
}
