/* TLS 1.3 with an external pre-shared key and an X25519 exchange (RFC 8446, psk_dhe_ke).
   The key has crossed a link on which both ends showed certificates, so none is needed here.
   A thread is inside the fork gate whenever it is in OpenSSL, except while it waits. */
#include "core.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

enum { HANDSHAKE_S = 10, MAX_HANDSHAKE_BYTES = 16 << 10, BUFFER_BYTES = BLOCK_BYTES + 1024 };

enum { FLIGHT_BYTES = 256 }; /* What a server sends in the handshake, or just over. */

static SSL_CTX *context;

#define GATED(call) ({ gate_enter(); bool succeeded = (call); gate_leave(); succeeded; })

int key_converter(PyObject *bytes, void *key) {
    if (!PyBytes_Check(bytes) || PyBytes_GET_SIZE(bytes) != sizeof(Key)) {
        PyErr_Format(PyExc_ValueError, "a key is %zu bytes", sizeof(Key));
        return 0;
    }
    memcpy(key, PyBytes_AS_STRING(bytes), sizeof(Key));
    return 1;
}

static SSL_SESSION *session_for(SSL *ssl, const Key *key) {
    static const unsigned char aes_128_gcm_sha256[] = {0x13, 0x01};
    SSL_SESSION *session = SSL_SESSION_new();
    if (session && SSL_SESSION_set1_master_key(session, key->secret, KEY_BYTES) &&
        SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256)) &&
        SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION))
        return session;
    SSL_SESSION_free(session);
    return NULL;
}

static int offer_key(SSL *ssl, const EVP_MD *digest, const unsigned char **identity, size_t *size,
                     SSL_SESSION **session) {
    Stream *stream = SSL_get_app_data(ssl);
    *identity = stream->key->identity;
    *size = IDENTITY_BYTES;
    return (*session = session_for(ssl, stream->key)) != NULL;
}

static int look_up_key(SSL *ssl, const unsigned char *identity, size_t size, SSL_SESSION **session) {
    Stream *stream = SSL_get_app_data(ssl);
    if (size != IDENTITY_BYTES || stream->key) return 0;
    gate_leave();
    stream->key = stream->find_key(stream, identity);
    gate_enter();
    return stream->key && (*session = session_for(ssl, stream->key)) != NULL;
}

static void make_context(void) {
    SSL_CTX *made = SSL_CTX_new(TLS_method());
    if (!made || !SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) ||
        !SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256") ||
        !SSL_CTX_set1_groups_list(made, "X25519")) {
        SSL_CTX_free(made);
        return;
    }
    SSL_CTX_set_num_tickets(made, 0);
    SSL_CTX_set_session_cache_mode(made, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(made, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_psk_use_session_callback(made, offer_key);
    SSL_CTX_set_psk_find_session_callback(made, look_up_key);
    context = made;
}

/* Counts bytes as they arrive, so that a slow link shows progress inside a block. It also ends
   a handshake that drips or goes on and on. */
static long watch_socket(BIO *bio, int operation, const char *data, size_t size, int flags,
                         long argument, int result, size_t *done) {
    Stream *stream = (Stream *)BIO_get_callback_arg(bio);
    if (operation == BIO_CB_READ && stream->deadline_s &&
        (now_s() > stream->deadline_s || (stream->find_key && BIO_number_read(bio) > MAX_HANDSHAKE_BYTES)))
        return 0;
    if (operation == BIO_CB_READ || operation == BIO_CB_WRITE) gate_leave();
    if (operation == (BIO_CB_READ | BIO_CB_RETURN) || operation == (BIO_CB_WRITE | BIO_CB_RETURN)) gate_enter();
    if (operation == (BIO_CB_READ | BIO_CB_RETURN) && result > 0 && stream->read_bytes) {
        uint64_t total = BIO_number_read(bio); /* The first block may come with the handshake. */
        *stream->read_bytes += LESSER(*done, GREATER(total, (uint64_t)FLIGHT_BYTES) - FLIGHT_BYTES);
    }
    return result;
}

static void watch(BIO *socket, Stream *stream) {
    BIO_set_callback_arg(socket, (char *)stream);
    BIO_set_callback_ex(socket, watch_socket);
}

static void set_timeout(int fd, int seconds) {
    struct timeval timeout = {seconds, 0};
    setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

/* One system call for each block, not one for each 16 KB record. */
static bool buffer_writes(Stream *stream) {
    BIO *buffer = BIO_new(BIO_f_buffer()), *socket = BIO_new_socket(stream->hand.fd, BIO_NOCLOSE);
    if (!buffer || !socket || !BIO_set_write_buffer_size(buffer, BUFFER_BYTES)) {
        BIO_free(buffer);
        BIO_free(socket);
        return false;
    }
    watch(socket, stream);
    SSL_set0_wbio(stream->ssl, BIO_push(buffer, socket));
    return true;
}

static bool begin(Stream *stream) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, make_context);
    int fd = stream->hand.fd;
    bool server = stream->find_key;
    stream->deadline_s = now_s() + HANDSHAKE_S;
    fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) & ~O_NONBLOCK);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    set_timeout(fd, HANDSHAKE_S);
    if (!context || !(stream->ssl = SSL_new(context)) || !SSL_set_fd(stream->ssl, fd)) return false;
    SSL_set_app_data(stream->ssl, stream);
    watch(SSL_get_rbio(stream->ssl), stream);
    if (server) { /* This checks the client's proof of the key. It takes no early data itself. */
        int outcome = SSL_read_early_data(stream->ssl, &(char){0}, 1, &(size_t){0});
        return outcome == SSL_READ_EARLY_DATA_FINISH && SSL_session_reused(stream->ssl);
    }
    SSL_set_verify(stream->ssl, SSL_VERIFY_PEER, NULL); /* No roots: no certificate will do. */
    SSL_set_read_ahead(stream->ssl, 1);
    SSL_set_default_read_buffer_len(stream->ssl, 2 * BUFFER_BYTES);
    SSL_set_connect_state(stream->ssl);
    return true;
}

bool stream_begin(Stream *stream) {
    static const char preamble[] = "SF\001B"; /* Service.BULK. Sending it waits for TCP. */
    return GATED(begin(stream)) && (stream->find_key || send(stream->hand.fd, preamble, 4, MSG_MORE) == 4);
}

bool stream_confirm(Stream *stream) {
    if (!GATED(SSL_do_handshake(stream->ssl) == 1)) return false;
    stream->deadline_s = 0;
    set_timeout(stream->hand.fd, 0);
    return SSL_session_reused(stream->ssl) && (!stream->find_key || GATED(buffer_writes(stream)));
}

void stream_end(Stream *stream, Crew *crew) {
    codec_free(&stream->codec);
    gate_enter();
    SSL_free(stream->ssl);
    OPENSSL_thread_stop(); /* Or it would take its locks as the thread exits. */
    crew_leave(crew, &stream->hand);
    socket_close(&stream->hand);
    gate_leave();
}

/* Stopping and continuing a process can interrupt a call, though its signals are blocked. */
static bool interrupted(Stream *stream) {
    return errno == EINTR && (SSL_want_read(stream->ssl) || SSL_want_write(stream->ssl));
}

bool stream_read(Stream *stream, void *data, size_t size) {
    for (size_t done = 0, part; done < size; done += part)
        while (!GATED(SSL_read_ex(stream->ssl, (uint8_t *)data + done, size - done, &part)))
            if (!interrupted(stream)) return false;
    return true;
}

bool stream_write(Stream *stream, const void *data, size_t size) {
    if (stream->deadline_s) return GATED(SSL_write_early_data(stream->ssl, data, size, &(size_t){0}));
    for (size_t done; !GATED(SSL_write_ex(stream->ssl, data, size, &done));)
        if (!interrupted(stream)) return false;
    return true;
}

bool stream_flush(Stream *stream) { return GATED(BIO_flush(SSL_get_wbio(stream->ssl)) > 0); }
