/* The sending end of the streams between two workers. */
#pragma once
#include "core.h"

#include <linux/tcp.h>

#define UNSENT_S 0.002 /* A sender wakes within this time. */
/* A pull is long once one stream has carried so much, or all of a donor's eight times that. Waking its
   threads only so often then adds little, and takes far less from the trainers' cores. */
enum { LONG_RUN_BYTES = 8 << 20, LONG_RUN_MS = 16 };
static inline bool is_long_run(const End *end, uint64_t stream_bytes, uint64_t all_bytes) {
    return !end->urgent && (stream_bytes > LONG_RUN_BYTES || all_bytes > 8 * LONG_RUN_BYTES);
}

/* One shard, whose blocks go out in order, on whichever streams have room. */
typedef struct Shipment {
    unsigned long long serial;
    BlockHeader header;
    Py_buffer data, hashes, theirs; /* The receiver's own hashes, if it may have some blocks already. */
    size_t blocks;
    bool packed;        /* Each block lies packed at its usual place, and their sizes follow the hashes. */
    size_t next;        /* The first block that no stream has taken. Under the threads' lock. */
    atomic_int senders; /* The streams that are reading it. */
    struct Shipment *later;
} Shipment;

/* In place of a hash of the receiver's, all ones say that the block has landed, and is not sent. */
static inline bool has_landed(const Shipment *shipment, size_t block) {
    static const uint64_t ones[] = {~0ULL, ~0ULL};
    size_t at = block * HASH_BYTES;
    return at + HASH_BYTES <= (size_t)shipment->theirs.len && !memcmp((uint8_t *)shipment->theirs.buf + at, ones, HASH_BYTES);
}

typedef struct Outlet {
    End end;
    /* Shipments wait here, and not in any one stream, so that a slow stream holds up little and
       whatever is unsent can be taken back. All that is not atomic is under the threads' lock. */
    Shipment *shipments;         /* Remainders first, and then by step. */
    size_t queued;               /* Blocks. */
    atomic_int width;            /* How many streams are to send. */
    int active;                  /* How many do. */
    _Atomic double rate, free_at; /* A rate of 0 is no limit. */
    _Atomic double padded_until, slipped_at;
    _Atomic uint64_t sent_bytes;
    uint64_t window_bytes;               /* So many may be taken and not yet acknowledged. */
    uint64_t allowed_bytes, taken_bytes; /* In all. The first follows from the window. */
    _Atomic uint64_t flushed_bytes;      /* Of those taken: the sockets have them. */
    double renewed_at;                   /* When it last looked at what has been acknowledged. */
    bool precedes;                       /* It carries sums, which other blocks may have to wait for. */
    bool watched;                        /* A stream will look again. */
} Outlet;

/* tcp.c */
typedef struct { bool capped; char congestion[17]; double turn_s; int unsent_bytes; uint64_t sent_bytes; } Tuning; /* A stream's starts zeroed. */
struct tcp_info read_tcp(int fd);
Path read_path(int fd);
bool closes_when_idle(int fd);
void restart_bbr(int fd);
void revive_bbr(int fd, double *best_rate);
bool is_recovering(int fd); /* From a timeout, which has left it next to no window. */
void limit_unsent(int fd, int bytes);
double retune(int fd, Tuning *tuning); /* Returns the stream's rate. */
/* How long a stream lets others go first, by the round trips that it needs for one more block. */
double handicap_s(int fd);

/* pace.c */
double pace_rate(void); /* 0 while there is no limit. */
void keep_pace(Outlet *outlet, size_t bytes, double own_rate); /* Waits for their turn. */
void pace_reset(void);
void count_queued(Outlet *outlet, long long blocks); /* Needs the threads' lock. */
bool await_steps(Outlet *outlet); /* Waits while the steps have a backlog. True if one block may slip through. */

/* window.c */
uint64_t unacknowledged_bytes(ThreadSet *threads);
/* These three need the threads' lock. */
size_t sendable(const Outlet *outlet); /* The queued blocks that may go now. */
void renew_window(Outlet *outlet);
/* If blocks wait only for acknowledgements and no other stream watches for those, waits a moment and renews. */
bool watch_window(Outlet *outlet);

/* sender.c */
void outlet_serve(End *outlet, Stream *stream);
