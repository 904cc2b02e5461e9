/* Sends the blocks that a joiner wants, each on whichever stream has room. */
#include "outlet.h"

#include <endian.h>
#include <poll.h>

enum { RETUNE_TURNS = 8 };
static const double IDLE_S = 200e-6;

void outlet_mark(Outlet *self, Run run, bool wanted) {
    for (size_t block = run.start; block < run.stop; block++) {
        self->queued += wanted - self->wanted[block];
        self->wanted[block] = wanted;
    }
}

/* How many blocks a stream sends at a time. On a fast one, several save packets and wake-ups. */
static size_t batch_blocks(Outlet *self, int fd, Tuning *tuning) {
    double rate = retune(fd, tuning);
    double shared_rate = pace_rate();
    int width = self->width;
    if (shared_rate) rate = LESSER(rate, shared_rate / GREATER(width, 1));
    return GREATER(LESSER(rate * tuning->turn_s / BLOCK_BYTES, MAX_BATCH_BLOCKS), 1);
}

/* The blocks that one stream is to send together, of the snapshot or of one shipment. */
typedef struct {
    size_t count, blocks[MAX_BATCH_BLOCKS];
    Shipment *shipment;
} Turn;

/* The queued blocks that may go now. */
static size_t sendable(Outlet *self) {
    uint64_t allowed = self->allowed_bytes, taken = self->taken_bytes;
    return allowed > taken ? LESSER(self->queued, (allowed - taken - 1) / BLOCK_BYTES + 1) : 0;
}

static bool pop_turn(Outlet *self, size_t most, Turn *turn) {
    if (self->crew.stopping || !sendable(self)) return false;
    /* The last blocks are spread over all the streams. */
    most = GREATER(LESSER(most, sendable(self) / GREATER(self->width, 1)), 1);
    for (Shipment *each = self->shipments; each; each = each->later) {
        while (turn->count < most && each->next < each->source.blocks) {
            self->taken_bytes += block_size(each->source.bytes, each->next);
            turn->blocks[turn->count++] = each->next++;
        }
        if (!turn->count) continue;
        turn->shipment = each;
        each->senders++;
        self->queued -= turn->count;
        return true;
    }
    while (turn->count < most && self->head != self->tail) {
        Run *run = &self->queue[self->head % MAX_RUNS];
        size_t block = run->start++;
        self->head += run->start == run->stop;
        if (!self->wanted[block]) continue;
        outlet_mark(self, (Run){block, block + 1}, false);
        turn->blocks[turn->count++] = block;
    }
    return turn->count;
}

/* Only `width` streams are active, and they stay so, since a stream that sends stays fast. */
static bool next_turn(Outlet *self, int fd, size_t most, bool *active, Turn *turn) {
    bool found = false;
    pthread_mutex_lock(&self->crew.lock);
    while (!self->crew.stopping) {
        self->active -= *active;
        self->active += *active = self->active < self->width;
        if (*active && sendable(self) && sendable(self) < (size_t)self->width) {
            pthread_mutex_unlock(&self->crew.lock); /* There is not a block for every stream. */
            double wait_s = handicap_s(fd);
            if (wait_s > 0) sleep_s(wait_s);
            pthread_mutex_lock(&self->crew.lock);
        }
        if (*active && (found = pop_turn(self, most, turn))) break;
        if (!*active && sendable(self)) pthread_cond_signal(&self->crew.work); /* Pass our turn on. */
        pthread_cond_wait(*active ? &self->crew.work : &self->crew.changed, &self->crew.lock);
    }
    pthread_mutex_unlock(&self->crew.lock);
    return found;
}

/* A block's place, once the freeze has got there. 0 if it is no longer wanted, since the freeze of
   a recalled shipment may never get there. */
static size_t await_place(Outlet *self, const Source *source, const Shipment *shipment, size_t block) {
    for (double wait_s = 100e-6; !self->crew.stopping && !(shipment && shipment->recalled);) {
        size_t place = index_places(source->index.buf, source->blocks)[block];
        if (place) return place;
        sleep_s(wait_s = LESSER(wait_s * 1.2, 0.005));
    }
    return 0;
}

static bool write_block(Outlet *self, Stream *stream, const Source *source, size_t block, size_t place, bool pack) {
    size_t size = block_size(source->bytes, block);
    if (place * BLOCK_BYTES > (size_t)source->slot.len) return false;
    const uint8_t *content = (uint8_t *)source->slot.buf + (place - 1) * BLOCK_BYTES;
    struct { BlockHeader header; uint8_t packed[BLOCK_BYTES]; } frame;
    size_t packed = pack && size == BLOCK_BYTES ? pack_block(&stream->codec, content, frame.packed) : 0;
    frame.header = (BlockHeader){htole64(source->step), htole32(block), htole32(packed ?: size)};
    memcpy(frame.header.hash, (uint8_t *)source->index.buf + block * HASH_BYTES, HASH_BYTES);
    keep_pace(&self->crew, packed ?: size, self->deferral_s);
    self->sent_bytes += packed ?: size;
    return stream_write(stream, &frame, sizeof frame.header + packed) && (packed || stream_write(stream, content, size));
}

static bool take_turn(Outlet *self, Stream *stream, const Turn *turn, bool pack) {
    const Source *source = turn->shipment ? &turn->shipment->source : &self->snapshot;
    bool open = true;
    for (size_t at = 0, place; open && at < turn->count; at++) {
        if ((place = await_place(self, source, turn->shipment, turn->blocks[at])))
            open = write_block(self, stream, source, turn->blocks[at], place, pack);
        else if (turn->shipment)
            self->taken_bytes -= block_size(source->bytes, turn->blocks[at]);
        if (turn->shipment) turn->shipment->read[turn->blocks[at]] = true;
    }
    if (turn->shipment) turn->shipment->senders--; /* Before the flush, which a dead link holds up. */
    return open && stream_flush(stream);
}

/* Sends a block behind our flight of the handshake, if one is wanted before the client's last
   flight is due. That starts TCP's slow start a round trip sooner. */
static bool send_opening(Outlet *self, Stream *stream, bool *active) {
    struct timespec deadline = deadline_in(LESSER(read_tcp(stream->hand.fd).tcpi_rtt * 1e-6, 0.5));
    Turn turn = {0};
    pthread_mutex_lock(&self->crew.lock);
    while (!self->width && !self->crew.stopping &&
           !pthread_cond_timedwait(&self->crew.changed, &self->crew.lock, &deadline)) {}
    self->active += *active = self->active < self->width && pop_turn(self, 1, &turn);
    pthread_mutex_unlock(&self->crew.lock);
    return !*active || take_turn(self, stream, &turn, self->packing);
}

void outlet_serve(Outlet *self, Stream *stream) {
    struct pollfd room = {stream->hand.fd, POLLOUT};
    Tuning tuning = {0};
    bool active = false, open = send_opening(self, stream, &active) && stream_confirm(stream);
    for (size_t turns = 0, most = 1; open; turns++) {
        Turn turn = {0};
        if (turns % RETUNE_TURNS == 0) most = batch_blocks(self, room.fd, &tuning);
        poll(&room, 1, -1);
        double asked_at = now_s();
        if (!next_turn(self, room.fd, most, &active, &turn)) break;
        /* A stream that cannot keep its socket supplied has no time to pack. */
        bool pack = self->packing && (now_s() - asked_at > IDLE_S || read_tcp(room.fd).tcpi_notsent_bytes);
        open = take_turn(self, stream, &turn, pack);
    }
    pthread_mutex_lock(&self->crew.lock);
    self->active -= active;
    pthread_mutex_unlock(&self->crew.lock);
}
