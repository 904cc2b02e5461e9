/* TLS 1.3's records after the handshake (RFC 8446, 5.2 to 5.4, 7.2 and 7.3), in the one direction
   that a stream has. OpenSSL's own record layer copies every byte twice at each end. So, as with
   kernel TLS, it hands over its traffic secret. The cipher and the key derivation are still its own. */
#include "core.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

enum { HANDSHAKE = 22, APPLICATION_DATA = 23, NEW_SESSION_TICKET = 4 };
/* AES-GCM allows one key 389 GB (RFC 8446, 5.5). An update costs so little that it comes far sooner. */
enum { KEY_LIFE_RECORDS = (64 << 20) / RECORD_BYTES };
static const uint8_t KEY_UPDATE[] = {24, 0, 0, 1, 0}; /* It asks for none in return. */

static EVP_CIPHER *aes_gcm;
static EVP_KDF *tls13_kdf;

bool records_init(void) {
    return (aes_gcm = EVP_CIPHER_fetch(NULL, "AES-128-GCM", NULL)) && (tls13_kdf = EVP_KDF_fetch(NULL, "TLS13-KDF", NULL));
}

/* HKDF-Expand-Label, with an empty context. */
static bool expand(Cipher *cipher, char *label, uint8_t *out, size_t size) {
    OSSL_PARAM terms[] = {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &(int){EVP_KDF_HKDF_MODE_EXPAND_ONLY}),
                          OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, "SHA256", 0),
                          OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, cipher->secret, SECRET_BYTES),
                          OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, "tls13 ", 6),
                          OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label, strlen(label)), OSSL_PARAM_END};
    EVP_KDF_CTX *context = EVP_KDF_CTX_new(tls13_kdf);
    bool derived = context && EVP_KDF_derive(context, out, size, terms) > 0;
    EVP_KDF_CTX_free(context);
    return derived;
}

void cipher_free(Cipher *cipher) {
    EVP_CIPHER_CTX_free(cipher->context);
    OPENSSL_cleanse(cipher, sizeof *cipher);
}

bool cipher_start(Cipher *cipher, const uint8_t *secret, bool seals) {
    uint8_t key[16];
    cipher_free(cipher);
    memcpy(cipher->secret, secret, SECRET_BYTES);
    bool started = expand(cipher, "key", key, sizeof key) && expand(cipher, "iv", cipher->iv, sizeof cipher->iv) &&
                   (cipher->context = EVP_CIPHER_CTX_new()) && EVP_CipherInit_ex2(cipher->context, aes_gcm, key, NULL, seals, NULL);
    OPENSSL_cleanse(key, sizeof key);
    if (!started) cipher_free(cipher);
    return started;
}

static bool update_key(Stream *stream) {
    uint8_t next[SECRET_BYTES];
    bool updated = expand(&stream->cipher, "traffic upd", next, sizeof next) && cipher_start(&stream->cipher, next, stream->sends);
    OPENSSL_cleanse(next, sizeof next);
    return updated;
}

/* Each record's number makes its nonce, and its header is authenticated. */
static bool begin_record(Cipher *cipher, const uint8_t *header) {
    uint8_t nonce[sizeof cipher->iv];
    uint64_t number = cipher->records++;
    for (size_t at = sizeof nonce; at--; number >>= 8) nonce[at] = cipher->iv[at] ^ (uint8_t)number;
    return cipher->context && EVP_CipherInit_ex2(cipher->context, NULL, NULL, nonce, -1, NULL) &&
           EVP_CipherUpdate(cipher->context, NULL, &(int){0}, header, RECORD_HEADER_BYTES);
}

static bool seal(Stream *stream, uint8_t type, const uint8_t *content, size_t size) {
    size_t sealed_bytes = size + 1 + TAG_BYTES;
    uint8_t *header = transport_append(stream, RECORD_HEADER_BYTES + sealed_bytes);
    if (!header) return false;
    uint8_t *sealed = mempcpy(header, (uint8_t[]){APPLICATION_DATA, 3, 3, sealed_bytes >> 8, sealed_bytes}, RECORD_HEADER_BYTES);
    EVP_CIPHER_CTX *context = stream->cipher.context;
    int count;
    return begin_record(&stream->cipher, header) && EVP_EncryptUpdate(context, sealed, &count, content, size) &&
           EVP_EncryptUpdate(context, sealed + size, &count, &type, 1) && EVP_EncryptFinal_ex(context, sealed + size + 1, &count) &&
           EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, sealed + size + 1) > 0;
}

static bool write_all(Stream *stream, const uint8_t *data, size_t size) {
    for (size_t part; (part = LESSER(size, (size_t)RECORD_BYTES)); data += part, size -= part) {
        bool worn = stream->cipher.records >= KEY_LIFE_RECORDS;
        if (worn && !(seal(stream, HANDSHAKE, KEY_UPDATE, sizeof KEY_UPDATE) && update_key(stream))) return false;
        if (!seal(stream, APPLICATION_DATA, data, part)) return false;
    }
    return true;
}

bool stream_write(Stream *stream, const void *data, size_t size) { return GATED(write_all(stream, data, size)); }

/* Decrypts the next record to the end of the plaintext, where it counts only once its tag has passed. */
static bool open_record(Stream *stream) {
    Buffer *plain = &stream->transport.plain;
    const uint8_t *header = transport_take(stream, RECORD_HEADER_BYTES), *sealed;
    if (!header || header[0] != APPLICATION_DATA || !begin_record(&stream->cipher, header)) return false;
    int size = (header[3] << 8 | header[4]) - TAG_BYTES, count;
    if (size < 1 || size > RECORD_BYTES + 1 || !(sealed = transport_take(stream, size + TAG_BYTES))) return false;
    EVP_CIPHER_CTX *context = stream->cipher.context;
    uint8_t *content = plain->data + plain->stop;
    if (!EVP_DecryptUpdate(context, content, &count, sealed, size) ||
        EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, TAG_BYTES, (void *)(sealed + size)) <= 0 ||
        EVP_DecryptFinal_ex(context, content + size, &count) <= 0)
        return false;
    uint8_t type = 0; /* It is the last byte that is not padding. */
    while (size && !type) type = content[--size];
    if (type == APPLICATION_DATA) return plain->stop += size, true;
    if (type != HANDSHAKE || !size) return false;
    if (*content == NEW_SESSION_TICKET) return true; /* No session is ever resumed. */
    return size == sizeof KEY_UPDATE && !memcmp(content, KEY_UPDATE, size) && update_key(stream);
}

static bool fill(Stream *stream, size_t size) {
    Buffer *plain = &stream->transport.plain;
    buffer_compact(plain);
    while (plain->stop < size) {
        stream->transport.due_bytes = size - plain->stop;
        if (!open_record(stream)) return false;
    }
    return true;
}

const uint8_t *stream_read(Stream *stream, size_t size) {
    Buffer *plain = &stream->transport.plain;
    if (plain->stop - plain->start < size && !GATED(fill(stream, size))) return NULL;
    plain->start += size;
    return plain->data + plain->start - size;
}
