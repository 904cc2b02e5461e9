/* What the parts of swarmfill._native share. No loop over bytes holds the GIL. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <openssl/ssl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/socket.h>

enum { BLOCK_BYTES = 64 << 10, HASH_BYTES = 16, KEY_BYTES = 32, IDENTITY_BYTES = 16 };

#define LESSER(a, b) ((a) < (b) ? (a) : (b))
#define GREATER(a, b) ((a) > (b) ? (a) : (b))
#define METHOD(type, name, flags) {#name, (PyCFunction)(void (*)(void))type##_##name, flags, NULL}
#define TYPE(name, type, ...)                                                                 \
    PyTypeObject name##Type = {PyVarObject_HEAD_INIT(NULL, 0).tp_name = "swarmfill._native." #name, \
                               .tp_basicsize = sizeof(name), .tp_new = type##_new,            \
                               .tp_dealloc = (destructor)type##_dealloc, __VA_ARGS__}

extern PyTypeObject MemoryType, ScanType, SinkType, StageType, InletType, OutletType, TrustType, SessionType;
extern PyObject *TlsError;

static inline size_t block_count(size_t bytes) { return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES; }
static inline size_t block_size(size_t bytes, size_t block) {
    return LESSER(bytes - block * BLOCK_BYTES, (size_t)BLOCK_BYTES);
}

/* libraries.c: code bound at run time. */
void hash_block(const void *data, size_t size, uint8_t *hash);
PyObject *bind_hash(PyObject *module, PyObject *path);

/* variants.c: the builds of vector code. A processor that runs one also runs those after it. */
typedef enum { AVX512, AVX2, PORTABLE, VARIANTS } Variant;
#ifdef __x86_64__
#define EACH_VARIANT(name) {[AVX512] = &name##_avx512, [AVX2] = &name##_avx2, [PORTABLE] = &name##_portable}
#else
#define EACH_VARIANT(name) {[PORTABLE] = &name##_portable}
#endif
Variant fastest_variant(void);
int variant_converter(PyObject *name, void *variant);
PyObject *list_variants(PyObject *module, PyObject *unused);

/* pack.c: lossless packing of floats. */
enum { PACKING_ROOM = BLOCK_BYTES + 4096 };
/* `packed` has that room. Returns the packed size, which is less than `size`, or else 0. */
size_t pack_block(const uint8_t *block, size_t size, uint8_t *packed);
typedef uint16_t PackedSize;
_Static_assert(BLOCK_BYTES - 1 <= UINT16_MAX, "It holds any size that pack_block returns.");
bool unpack_block(const uint8_t *packed, size_t packed_size, uint8_t *block, size_t size);
PyObject *pack_bytes(PyObject *module, PyObject *args);
PyObject *unpack_bytes(PyObject *module, PyObject *args);

/* memory.c: the tensors' buffers, seen as one byte stream. */
/* It follows the bytes from `start` to `stop`. If it is twice as long, it gets their bfloat16 values as float32. */
typedef struct { size_t start, stop; Py_buffer view; } Mirror;
typedef struct {
    PyObject_HEAD
    Py_buffer *views;
    size_t *starts; /* One more than there are views. */
    size_t count, bytes;
    int writable;
    unsigned serial;
    bool spanned;    /* Other threads may be using it. */
    struct Sum *sum; /* If set, blocks are added to it, and not written. */
    Mirror *mirrors; /* Second destinations for some of its bytes, in order. */
    size_t mirror_count;
    bool widens; /* Some mirror does. */
} Memory;

/* Some of a memory's bytes. Its blocks count from its start, and the last may be short. */
typedef struct { Memory *memory; size_t start, bytes; } Span;

/* From a tuple (memory, start, bytes). The span then holds a reference to the memory. */
bool span_parse(PyObject *tuple, Span *span);
/* A block's bytes: in place if one contiguous buffer holds them, otherwise gathered into scratch. */
const uint8_t *span_read(const Span *span, size_t block, uint8_t *scratch);
/* Without `data`, the block is there already, and only its mirrors are written. */
void span_write(const Span *span, size_t block, const uint8_t *data);
void copy_past_cache(uint8_t *to, const uint8_t *from, size_t size);
/* From `size` bytes of bfloat16 to twice as many of float32. */
void widen_past_cache(uint8_t *to, const uint8_t *from, size_t size);

/* strided.c: `start` and `size` count bytes in C order. It `gathers` them into `flat`, or else scatters that. */
void strided_copy(const Py_buffer *view, size_t start, size_t size, uint8_t *flat, bool gathers);
static inline bool is_strided(const Py_buffer *view) { return !PyBuffer_IsContiguous(view, 'C'); }

/* first_touch.c: maps each huge page once, however many threads write to it. */
enum { HUGE_PAGE_BYTES = 2 << 20 };
void measure_huge_pages(void); /* At the start. */
void prefer_huge_pages(const Py_buffer *view);
PyObject *advise_huge_pages(PyObject *module, PyObject *memory);
/* Before a write to these bytes. The `owner` tells the buffer from an earlier one at its address. */
void first_touch(const Py_buffer *view, size_t start, size_t size, unsigned owner);
void first_touch_reset(void); /* At the start, and in a forked child. */

/* forks.c: what a forked child must not get. */
typedef struct Socket {
    int fd;
    struct Socket *next;          /* In its thread set. */
    struct Socket *older, *newer; /* Among all of this process's. */
} Socket;

extern unsigned generation; /* One more in a forked child than in its parent. */
static inline bool is_own(unsigned its_generation) { return its_generation == generation; }
bool require_own(unsigned its_generation); /* Raises if not. */
bool watch_forks(void);
PyObject *let_parent_terminate(PyObject *module, PyObject *unused);
/* No fork happens while a thread is inside the gate, so it must not block there. */
void gate_enter(void);
void gate_leave(void);
#define GATED(call) ({ gate_enter(); bool succeeded = (call); gate_leave(); succeeded; })
/* These three need the gate. A forked child closes its copy of every adopted socket. */
void socket_adopt(Socket *sock);
void socket_disown(Socket *sock);
void socket_close(Socket *sock);

/* threads.c: threads that each own a socket, and are stopped together. */
typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t changed, work; /* Stopping wakes both. */
    Socket *sockets; /* Newest first. Changing it takes both locks, and reading it either. */
    pthread_mutex_t sockets_lock; /* A socket's counters can take long to read, which must hold up no stream. */
    atomic_int count; /* Changed under the lock, and read without it. */
    atomic_bool stopping;
    unsigned generation;
} ThreadSet;

double now_s(void);
void sleep_s(double seconds);
struct timespec deadline_in(double seconds); /* For pthread_cond_timedwait. */
/* After an allocation has failed: in a sidecar it sleeps, and returns true if another try is due. */
bool await_memory(size_t count, size_t size, int *tries);
void *zeroed(size_t count, size_t size); /* calloc, which in a sidecar waits for memory. */
void keep_arena_limit_open(void);
bool has_addresses(size_t bytes);
PyObject *require_addresses(PyObject *module, PyObject *args);
PyObject *wait_for_memory(PyObject *module, PyObject *args);

bool start_thread(void *(*run)(void *), void *argument, pthread_t *joinable);
/* Work that threads take a run at a time. The first run is shorter by `skew`. */
typedef struct {
    void (*each)(const void *context, size_t start, size_t stop);
    const void *context;
    size_t size, run_size, skew;
} Runs;
void share_out(Runs runs, int threads);
void become_bulk(void);
void threads_init(ThreadSet *threads);
/* These two need the lock. */
void threads_add(ThreadSet *threads, Socket *sock);
void threads_remove(ThreadSet *threads, Socket *sock);
/* After this call, the thread must not touch the set again. */
void threads_leave(ThreadSet *threads, Socket *sock);
/* These two do nothing to a set that was inherited across a fork. */
void threads_stop(ThreadSet *threads);
/* Stops the threads and waits for them, without the GIL. */
void threads_join(ThreadSet *threads);

/* transport.c: a stream's bytes on the wire. A sender buffers what it sends, and a receiver what it gets. */
enum { MAX_BATCH_BLOCKS = 8 }; /* So many can be written before a flush, without blocking. */
typedef struct { uint8_t *data; size_t start, stop; } Buffer;
typedef struct {
    Buffer in, out, plain; /* The last has what was decrypted, and is yet to be read. */
    uint64_t received_bytes;
    size_t due_bytes; /* At least so many more are needed by the read under way. */
    size_t waits, wake_bytes; /* How much is worth waking for, if more than is due comes that soon. */
    int wake_ms;              /* How soon that is. */
    bool long_run, backlog; /* The second says that the last `recv` filled the buffer. */
    bool muted;             /* OpenSSL may send nothing more. */
    _Atomic double behind_since; /* Its socket has had unread bytes from then on; or 0. */
} Transport;
struct Stream;

BIO_METHOD *transport_method(void); /* For a BIO whose data is its stream. */
bool transport_buffer(struct Stream *stream); /* Not for a stranger. */
void transport_free(Transport *transport);
void buffer_compact(Buffer *buffer); /* Moves what is unread to the front. */
/* These two need the gate, take up to a record's size, and return NULL if the stream has ended. */
uint8_t *transport_append(struct Stream *stream, size_t size);     /* Room for bytes that the next flush sends. */
const uint8_t *transport_take(struct Stream *stream, size_t size); /* The next bytes, valid until the next call. */
bool stream_flush(struct Stream *stream);

/* records.c: what a stream carries after its handshake. */
enum { RECORD_BYTES = 16 << 10, RECORD_HEADER_BYTES = 5, TAG_BYTES = 16, SECRET_BYTES = 32 };
typedef struct {
    EVP_CIPHER_CTX *context; /* NULL until it has a key. */
    uint8_t secret[SECRET_BYTES], iv[12];
    uint64_t records; /* Under the present key. */
} Cipher;

bool records_init(void);
bool cipher_start(Cipher *cipher, const uint8_t *secret, bool seals);
void cipher_free(Cipher *cipher);
/* A stream must end once either of these has failed. A read is of a block at most, and lasts until the next. */
const uint8_t *stream_read(struct Stream *stream, size_t size);
bool stream_write(struct Stream *stream, const void *data, size_t size);

/* tls.c: TLS 1.3's handshake, on an external pre-shared key. */
typedef struct { uint8_t identity[IDENTITY_BYTES], secret[KEY_BYTES]; } Key;
typedef struct { uint64_t delivered_bytes, acknowledged_bytes, resent_bytes; uint32_t rtt_us, least_rtt_us; bool flying, recent; } Path;
typedef struct Stream {
    Socket sock;
    SSL *ssl; /* Until the handshake has ended. */
    Cipher cipher;
    Transport transport;
    double deadline_s;                /* Of the handshake; 0 after it. */
    _Atomic uint64_t *read_bytes;     /* Counts what the socket delivers, if set. */
    bool sends;
    atomic_bool flushing;             /* Its socket is locked, and `path` is from just before. */
    Path path;
    double best_rate;                 /* As `revive_bbr` keeps it. */
    const Key *key;                   /* The client's, or the one that the server found. */
    const Key *(*find_key)(struct Stream *, const uint8_t *identity); /* Set on a server. */
} Stream;

int key_converter(PyObject *bytes, void *key);
/* After this a server may write, a round trip before the client's last flight confirms it. */
bool stream_begin(Stream *stream);
bool stream_confirm(Stream *stream);
/* The end of a stream's thread: frees it, leaves the set and closes its socket. */
void stream_end(Stream *stream, ThreadSet *threads);

/* end.c: one end of the streams between two workers. Either end may dial, and the other accepts. */
typedef struct End {
    PyObject_HEAD
    ThreadSet threads;
    Key key;
    bool sends;
    atomic_bool urgent; /* It carries steps, which have a digest of their own and keep to no limit. */
    void (*serve)(struct End *end, Stream *stream); /* On the stream's thread, until it ends. */
    _Atomic uint64_t read_bytes;
    struct sockaddr_storage address;
    atomic_int undialed; /* Changed under the threads' lock, as are the address and the next three. */
    Socket *ahead;       /* Connections that have no thread yet, and have sent nothing. */
    int unconnected;     /* How many more of those are wanted. */
    bool is_tentative;   /* The last `dial` asked for some, so they wait for the next. */
    int seats;        /* The most streams that it accepts. */
    struct End *next; /* In the lobby's list. */
} End;

End *end_new(PyTypeObject *type, PyObject *args, bool sends, void (*serve)(End *, Stream *));
void end_finish(End *end); /* Waits for its threads. */
PyObject *end_dial(End *end, PyObject *args);
PyObject *end_accept(End *end, PyObject *args);
PyObject *end_hasten(End *end, PyObject *unused);
PyObject *end_trim(End *end, PyObject *unused);
PyObject *end_stop(End *end, PyObject *unused);
#define END_METHODS METHOD(end, dial, METH_VARARGS), METHOD(end, accept, METH_VARARGS), \
    METHOD(end, hasten, METH_NOARGS), METHOD(end, trim, METH_NOARGS), METHOD(end, stop, METH_NOARGS)

/* lobby.c: where streams wait until they have proved a key. */
void lobby_register(End *end);
void lobby_unregister(End *end);
void lobby_reset(void); /* In a forked child. */

/* What precedes each block on a stream. Numbers are little-endian. */
typedef struct {
    uint64_t step;
    uint32_t sink, shard, version, block;
    uint32_t bytes, wire_bytes; /* Fewer on the wire if it is packed, and none if the receiver has it. */
    uint8_t hash[HASH_BYTES];
} BlockHeader;
enum { FILLER_SINK = 0 }; /* Its blocks only open TCP's windows, or keep them open. */

/* stage.c: where blocks wait that cannot be written to their place. */
typedef struct Stage Stage;
typedef struct Line Line;
/* Waits for room. NULL once the stage has ended. Otherwise `stage_write` must follow, if only with no data. */
Line *stage_reserve(Stage *stage, size_t shard, size_t shard_bytes, size_t block);
void stage_write(Stage *stage, Line *line, size_t block, const uint8_t *data);
void stage_end(Stage *stage);
PyObject *stage_flush(Stage *stage, PyObject *unused);

/* sink.c: where verified blocks land. */
typedef struct Sink Sink;
uint32_t sink_number(const Sink *sink);
/* False if the block is not wanted. Without `data`, the bytes that are there stay. */
bool sink_store(Sink *sink, const BlockHeader *header, const uint8_t *data, uint16_t source);

/* sums.c: weighted sums of gradients. */
PyObject *memory_add_to(Memory *memory, PyObject *args);
PyObject *memory_marks(Memory *memory, PyObject *unused);
void span_add(const Span *span, size_t block, const uint8_t *data, float weight);
void sum_free(struct Sum *sum);

/* sync.c: the passes of a sync under streaming DiLoCo. */
PyObject *sync_offer(PyObject *module, PyObject *args);
PyObject *sync_step(PyObject *module, PyObject *args);
PyObject *sync_add(PyObject *module, PyObject *args);

/* pages.c: mapping and filling large buffers. */
PyObject *copy_values(PyObject *module, PyObject *args);
PyObject *copy_strided(PyObject *module, PyObject *args);
PyObject *forms(PyObject *module, PyObject *args);
PyObject *are_same(PyObject *module, PyObject *args);
PyObject *oddities(PyObject *module, PyObject *args);
PyObject *walk_tree(PyObject *module, PyObject *args);
PyObject *map_pages(PyObject *module, PyObject *args);
PyObject *advise(PyObject *module, PyObject *args);
PyObject *delete_if_exit_succeeds(PyObject *module, PyObject *args);
PyObject *send_if_exit_succeeds(PyObject *module, PyObject *args);

PyObject *add_up(PyObject *module, PyObject *args);
PyObject *mark(PyObject *module, PyObject *args);
PyObject *copy_floats(PyObject *module, PyObject *args);
PyObject *accept_stream(PyObject *module, PyObject *fd);
PyObject *set_pace(PyObject *module, PyObject *rate);
PyObject *cede_pace(PyObject *module, PyObject *args);
PyObject *steps_backlog(PyObject *module, PyObject *unused);
PyObject *give_way(PyObject *module, PyObject *blocks);
PyObject *ceded_total(PyObject *module, PyObject *unused);
PyObject *memory_file(PyObject *module, PyObject *unused);
PyObject *remap(PyObject *module, PyObject *args);
PyObject *prefault(PyObject *module, PyObject *buffer);
