/* A stream's bytes on the wire. It makes one system call for many records. */
#include "outlet.h"

#include <poll.h>
#include <sys/socket.h>

enum { MAX_HANDSHAKE_BYTES = 16 << 10 };
enum { FLIGHT_BYTES = 256 }; /* What a server sends in the handshake, or just over. */
enum { FRAME_BYTES = BLOCK_BYTES + 256 }; /* With its header, and those of its records. */
/* For more than the most, the kernel would resize the receive window. */
enum { LEAST_AWAITED_BYTES = 4 << 10, MOST_AWAITED_BYTES = 60 << 10, AWAIT_MS = 25 };
enum { WAKE_MS = 8, LEAST_WAKE_MS = 5, MOST_WAKE_BYTES = 4 * FRAME_BYTES, RESIZE_WAITS = 8 };
enum { RECEIVE_BYTES = 2 * FRAME_BYTES, SEND_BYTES = MAX_BATCH_BLOCKS * FRAME_BYTES };
enum { PLAIN_BYTES = BLOCK_BYTES + RECORD_BYTES }; /* All of a read but one byte, and then a record with its type. */

/* A thread waits outside the fork gate. Stopping and continuing a process can interrupt a call,
   though its signals are blocked. */
#define BLOCKING(call) ({ gate_leave(); ssize_t done = TEMP_FAILURE_RETRY(call); gate_enter(); done; })

/* Counts bytes as they arrive, so that a slow link shows progress inside a block. It also ends
   a handshake that drips or goes on and on. */
static size_t receive(Stream *stream, void *data, size_t room) {
    Transport *transport = &stream->transport;
    if (stream->deadline_s &&
        (now_s() > stream->deadline_s || (stream->find_key && transport->received_bytes > MAX_HANDSHAKE_BYTES)))
        return 0;
    ssize_t size = BLOCKING(recv(stream->sock.fd, data, room, 0));
    if (size <= 0) return 0;
    transport->received_bytes += size;
    if (stream->read_bytes && transport->received_bytes > FLIGHT_BYTES) /* A block may come with the flight. */
        *stream->read_bytes += LESSER((uint64_t)size, transport->received_bytes - FLIGHT_BYTES);
    return size;
}

static bool send_all(Stream *stream, const uint8_t *data, size_t size) {
    for (ssize_t sent; size; data += sent, size -= sent)
        if ((sent = BLOCKING(send(stream->sock.fd, data, size, MSG_NOSIGNAL))) <= 0) return false;
    return true;
}

static bool flush(Stream *stream) {
    Buffer *out = &stream->transport.out;
    size_t size = out->stop;
    out->stop = 0;
    return send_all(stream, out->data, size);
}

/* A paced stream delivers a few KB at a time, and waking for each costs more than the cipher.
   The wait is short, so that a slow link still shows progress. */
static void await_bytes(int fd, Transport *transport, size_t due_bytes) {
    if (transport->waits++ % RESIZE_WAITS == 0) {
        struct tcp_info info = read_tcp(fd); /* Its space is what comes in a round trip. */
        double trip_ms = GREATER(info.tcpi_rcv_rtt, 1) * 1e-3, bytes_per_ms = GREATER(info.tcpi_rcv_space, 1) / trip_ms;
        double wake_ms = transport->long_run ? LESSER(LONG_RUN_MS, trip_ms / 3) : LESSER(WAKE_MS, trip_ms / 8);
        transport->wake_bytes = LESSER(bytes_per_ms * wake_ms, MOST_WAKE_BYTES << transport->long_run);
        transport->wake_ms = GREATER(1.5 * transport->wake_bytes / bytes_per_ms, LEAST_WAKE_MS);
    }
    bool batches = transport->wake_bytes > FRAME_BYTES;
    if (due_bytes <= LEAST_AWAITED_BYTES && !(batches && transport->long_run)) return;
    int size = batches ? transport->wake_bytes : LESSER(due_bytes, MOST_AWAITED_BYTES);
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &size, sizeof size);
    (void)BLOCKING(poll(&(struct pollfd){fd, POLLIN}, 1, batches ? transport->wake_ms : AWAIT_MS));
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &(int){1}, sizeof(int));
}

void buffer_compact(Buffer *buffer) {
    memmove(buffer->data, buffer->data + buffer->start, buffer->stop - buffer->start);
    buffer->stop -= buffer->start;
    buffer->start = 0;
}

const uint8_t *transport_take(Stream *stream, size_t size) {
    Transport *transport = &stream->transport;
    Buffer *in = &transport->in;
    while (in->stop - in->start < size) {
        buffer_compact(in);
        if (!transport->backlog) await_bytes(stream->sock.fd, transport, GREATER(size, transport->due_bytes) - in->stop);
        size_t come = receive(stream, in->data + in->stop, RECEIVE_BYTES - in->stop);
        bool full = (in->stop += come) == RECEIVE_BYTES;
        if (full != transport->backlog) transport->behind_since = full ? now_s() : 0;
        transport->backlog = full;
        if (!come) return NULL;
    }
    in->start += size;
    return in->data + in->start - size;
}

uint8_t *transport_append(Stream *stream, size_t size) {
    Buffer *out = &stream->transport.out;
    if (size > SEND_BYTES - out->stop && !flush(stream)) return NULL;
    out->stop += size;
    return out->data + out->stop - size;
}

bool stream_flush(Stream *stream) { return GATED(flush(stream)); }

/* OpenSSL asks for exactly the bytes of the handshake's records, and so leaves those that follow. */
static int on_read(BIO *bio, char *data, size_t room, size_t *size) { return (*size = receive(BIO_get_data(bio), data, room)) > 0; }

static int on_write(BIO *bio, const char *data, size_t size, size_t *written) {
    Stream *stream = BIO_get_data(bio);
    return !stream->transport.muted && send_all(stream, (const uint8_t *)data, *written = size);
}

static long on_control(BIO *bio, int command, long number, void *pointer) { return command == BIO_CTRL_FLUSH; }

BIO_METHOD *transport_method(void) {
    BIO_METHOD *method = BIO_meth_new(BIO_TYPE_SOURCE_SINK | BIO_get_new_index(), "swarmfill");
    if (method) {
        BIO_meth_set_read_ex(method, on_read);
        BIO_meth_set_write_ex(method, on_write);
        BIO_meth_set_ctrl(method, on_control);
    }
    return method;
}

bool transport_buffer(Stream *stream) {
    Transport *transport = &stream->transport;
    if (stream->sends) return (transport->out.data = malloc(SEND_BYTES));
    return (transport->in.data = malloc(RECEIVE_BYTES)) && (transport->plain.data = malloc(PLAIN_BYTES));
}

void transport_free(Transport *transport) {
    free(transport->in.data);
    free(transport->out.data);
    free(transport->plain.data);
}
