/* TLS 1.3 between two ends that both show certificates. It owns no socket: bytes go in and come out.
   Python's `ssl` would do, but its OpenSSL may be one whose handshake costs six times as much. */
#include "core.h"

#include <errno.h>
#include <openssl/err.h>

enum { SHORT_BYTES = 64 << 10 };
enum { GRANT_EXTENSION = 0xff53 }; /* Of the range for private use. */

PyObject *TlsError;

typedef struct {
    PyObject_HEAD
    SSL_CTX *context;
} Trust;

typedef struct {
    PyObject_HEAD
    SSL *ssl;
    const char *input; /* The caller's, during `open`. */
    char *output;
    size_t input_bytes, output_bytes, output_room;
    bool busy, ended, failed;
    uint8_t grant; /* 0 for none. */
} Session;

static BIO_METHOD *method;

static int read_input(BIO *bio, char *to, size_t most, size_t *size) {
    Session *self = BIO_get_data(bio);
    BIO_clear_retry_flags(bio);
    if (!(*size = LESSER(most, self->input_bytes))) return BIO_set_retry_read(bio), 0;
    memcpy(to, self->input, *size);
    self->input += *size, self->input_bytes -= *size;
    return 1;
}

static bool reserve(Session *self, size_t more) {
    if (self->output_bytes + more <= self->output_room) return true;
    char *larger;
    for (int tries = 0; !(larger = realloc(self->output, self->output_bytes + more)) && await_memory(1, more, &tries);) {}
    if (larger) self->output = larger, self->output_room = self->output_bytes + more;
    return larger;
}

static int write_output(BIO *bio, const char *from, size_t size, size_t *written) {
    Session *self = BIO_get_data(bio);
    if (!reserve(self, size)) return 0;
    memcpy(self->output + self->output_bytes, from, size);
    self->output_bytes += *written = size;
    return 1;
}

static long control(BIO *bio, int command, long number, void *pointer) { return command == BIO_CTRL_FLUSH; }

static bool make_method(void) {
    if (method) return true;
    if (!(method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "session"))) return false;
    return BIO_meth_set_read_ex(method, read_input) && BIO_meth_set_write_ex(method, write_output) &&
           BIO_meth_set_ctrl(method, control);
}

/* Inside the gate. It leaves this thread's queue empty, which Python's `ssl` may share. */
static const char *take_reason(void) {
    const char *reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    return reason ?: "failed";
}

static PyObject *fail(const char *reason, long verdict) {
    PyObject *arguments = Py_BuildValue("ls", verdict, verdict ? X509_verify_cert_error_string(verdict) : reason);
    if (arguments) PyErr_SetObject(TlsError, arguments);
    Py_XDECREF(arguments);
    return NULL;
}

/* The dialling end asks with an empty extension, and the answer is encrypted, in the first flight back. */
static int add_grant(SSL *ssl, unsigned type, unsigned where, const unsigned char **data, size_t *size, X509 *certificate,
                     size_t place, int *alert, void *unused) {
    Session *self = SSL_get_app_data(ssl);
    *data = &self->grant, *size = SSL_is_server(ssl);
    return !*size || self->grant;
}

static int read_grant(SSL *ssl, unsigned type, unsigned where, const unsigned char *data, size_t size, X509 *certificate,
                      size_t place, int *alert, void *unused) {
    if (size == 1 && !SSL_is_server(ssl)) ((Session *)SSL_get_app_data(ssl))->grant = *data;
    return 1;
}

static int no_password(char *to, int most, int writing, void *unused) { return -1; }

static int add_authority(SSL_CTX *context, X509 *certificate, int place) {
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate);
}

static int add_own(SSL_CTX *context, X509 *certificate, int place) {
    return place ? SSL_CTX_add1_chain_cert(context, certificate) : SSL_CTX_use_certificate(context, certificate);
}

/* There must be one at least, and none may be damaged. */
static bool add_each(SSL_CTX *context, PyObject *pem, int (*add)(SSL_CTX *, X509 *, int)) {
    BIO *text = BIO_new_mem_buf(PyBytes_AS_STRING(pem), LESSER(PyBytes_GET_SIZE(pem), INT_MAX));
    int count = 0;
    bool added = text;
    for (X509 *each; added && (each = PEM_read_bio_X509_AUX(text, NULL, no_password, NULL)); X509_free(each))
        added = add(context, each, count++);
    BIO_free(text);
    bool is_whole = added && count && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
    ERR_clear_error();
    return is_whole;
}

static const char *add_key(SSL_CTX *context, PyObject *pem) {
    BIO *text = BIO_new_mem_buf(PyBytes_AS_STRING(pem), LESSER(PyBytes_GET_SIZE(pem), INT_MAX));
    EVP_PKEY *key = text ? PEM_read_bio_PrivateKey(text, NULL, no_password, NULL) : NULL;
    bool fits = key && X509_check_private_key(SSL_CTX_get0_certificate(context), key);
    const char *fault = !key ? "damaged" : fits && SSL_CTX_use_PrivateKey(context, key) ? NULL : "mismatch";
    EVP_PKEY_free(key);
    BIO_free(text);
    return fault;
}

static const char *configure(SSL_CTX *context, PyObject *authorities, PyObject *chain, PyObject *key) {
    if (!context || !make_method() || !SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) ||
        !SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") || !SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384"))
        return "failed";
    unsigned flights = SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS;
    if (!SSL_CTX_add_custom_ext(context, GRANT_EXTENSION, flights, add_grant, NULL, NULL, read_grant, NULL)) return "failed";
    SSL_CTX_set_security_level(context, 2);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, NULL);
    /* An instance of a pool has a proxy certificate. Python refuses any other proxy by its subject. */
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_ALLOW_PROXY_CERTS);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    /* Or it would send the run's certificate along, for the peer to parse. */
    SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
    if (!add_each(context, authorities, add_authority)) return "authority";
    return add_each(context, chain, add_own) ? add_key(context, key) : "damaged";
}

static PyObject *trust_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *authorities, *chain, *key;
    if (!PyArg_ParseTuple(args, "SSS", &authorities, &chain, &key)) return NULL;
    Trust *self = (Trust *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    gate_enter();
    ERR_clear_error();
    const char *fault = configure(self->context = SSL_CTX_new(TLS_method()), authorities, chain, key);
    ERR_clear_error();
    gate_leave();
    if (!fault) return (PyObject *)self;
    Py_DECREF(self);
    return strcmp(fault, "failed") ? fail(fault, 0) : PyErr_NoMemory();
}

static void trust_dealloc(Trust *self) {
    gate_enter();
    SSL_CTX_free(self->context);
    gate_leave();
    Py_TYPE(self)->tp_free(self);
}

TYPE(Trust, trust);

static bool open_ssl(Session *self, Trust *trust, bool accepts) {
    gate_enter();
    BIO *bio = (self->ssl = self->ssl ?: SSL_new(trust->context)) ? BIO_new(method) : NULL;
    if (bio) {
        BIO_set_data(bio, self);
        SSL_set_app_data(self->ssl, self);
        SSL_set_bio(self->ssl, bio, bio);
        (accepts ? SSL_set_accept_state : SSL_set_connect_state)(self->ssl);
    }
    ERR_clear_error();
    gate_leave();
    return bio;
}

static PyObject *session_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Trust *trust;
    int accepts;
    unsigned char grant = 0;
    if (!PyArg_ParseTuple(args, "O!p|b", &TrustType, &trust, &accepts, &grant)) return NULL;
    Session *self = (Session *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->grant = grant;
    for (int tries = 0; !open_ssl(self, trust, accepts);)
        if (!await_memory(0, 0, &tries)) return Py_DECREF(self), PyErr_NoMemory();
    return (PyObject *)self;
}

static void session_dealloc(Session *self) {
    gate_enter();
    SSL_free(self->ssl);
    gate_leave();
    free(self->output);
    Py_TYPE(self)->tp_free(self);
}

static bool require_idle(Session *self) {
    if (self->busy) PyErr_SetString(PyExc_RuntimeError, "another thread is using this session");
    return !self->busy;
}

/* Short work keeps the GIL, since getting it back from a busy trainer takes milliseconds. */
static PyThreadState *begin_work(Session *self, bool is_long) {
    self->busy = true;
    PyThreadState *thread = is_long ? PyEval_SaveThread() : NULL;
    gate_enter();
    ERR_clear_error();
    return thread;
}

static void end_work(Session *self, PyThreadState *thread) {
    gate_leave(); /* First, since a thread that forks waits for the gate with the GIL in hand. */
    if (thread) PyEval_RestoreThread(thread);
    self->busy = false;
}

static PyObject *session_open(Session *self, PyObject *data) {
    Py_buffer view;
    if (!require_idle(self) || PyObject_GetBuffer(data, &view, PyBUF_SIMPLE)) return NULL;
    size_t room = view.len + RECORD_BYTES + 256, size = 0; /* A record may have begun in earlier calls. */
    PyObject *plain = self->failed ? fail("failed earlier", 0) : PyBytes_FromStringAndSize(NULL, room);
    if (!plain) return PyBuffer_Release(&view), NULL;
    self->input = view.buf, self->input_bytes = view.len;
    PyThreadState *thread = begin_work(self, view.len > (SSL_is_init_finished(self->ssl) ? SHORT_BYTES : 0));
    for (size_t more; SSL_read_ex(self->ssl, PyBytes_AS_STRING(plain) + size, room - size, &more);) size += more;
    int outcome = SSL_get_error(self->ssl, 0);
    self->ended = outcome == SSL_ERROR_ZERO_RETURN;
    self->failed = !self->ended && outcome != SSL_ERROR_WANT_READ;
    const char *reason = self->failed ? take_reason() : NULL;
    self->input_bytes = 0;
    end_work(self, thread);
    PyBuffer_Release(&view);
    if (reason) return Py_DECREF(plain), fail(reason, SSL_get_verify_result(self->ssl));
    return _PyBytes_Resize(&plain, size) ? NULL : plain;
}

static PyObject *session_output(Session *self, PyObject *unused) {
    PyObject *bytes = require_idle(self) ? PyBytes_FromStringAndSize(self->output, self->output_bytes) : NULL;
    if (!bytes) return NULL;
    free(self->output); /* Most of a worker's links are idle. */
    self->output = NULL, self->output_bytes = self->output_room = 0;
    return bytes;
}

static PyObject *session_seal(Session *self, PyObject *data) {
    Py_buffer view;
    if (!require_idle(self) || PyObject_GetBuffer(data, &view, PyBUF_SIMPLE)) return NULL;
    if (!reserve(self, view.len + view.len / 512 + 64)) return PyBuffer_Release(&view), PyErr_NoMemory();
    PyThreadState *thread = begin_work(self, view.len > SHORT_BYTES);
    self->failed = self->failed || (view.len && !SSL_write_ex(self->ssl, view.buf, view.len, &(size_t){0}));
    const char *reason = self->failed ? take_reason() : NULL;
    end_work(self, thread);
    PyBuffer_Release(&view);
    return reason ? fail(reason, 0) : session_output(self, NULL);
}

static PyObject *session_goodbye(Session *self, PyObject *unused) {
    if (!require_idle(self)) return NULL;
    begin_work(self, false);
    if (!self->failed && !(SSL_get_shutdown(self->ssl) & SSL_SENT_SHUTDOWN)) SSL_shutdown(self->ssl);
    ERR_clear_error();
    end_work(self, NULL);
    return session_output(self, NULL);
}

static bool earliest_end(STACK_OF(X509) *chain, time_t *end_s) {
    for (int at = 0; at < sk_X509_num(chain); at++) {
        struct tm end;
        if (!ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, at)), &end)) return false;
        *end_s = at ? LESSER(*end_s, timegm(&end)) : timegm(&end);
    }
    return true;
}

static PyObject *session_peer(Session *self, PyObject *unused) {
    if (!require_idle(self)) return NULL;
    STACK_OF(X509) *chain = SSL_get0_verified_chain(self->ssl);
    if (!SSL_is_init_finished(self->ssl) || sk_X509_num(chain) < 1 || SSL_get_verify_result(self->ssl) != X509_V_OK)
        return fail("no verified peer", 0);
    char subject[512];
    time_t end_s = 0;
    X509_NAME *name = X509_get_subject_name(sk_X509_value(chain, 0));
    int size;
    for (int tries = 0;;) {
        gate_enter();
        errno = 0;
        BIO *text = BIO_new(BIO_s_mem());
        bool is_read = text && earliest_end(chain, &end_s) && X509_NAME_print_ex(text, name, 0, XN_FLAG_RFC2253 & ~XN_FLAG_DN_REV) >= 0;
        bool is_short = errno == ENOMEM;
        size = is_read && BIO_pending(text) <= (int)sizeof subject ? BIO_read(text, subject, sizeof subject) : 0;
        BIO_free(text);
        ERR_clear_error();
        gate_leave();
        if (is_read) break;
        if (!is_short) return fail("unreadable certificate", 0);
        if (!await_memory(0, 0, &tries)) return PyErr_NoMemory();
    }
    const ASN1_INTEGER *serial = X509_get0_serialNumber(sk_X509_value(chain, 0));
    return Py_BuildValue("s#y#d", subject, (Py_ssize_t)GREATER(size, 0), ASN1_STRING_get0_data(serial),
                         (Py_ssize_t)ASN1_STRING_length(serial), (double)end_s);
}

static PyObject *session_is_established(Session *self, void *unused) {
    return require_idle(self) ? PyBool_FromLong(SSL_is_init_finished(self->ssl)) : NULL;
}

static PyObject *session_has_ended(Session *self, void *unused) { return PyBool_FromLong(self->ended); }

static PyObject *session_grant(Session *self, void *unused) { return PyLong_FromLong(self->grant); }

static PyMethodDef session_methods[] = {METHOD(session, open, METH_O),
                                        METHOD(session, seal, METH_O),
                                        METHOD(session, output, METH_NOARGS),
                                        METHOD(session, goodbye, METH_NOARGS),
                                        METHOD(session, peer, METH_NOARGS),
                                        {NULL}};
static PyGetSetDef session_fields[] = {{"is_established", (getter)session_is_established}, {"has_ended", (getter)session_has_ended},
                                       {"grant", (getter)session_grant}, {NULL}};

TYPE(Session, session, .tp_methods = session_methods, .tp_getset = session_fields);
