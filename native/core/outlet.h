/* The donor's end of the streams to one joiner. */
#pragma once
#include "core.h"

#include <linux/tcp.h>

enum { MAX_RUNS = 4096 };
#define UNSENT_S 0.002 /* A sender wakes within this time. */

/* Frozen blocks, under the step or ticket that their headers carry. */
typedef struct {
    uint64_t step;
    size_t bytes, blocks;
    Py_buffer index, slot;
} Source;

/* A source that is sent whole and in order. */
typedef struct Shipment {
    Source source;
    size_t next;        /* The first block that no stream has taken. Under the crew's lock. */
    atomic_int senders; /* The streams that are reading it. */
    atomic_bool recalled;
    atomic_uchar *read; /* For each block, whether its stream has done with it. */
    size_t sent;        /* So many of the first are known to be. */
    struct Shipment *later;
} Shipment;

typedef struct Outlet {
    PyObject_HEAD
    Crew crew;
    Key key;
    struct Outlet *next; /* In the lobby's list. */
    int seats;           /* The most streams that it may have. */
    Source snapshot;
    /* The rest is under the crew's lock. Wanted blocks wait here, and not in any one stream, so
       that a slow stream holds up little and the joiner can take back whatever is unsent. */
    Run queue[MAX_RUNS];
    Shipment *shipments; /* Oldest first. */
    size_t head, tail, queued;
    uint8_t *wanted;   /* Cleared for a block that was sent or taken back. */
    atomic_int width;  /* How many streams are to send. */
    int active;        /* How many do. */
    atomic_bool packing;
    _Atomic double deferral_s;
    _Atomic uint64_t sent_bytes;
    _Atomic uint64_t allowed_bytes, taken_bytes; /* Of shipments, in all. The joiner sets the first. */
} Outlet;

/* lobby.c: where streams wait until they have proved a key. */
void lobby_register(Outlet *outlet);
void lobby_unregister(Outlet *outlet);
void lobby_reset(void); /* In a forked child. */

/* tcp.c */
typedef struct { bool capped; char congestion[17]; double turn_s; } Tuning; /* A stream's starts zeroed. */
struct tcp_info read_tcp(int fd);
double retune(int fd, Tuning *tuning); /* Returns the stream's rate. */
/* How long a stream lets others go first, by the round trips that it needs for one more block. */
double handicap_s(int fd);

/* pace.c */
double pace_rate(void); /* 0 while there is no limit. */
/* Waits for their turn. For up to `deferral_s` it first lets others go, while there are any. */
void keep_pace(const Crew *crew, size_t bytes, double deferral_s);
void pace_reset(void);

/* sender.c */
void outlet_mark(Outlet *outlet, Run run, bool wanted); /* Needs the crew's lock. */
void outlet_serve(Outlet *outlet, Stream *stream);
