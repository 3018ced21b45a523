#include "ledger/etcd/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "base/checksum.h"
#include "base/error.h"

namespace harrow {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr char kAuthorityName[] = "Harrow ledger authority";
constexpr char kNodeName[] = "Harrow node";

// Any 32 bytes are an Ed25519 key.
Key derive_key(const std::string& secret, const char* name) {
  const Digest seed = digest(bytes_of(fmt::format("{}\n{}", name, secret)));
  Key key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.bytes.data(), seed.bytes.size()),
      EVP_PKEY_free);
  HARROW_CHECK(key != nullptr);
  return key;
}

void set_name(X509_NAME* field, const char* name) {
  const auto* text = reinterpret_cast<const unsigned char*>(name);
  HARROW_CHECK(X509_NAME_add_entry_by_txt(field, "CN", MBSTRING_ASC, text, -1, -1, 0) == 1);
}

Certificate certify(const char* name, const Key& key, const Extensions& extensions,
                    const Key& authority) {
  Certificate certificate(X509_new(), X509_free);
  X509* made = certificate.get();
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(made), key == authority ? 1 : 2);
  ASN1_TIME_set_string_X509(X509_getm_notBefore(made), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(made), "99991231235959Z");
  set_name(X509_get_subject_name(made), name);
  set_name(X509_get_issuer_name(made), kAuthorityName);
  X509_set_pubkey(made, key.get());
  for (const auto& [kind, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str());
    if (extension == nullptr) throw Refused("a certificate cannot be made for '{}'", value);
    X509_add_ext(made, extension, -1);
    X509_EXTENSION_free(extension);
  }
  HARROW_CHECK(X509_sign(made, authority.get(), nullptr) > 0);
  return certificate;
}

template <typename Write>
std::string written_by(Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  HARROW_CHECK(write(buffer.get()) == 1);
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(buffer.get(), &text);
  return {text, size};
}

std::string pem(const Certificate& certificate) {
  return written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

std::string pem(const Key& key) {
  return written_by([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

Credentials derive_credentials(const std::string& secret, const std::string& ip) {
  const Key authority = derive_key(secret, kAuthorityName);
  const Key node = derive_key(secret, kNodeName);
  const Extensions may_sign = {{NID_basic_constraints, "critical,CA:TRUE"},
                               {NID_key_usage, "critical,keyCertSign"}};
  const Extensions may_connect = {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                  {NID_subject_alt_name, "IP:" + ip}};
  return {.authority = pem(certify(kAuthorityName, authority, may_sign, authority)),
          .certificate = pem(certify(kNodeName, node, may_connect, authority)),
          .key = pem(node),
          .ip = ip};
}

}  // namespace harrow
