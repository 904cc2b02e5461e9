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

static SSL_CTX *context;
static BIO_METHOD *method;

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

/* A sender that dials adds a byte to the key's identity. An address may lead back to the end that
   dials it, which would otherwise accept itself, and take that for a stream to its peer. */
static int offer_key(SSL *ssl, const EVP_MD *digest, const unsigned char **identity, size_t *size,
                     SSL_SESSION **session) {
    Stream *stream = SSL_get_app_data(ssl);
    static _Thread_local uint8_t marked[IDENTITY_BYTES + 1];
    *identity = memcpy(marked, stream->key->identity, IDENTITY_BYTES);
    *size = IDENTITY_BYTES + stream->sends;
    return (*session = session_for(ssl, stream->key)) != NULL;
}

static int look_up_key(SSL *ssl, const unsigned char *identity, size_t size, SSL_SESSION **session) {
    Stream *stream = SSL_get_app_data(ssl);
    stream->sends = size == IDENTITY_BYTES;
    if (size != IDENTITY_BYTES + (size_t)!stream->sends || stream->key) return 0;
    gate_leave();
    stream->key = stream->find_key(stream, identity);
    gate_enter();
    return stream->key && (*session = session_for(ssl, stream->key)) != NULL;
}

/* The key log is OpenSSL's one way to hand over a secret. Each line is a label, the client's
   random and the secret, in hex. A stream needs only that of the end that sends. */
static void take_secret(const SSL *ssl, const char *line) {
    Stream *stream = SSL_get_app_data(ssl);
    const char *label = stream->sends == SSL_is_server(ssl) ? "SERVER_TRAFFIC_SECRET_0 " : "CLIENT_TRAFFIC_SECRET_0 ";
    uint8_t secret[SECRET_BYTES];
    size_t size;
    if (strncmp(line, label, strlen(label)) || stream->cipher.context) return;
    if (OPENSSL_hexstr2buf_ex(secret, sizeof secret, &size, strrchr(line, ' ') + 1, 0) && size == sizeof secret)
        cipher_start(&stream->cipher, secret, stream->sends);
    OPENSSL_cleanse(secret, sizeof secret);
}

static void make_context(void) {
    SSL_CTX *made = SSL_CTX_new(TLS_method());
    if (!made || !records_init() || !(method = transport_method()) || !SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) ||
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
    SSL_CTX_set_keylog_callback(made, take_secret);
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
        /* An alert of OpenSSL's would now use the key and the nonce of our first record. */
        stream->transport.muted = true;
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

static bool finish(Stream *stream) {
    bool proven = SSL_do_handshake(stream->ssl) == 1 && SSL_session_reused(stream->ssl);
    SSL_free(stream->ssl);
    stream->ssl = NULL;
    return proven;
}

bool stream_confirm(Stream *stream) {
    if (!stream->deadline_s) return true;
    if (!GATED(finish(stream))) return false;
    stream->deadline_s = 0;
    set_timeout(stream->sock.fd, 0);
    return true;
}

void stream_end(Stream *stream, ThreadSet *threads) {
    gate_enter();
    SSL_free(stream->ssl);
    cipher_free(&stream->cipher);
    transport_free(&stream->transport);
    OPENSSL_thread_stop(); /* Or it would take its locks as the thread exits. */
    threads_leave(threads, &stream->sock);
    socket_close(&stream->sock);
    gate_leave();
}
