/* One thread for each stream keeps every loop a plain blocking one. */
#include "core.h"

#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

enum { STACK_BYTES = 512 << 10, THREAD_SPARE_BYTES = 4 << 20, BULK_NICENESS = 5 };

double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

void sleep_s(double seconds) { usleep(seconds * 1e6); }

struct timespec deadline_in(double seconds) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    long long nanoseconds = now.tv_nsec + (long long)(seconds * 1e9);
    return (struct timespec){now.tv_sec + nanoseconds / 1000000000, nanoseconds % 1000000000};
}

/* Detached unless `joinable` is given. Signals, SIGPIPE among them, are left to other threads. */
bool start_thread(void *(*run)(void *), void *argument, pthread_t *joinable) {
    pthread_attr_t attributes;
    pthread_t thread;
    sigset_t all, before;
    /* glibc aborts the process if a new thread has no room for its thread-local data. */
    if (!has_addresses(STACK_BYTES + THREAD_SPARE_BYTES)) return false;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, STACK_BYTES);
    if (!joinable) pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(joinable ? joinable : &thread, &attributes, run, argument);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&attributes);
    return !error;
}

/* Names this thread for `top -H`, and lowers its priority, since steps and heartbeats come before any block. */
void become_bulk(void) {
    prctl(PR_SET_NAME, "swarmfill-bulk");
    setpriority(PRIO_PROCESS, 0, GREATER(getpriority(PRIO_PROCESS, 0), BULK_NICENESS));
}

void threads_init(ThreadSet *threads) {
    *threads = (ThreadSet){.generation = generation};
    pthread_mutex_init(&threads->lock, NULL);
    pthread_mutex_init(&threads->sockets_lock, NULL);
    pthread_cond_init(&threads->changed, NULL);
    pthread_cond_init(&threads->work, NULL);
}

void threads_add(ThreadSet *threads, Socket *sock) {
    pthread_mutex_lock(&threads->sockets_lock);
    sock->next = threads->sockets;
    threads->sockets = sock;
    pthread_mutex_unlock(&threads->sockets_lock);
    if (threads->stopping) shutdown(sock->fd, SHUT_RDWR);
}

void threads_remove(ThreadSet *threads, Socket *sock) {
    Socket **link = &threads->sockets;
    while (*link && *link != sock) link = &(*link)->next;
    pthread_mutex_lock(&threads->sockets_lock);
    if (*link) *link = sock->next;
    pthread_mutex_unlock(&threads->sockets_lock);
}

void threads_leave(ThreadSet *threads, Socket *sock) {
    pthread_mutex_lock(&threads->lock);
    threads_remove(threads, sock);
    if (!--threads->count || !threads->stopping) pthread_cond_broadcast(&threads->changed);
    pthread_mutex_unlock(&threads->lock);
}

void threads_stop(ThreadSet *threads) {
    if (!is_own(threads->generation)) return;
    pthread_mutex_lock(&threads->lock);
    if (!atomic_exchange(&threads->stopping, true))
        for (Socket *sock = threads->sockets; sock; sock = sock->next) shutdown(sock->fd, SHUT_RDWR);
    pthread_cond_broadcast(&threads->changed);
    pthread_cond_broadcast(&threads->work);
    pthread_mutex_unlock(&threads->lock);
}

void threads_join(ThreadSet *threads) {
    if (!is_own(threads->generation)) return;
    Py_BEGIN_ALLOW_THREADS
    threads_stop(threads);
    pthread_mutex_lock(&threads->lock);
    while (threads->count) pthread_cond_wait(&threads->changed, &threads->lock);
    pthread_mutex_unlock(&threads->lock);
    Py_END_ALLOW_THREADS
}
