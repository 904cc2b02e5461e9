/* Keeps an outlet's unacknowledged bytes within the window that its receiver has set. The sender
   counts them itself, so blocks flow on while the receiver's Python is busy with something else. */
#include "outlet.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

static const uint64_t NO_WINDOW_BYTES = 1ULL << 40;
/* The kernel announces no acknowledgement. A window has six times this much to spare. */
static const double WATCH_S = 0.004;
static const double MOST_PACKING = 1.5; /* Blocks that the receiver has already would make it seem far more. */

uint64_t unacknowledged_bytes(ThreadSet *threads) {
    uint64_t total = 0;
    pthread_mutex_lock(&threads->sockets_lock);
    for (Socket *sock = threads->sockets; sock; sock = sock->next) {
        int bytes = 0;
        if (!ioctl(sock->fd, SIOCOUTQ, &bytes)) total += bytes;
    }
    pthread_mutex_unlock(&threads->sockets_lock);
    return total;
}

size_t sendable(const Outlet *self) {
    uint64_t allowed = self->allowed_bytes, taken = self->taken_bytes;
    return allowed > taken ? LESSER(self->queued, (allowed - taken - 1) / BLOCK_BYTES + 1) : 0;
}

void renew_window(Outlet *self) {
    uint64_t flushed = self->flushed_bytes, sent = self->sent_bytes, flying = 0;
    if (self->window_bytes && self->window_bytes < NO_WINDOW_BYTES && sent)
        flying = unacknowledged_bytes(&self->end.threads) * LESSER((double)flushed / sent, MOST_PACKING);
    bool was_shut = !sendable(self); /* Or a hundred threads would wake for nothing. */
    self->allowed_bytes = flushed - LESSER(flying, flushed) + self->window_bytes;
    self->renewed_at = now_s();
    if (was_shut && sendable(self)) pthread_cond_broadcast(&self->end.threads.work);
}

bool watch_window(Outlet *self) {
    ThreadSet *threads = &self->end.threads;
    if (self->watched || !self->queued || !self->window_bytes) return false;
    double wait_s = self->renewed_at + WATCH_S - now_s();
    if (wait_s > 0) {
        struct timespec until = deadline_in(wait_s);
        self->watched = true;
        pthread_cond_timedwait(&threads->work, &threads->lock, &until);
        self->watched = false;
    }
    if (!sendable(self)) renew_window(self);
    return true;
}
