#include "wire/tls/pem.h"

#include <openssl/err.h>

namespace harrow::wire {
namespace {

std::unique_ptr<BIO, decltype(&BIO_free)> reader_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), text.size()), BIO_free};
}

}  // namespace

Certificate read_certificate(const std::string& pem) {
  X509* certificate = PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr);
  ERR_clear_error();  // One left on this thread would be blamed on its next connection.
  return {certificate, X509_free};
}

Key read_key(const std::string& pem) {
  return {PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
}

}  // namespace harrow::wire
