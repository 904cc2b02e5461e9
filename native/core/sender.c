/* Sends an outlet's blocks, each on whichever stream has room. */
#include "outlet.h"

#include <endian.h>
#include <poll.h>

enum { RETUNE_TURNS = 8 };
static const double FAR_S = 0.015, SLOW_RATE = 25e6;
static const double RECOVERY_S = 0.005;
static const double PAUSE_S = 0.2; /* What follows so long a wait is a new burst. */
/* A far stream that starts afresh for each sum never leaves BBR's startup, and loses up to 40%. */
static const double FAR_PAUSE_S = 5;
static const double PAD_S = 0.025; /* Beyond a round trip. The least timeout is 40 ms beyond. */
/* For so long a stream that was accepted sends without waiting for the handshake's last flight. */
static const double UNCONFIRMED_RTTS = 2, LONGEST_UNCONFIRMED_S = 1;

/* The blocks that one stream is to send together. */
typedef struct {
    Shipment *shipment;
    size_t first, count, bytes;
} Turn;

/* How many blocks a stream sends at a time. On a fast one, several save packets and wake-ups. */
static size_t batch_blocks(Outlet *self, int fd, Tuning *tuning) {
    double rate = retune(fd, tuning), shared_rate = self->end.urgent ? 0 : pace_rate();
    if (is_long_run(&self->end, tuning->sent_bytes, self->sent_bytes)) tuning->turn_s = LONG_RUN_MS * 1e-3;
    if (shared_rate) rate = LESSER(rate, shared_rate / GREATER(self->width, 1));
    return GREATER(LESSER(rate * tuning->turn_s / BLOCK_BYTES, MAX_BATCH_BLOCKS), 1);
}

static bool pop_turn(Outlet *self, size_t most, Turn *turn) {
    if (self->end.threads.stopping || !sendable(self)) return false;
    Shipment *each = self->shipments;
    while (each->next == each->blocks) each = each->later;
    /* The last blocks are spread over all the streams, and so are the first flights. */
    size_t spread = is_long_run(&self->end, 0, self->sent_bytes) ? self->queued : sendable(self);
    most = GREATER(LESSER(most, spread / GREATER(self->width, 1)), 1);
    *turn = (Turn){each, each->next, LESSER(most, each->blocks - each->next)};
    for (; each->next < turn->first + turn->count; each->next++)
        if (!has_landed(each, each->next)) turn->bytes += block_size(each->data.len, each->next);
    self->taken_bytes += turn->bytes;
    each->senders++;
    count_queued(self, -(long long)turn->count);
    return true;
}

/* A first write to a socket that the receiver has closed succeeds, and its blocks are lost. */
static bool has_ended(int fd) { return poll(&(struct pollfd){fd, POLLRDHUP}, 1, 0) > 0; }

/* Only `width` streams are active, and they stay so, since a stream that sends stays fast. */
static bool next_turn(Outlet *self, int fd, size_t most, const struct timespec *until, bool *active, Turn *turn) {
    ThreadSet *threads = &self->end.threads;
    bool found = false;
    pthread_mutex_lock(&threads->lock);
    while (!threads->stopping) {
        self->active -= *active;
        self->active += *active = self->active < self->width;
        if (*active && sendable(self) && sendable(self) < (size_t)self->width) {
            pthread_mutex_unlock(&threads->lock); /* There is not a block for every stream. */
            double wait_s = handicap_s(fd);
            if (wait_s > 0) sleep_s(wait_s);
            pthread_mutex_lock(&threads->lock);
            if (threads->stopping) break; /* That woke only those who were waiting. */
        }
        if (*active && (found = pop_turn(self, most, turn))) break;
        if (!*active && self->queued) pthread_cond_signal(&threads->work); /* Pass our turn on. */
        pthread_cond_t *event = *active ? &threads->work : &threads->changed;
        if (*active && watch_window(self)) {
            if (until && deadline_in(0).tv_sec > until->tv_sec) break;
        } else if (until ? pthread_cond_timedwait(event, &threads->lock, until) : pthread_cond_wait(event, &threads->lock)) {
            break;
        }
        if (sendable(self) && has_ended(fd)) break;
    }
    /* This stream may be held up for long, so another takes over the watch. */
    if (self->queued && !sendable(self) && !self->watched) pthread_cond_signal(&threads->work);
    pthread_mutex_unlock(&threads->lock);
    return found;
}

/* How many bytes a block takes in its shipment. The cipher would wait for each line of them, so they are fetched ahead. */
static size_t fetch_stored(const Shipment *shipment, size_t block) {
    PackedSize packed = 0;
    if (shipment->packed) memcpy(&packed, (uint8_t *)shipment->hashes.buf + shipment->blocks * HASH_BYTES + block * sizeof packed, sizeof packed);
    size_t size = block_size(shipment->data.len, block), stored = packed ? LESSER(packed, size) : size;
    for (size_t line = 0; line < stored; line += 64) __builtin_prefetch((uint8_t *)shipment->data.buf + block * BLOCK_BYTES + line, 0, 2);
    return stored;
}

/* Adds its size on the wire to `total_bytes`. */
static bool write_block(Outlet *self, Stream *stream, const Shipment *shipment, size_t block, size_t *total_bytes) {
    const uint8_t *content = (uint8_t *)shipment->data.buf + block * BLOCK_BYTES;
    size_t size = block_size(shipment->data.len, block), at = block * HASH_BYTES;
    struct { BlockHeader header; uint8_t packed[PACKING_ROOM]; } frame;
    frame.header = shipment->header;
    if (!self->end.urgent) memcpy(frame.header.hash, (uint8_t *)shipment->hashes.buf + at, HASH_BYTES);
    bool same = at + HASH_BYTES <= (size_t)shipment->theirs.len &&
                !memcmp(frame.header.hash, (uint8_t *)shipment->theirs.buf + at, HASH_BYTES);
    bool packs = !same && !shipment->packed && !self->end.urgent && frame.header.sink != FILLER_SINK;
    size_t packed = packs ? pack_block(content, size, frame.packed) : 0;
    size_t wire_bytes = same ? 0 : packed ?: fetch_stored(shipment, block);
    frame.header.block = htole32(block), frame.header.bytes = htole32(size), frame.header.wire_bytes = htole32(wire_bytes);
    *total_bytes += wire_bytes;
    return stream_write(stream, &frame, sizeof frame.header + packed) && (same || packed || stream_write(stream, content, wire_bytes));
}

static bool take_turn(Outlet *self, Stream *stream, const Turn *turn, double rate) {
    bool open = true;
    size_t wire_bytes = 0;
    for (size_t block = turn->first; open && block < turn->first + turn->count; block++)
        open = has_landed(turn->shipment, block) || write_block(self, stream, turn->shipment, block, &wire_bytes);
    turn->shipment->senders--; /* Before the flush, which a dead link holds up. */
    if (wire_bytes && !self->end.urgent) keep_pace(self, wire_bytes, rate);
    self->sent_bytes += wire_bytes;
    /* A reading would wait for this thread, which may lose its core for long in a large send. The
       steps would wait too, since their loop takes the readings. */
    if (turn->count > 1 && !self->end.urgent) stream->path = read_path(stream->sock.fd), stream->flushing = true;
    open = open && stream_flush(stream);
    stream->flushing = false;
    self->flushed_bytes += turn->bytes;
    return open;
}

/* A socket with a large first window is born with a limit on its rate. The outlet's takes its place.
   Slow streams on a near link share that out, and the kernel spreads each one's packets, where
   whole blocks at the outlet's pace would come in bursts. Returns the pace that is left to keep. */
static double follow_pace(Outlet *self, int fd, bool near, double *paced) {
    double rate = self->rate, share = rate / GREATER(self->width, 1);
    bool shares = near && share < SLOW_RATE;
    if ((share = shares ? share : rate) != *paced) {
        unsigned long limit = (*paced = share) ? (unsigned long)LESSER(GREATER(share, BLOCK_BYTES), 1e12) : ~0UL;
        setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &limit, sizeof limit);
    }
    return shares ? 0 : rate;
}

void outlet_serve(End *end, Stream *stream) {
    Outlet *self = (Outlet *)end;
    struct pollfd events = {stream->sock.fd};
    double rtt_s = read_tcp(events.fd).tcpi_rtt * 1e-6, early_s = LESSER(UNCONFIRMED_RTTS * rtt_s, LONGEST_UNCONFIRMED_S);
    double confirm_at = now_s() + early_s, paced = -1;
    struct timespec until = deadline_in(early_s);
    Tuning tuning = {0};
    bool active = false, closes = closes_when_idle(events.fd), open = true;
    for (size_t turns = 0, most = 1; open && !end->threads.stopping; turns++) {
        Turn turn;
        bool early = stream->deadline_s;
        if (turns % RETUNE_TURNS == 0) most = batch_blocks(self, events.fd, &tuning);
        events.events = POLLOUT | POLLRDHUP | (early ? POLLIN : 0);
        poll(&events, 1, early ? LONGEST_UNCONFIRMED_S * 1e3 : -1);
        if (events.revents & POLLRDHUP) break;
        double asked_at = now_s();
        bool pads = !early && closes && asked_at < self->padded_until;
        if (pads) until = deadline_in(rtt_s + PAD_S);
        if (early && (events.revents != POLLOUT || asked_at > confirm_at)) {
            open = stream_confirm(stream);
        } else if (end->urgent && end->threads.count > 1 && is_recovering(events.fd)) {
            sleep_s(RECOVERY_S); /* Every member would wait for the blocks that it took. */
        } else if (next_turn(self, events.fd, active && !early && !end->urgent && await_steps(self) ? 1 : most,
                             early || pads ? &until : NULL, &active, &turn)) {
            if (end->urgent && now_s() - asked_at > (rtt_s < FAR_S ? PAUSE_S : FAR_PAUSE_S)) restart_bbr(events.fd);
            double rate = follow_pace(self, events.fd, rtt_s < FAR_S && !end->urgent, &paced); /* A sum's rate is per stream. */
            /* No other stream can take these blocks any more, so the kernel gets them at one go. */
            if (turn.count > 1) limit_unsent(events.fd, tuning.unsent_bytes + turn.count * BLOCK_BYTES);
            open = take_turn(self, stream, &turn, rate);
            if (turn.count > 1) limit_unsent(events.fd, tuning.unsent_bytes);
            tuning.sent_bytes += turn.count * BLOCK_BYTES;
        } else if (pads) {
            open = stream_write(stream, &(BlockHeader){.sink = FILLER_SINK}, sizeof(BlockHeader)) && stream_flush(stream);
        }
    }
    pthread_mutex_lock(&end->threads.lock);
    self->active -= active;
    pthread_mutex_unlock(&end->threads.lock);
    pthread_cond_broadcast(&end->threads.changed); /* Another may take its place. */
}
