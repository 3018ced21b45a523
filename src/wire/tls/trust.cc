#include "wire/tls/trust.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "wire/tls/pem.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

wire::Certificate require_certificate(const std::string& pem) {
  wire::Certificate certificate = wire::read_certificate(pem);
  if (!certificate) throw Refused("the authority's file holds no certificate; it is called ca.pem");
  // OpenSSL would decode the extensions at their first use, when threads already share them.
  X509_get_extension_flags(certificate.get());
  return certificate;
}

}  // namespace

Trust::Trust(const std::string& authority, std::string secret)
    : store_(X509_STORE_new(), X509_STORE_free), secret_(std::move(secret)) {
  const wire::Certificate certificate = require_certificate(authority);
  HARROW_CHECK(X509_STORE_add_cert(store_.get(), certificate.get()) == 1);
  if (X509_get_ext_by_NID(certificate.get(), NID_name_constraints, -1) >= 0) {
    reach_ = Reach::kLoopback;
  }
}

bool Trust::vouches_for(const Credentials& credentials) const {
  const auto certificate = require_certificate(credentials.certificate);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  return X509_STORE_CTX_init(check.get(), store_.get(), certificate.get(), nullptr) == 1 &&
         X509_verify_cert(check.get()) == 1;
}

void Trust::apply_to(SSL_CTX* context) const {
  SSL_CTX_set1_cert_store(context, store_.get());
  // Some systems would first offer P-384, which takes longer than all the rest of a handshake.
  SSL_CTX_set1_groups_list(context, wire::kKeyExchanges);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
}

ClientIdentity::ClientIdentity(const Credentials& credentials)
    : ip_(credentials.ip),
      trust_(credentials.authority),
      certificate_(require_certificate(credentials.certificate)),
      key_(wire::read_key(credentials.key)) {
  HARROW_CHECK(key_ != nullptr);
}

bool ClientIdentity::apply_to(SSL_CTX* context) const {
  trust_.apply_to(context);
  return SSL_CTX_use_certificate(context, certificate_.get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, key_.get()) == 1;
}

}  // namespace harrow
