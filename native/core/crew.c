/* One thread for each stream keeps every loop a plain blocking one. */
#include "core.h"

#include <signal.h>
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

/* Of this thread alone, on Linux. Steps and heartbeats come before any block. */
void lower_priority(void) { setpriority(PRIO_PROCESS, 0, GREATER(getpriority(PRIO_PROCESS, 0), BULK_NICENESS)); }

void crew_init(Crew *crew) {
    *crew = (Crew){.generation = generation};
    pthread_mutex_init(&crew->lock, NULL);
    pthread_mutex_init(&crew->hands_lock, NULL);
    pthread_cond_init(&crew->changed, NULL);
    pthread_cond_init(&crew->work, NULL);
}

void crew_add(Crew *crew, Hand *hand) {
    pthread_mutex_lock(&crew->hands_lock);
    hand->next = crew->hands;
    crew->hands = hand;
    pthread_mutex_unlock(&crew->hands_lock);
    if (crew->stopping) shutdown(hand->fd, SHUT_RDWR);
}

void crew_remove(Crew *crew, Hand *hand) {
    Hand **link = &crew->hands;
    while (*link && *link != hand) link = &(*link)->next;
    pthread_mutex_lock(&crew->hands_lock);
    if (*link) *link = hand->next;
    pthread_mutex_unlock(&crew->hands_lock);
}

void crew_leave(Crew *crew, Hand *hand) {
    pthread_mutex_lock(&crew->lock);
    crew_remove(crew, hand);
    if (!--crew->threads || !crew->stopping) pthread_cond_broadcast(&crew->changed);
    pthread_mutex_unlock(&crew->lock);
}

void crew_stop(Crew *crew) {
    if (!is_own(crew->generation)) return;
    pthread_mutex_lock(&crew->lock);
    if (!atomic_exchange(&crew->stopping, true))
        for (Hand *hand = crew->hands; hand; hand = hand->next) shutdown(hand->fd, SHUT_RDWR);
    pthread_cond_broadcast(&crew->changed);
    pthread_cond_broadcast(&crew->work);
    pthread_mutex_unlock(&crew->lock);
}

void crew_disband(Crew *crew) {
    if (!is_own(crew->generation)) return;
    Py_BEGIN_ALLOW_THREADS
    crew_stop(crew);
    pthread_mutex_lock(&crew->lock);
    while (crew->threads) pthread_cond_wait(&crew->changed, &crew->lock);
    pthread_mutex_unlock(&crew->lock);
    Py_END_ALLOW_THREADS
}
