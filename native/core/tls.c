/* TLS 1.3 with an external pre-shared key and an X25519 exchange (RFC 8446, psk_dhe_ke).
   The key has crossed a link on which both ends showed certificates, so none is needed here.
   A thread is inside the fork gate whenever it is in OpenSSL, except while it waits. */
#include "core.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#ifndef TCP_DELACK_MAX_US
#define TCP_DELACK_MAX_US 46 /* Since Linux 6.15. */
#endif

enum { HANDSHAKE_S = 10 };
/* AES-GCM allows one key 389 GB (RFC 8446, 5.5). An update costs so little that it comes far sooner. */
enum { KEY_LIFE_BYTES = 64 << 20 };

static SSL_CTX *context;
static BIO_METHOD *method;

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
    if (!made || !(method = transport_method()) || !SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) ||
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

static void set_timeout(int fd, int seconds) {
    struct timeval timeout = {seconds, 0};
    setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

static bool begin(Stream *stream) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, make_context);
    int fd = stream->sock.fd;
    bool server = stream->find_key;
    stream->deadline_s = now_s() + HANDSHAKE_S;
    fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) & ~O_NONBLOCK);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    /* As in net/tcp.py, or the donor would take a late acknowledgement for a loss. */
    setsockopt(fd, IPPROTO_TCP, TCP_DELACK_MAX_US, &(int){20000}, sizeof(int));
    set_timeout(fd, HANDSHAKE_S);
    BIO *socket;
    if (!context || !(stream->ssl = SSL_new(context)) || !(socket = BIO_new(method))) return false;
    BIO_set_data(socket, stream);
    SSL_set_bio(stream->ssl, socket, socket);
    SSL_set_app_data(stream->ssl, stream);
    if (server) { /* This checks the client's proof of the key. It takes no early data itself. */
        int outcome = SSL_read_early_data(stream->ssl, &(char){0}, 1, &(size_t){0});
        return outcome == SSL_READ_EARLY_DATA_FINISH && SSL_session_reused(stream->ssl);
    }
    SSL_set_verify(stream->ssl, SSL_VERIFY_PEER, NULL); /* No roots: no certificate will do. */
    SSL_set_connect_state(stream->ssl);
    return true;
}

bool stream_begin(Stream *stream) {
    static const char preamble[] = "SF\003B"; /* Service.BULK. Sending it waits for TCP. */
    return GATED(begin(stream)) && transport_buffer(stream) &&
           (stream->find_key || TEMP_FAILURE_RETRY(send(stream->sock.fd, preamble, 4, MSG_MORE | MSG_NOSIGNAL)) == 4);
}

bool stream_confirm(Stream *stream) {
    if (!GATED(SSL_do_handshake(stream->ssl) == 1)) return false;
    stream->deadline_s = 0;
    set_timeout(stream->sock.fd, 0);
    return SSL_session_reused(stream->ssl);
}

void stream_end(Stream *stream, ThreadSet *threads) {
    gate_enter();
    SSL_free(stream->ssl);
    transport_free(&stream->transport);
    OPENSSL_thread_stop(); /* Or it would take its locks as the thread exits. */
    threads_leave(threads, &stream->sock);
    socket_close(&stream->sock);
    gate_leave();
}

static bool read_all(Stream *stream, uint8_t *data, size_t size) {
    for (size_t part; (stream->transport.due_bytes = size); data += part, size -= part)
        if (!SSL_read_ex(stream->ssl, data, size, &part)) return false;
    return true;
}

bool stream_read(Stream *stream, void *data, size_t size) { return GATED(read_all(stream, data, size)); }

static bool write_all(Stream *stream, const void *data, size_t size) {
    if (stream->deadline_s) return SSL_write_early_data(stream->ssl, data, size, &(size_t){0});
    if ((stream->keyed_bytes += size) > KEY_LIFE_BYTES) {
        stream->keyed_bytes = size;
        if (!SSL_key_update(stream->ssl, SSL_KEY_UPDATE_NOT_REQUESTED)) return false;
    }
    return SSL_write_ex(stream->ssl, data, size, &(size_t){0});
}

bool stream_write(Stream *stream, const void *data, size_t size) { return GATED(write_all(stream, data, size)); }

bool stream_flush(Stream *stream) { return GATED(BIO_flush(SSL_get_wbio(stream->ssl)) > 0); }
