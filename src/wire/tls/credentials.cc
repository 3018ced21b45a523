#include "wire/tls/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "base/checksum.h"
#include "base/error.h"
#include "base/random.h"
#include "wire/tls/pem.h"

namespace harrow {
namespace {

using wire::Certificate;
using wire::Key;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr char kLedgerAuthorityName[] = "Harrow ledger authority";
constexpr char kHttpAuthorityName[] = "Harrow cluster authority";
constexpr char kNodeName[] = "Harrow node";

Digest seed_of(const std::string& secret, const char* name) {
  return digest(bytes_of(fmt::format("{}\n{}", name, secret)));
}

Key checked(EVP_PKEY* key) {
  HARROW_CHECK(key != nullptr);
  return {key, EVP_PKEY_free};
}

// Any 32 bytes are such a key.
Key ed25519_key(const Digest& seed) {
  return checked(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.bytes.data(),
                                              seed.bytes.size()));
}

// Browsers take no Ed25519. This is the DER of RFC 5915: a version, the number, and the curve.
Key p256_key(Digest seed) {
  seed.bytes[0] &= 0x7F;  // Keeps the number below the curve's order.
  std::vector<std::uint8_t> der = {0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20};
  std::ranges::copy(seed.bytes, std::back_inserter(der));
  der.insert(der.end(), {0xA0, 0x0A, 0x06, 0x08, 0x2A, 0x86, 0x48, 0xCE, 0x3D, 0x03, 0x01, 0x07});
  const std::uint8_t* next = der.data();
  return checked(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &next, der.size()));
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

Certificate draft(const char* name, const Key& key) {
  Certificate certificate(X509_new(), X509_free);
  X509* made = certificate.get();
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(made), std::stoull(random_hex(8), nullptr, 16));
  ASN1_TIME_set_string_X509(X509_getm_notBefore(made), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(made), "99991231235959Z");
  const auto* text = reinterpret_cast<const unsigned char*>(name);
  HARROW_CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(made), "CN", MBSTRING_ASC, text, -1,
                                          -1, 0) == 1);
  X509_set_pubkey(made, key.get());
  return certificate;
}

class Authority {
 public:
  Authority(const char* name, Key key, Extensions extensions = {})
      : key_(std::move(key)), certificate_(draft(name, key_)) {
    extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                         {NID_key_usage, "critical,keyCertSign"},
                                         {NID_subject_key_identifier, "hash"}});
    sign(certificate_, extensions);
  }

  std::string certificate() const { return pem(certificate_); }

  Credentials certify(const Key& key, const std::string& ip, const char* uses,
                      const std::string& names) const {
    const Certificate made = draft(kNodeName, key);
    sign(made, {{NID_ext_key_usage, uses},
                {NID_subject_alt_name, names},
                {NID_authority_key_identifier, "keyid"}});
    return {.authority = certificate(), .certificate = pem(made), .key = pem(key), .ip = ip};
  }

 private:
  void sign(const Certificate& made, const Extensions& extensions) const {
    X509_set_issuer_name(made.get(), X509_get_subject_name(certificate_.get()));
    X509V3_CTX context{};
    X509V3_set_ctx(&context, certificate_.get(), made.get(), nullptr, nullptr, 0);
    for (const auto& [kind, value] : extensions) {
      X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str());
      if (extension == nullptr) throw Refused("a certificate cannot be made for '{}'", value);
      X509_add_ext(made.get(), extension, -1);
      X509_EXTENSION_free(extension);
    }
    const EVP_MD* hash = EVP_PKEY_is_a(key_.get(), "EC") ? EVP_sha256() : nullptr;
    HARROW_CHECK(X509_sign(made.get(), key_.get(), hash) > 0);
  }

  Key key_;
  Certificate certificate_;
};

Authority authority_for_http(const std::string& secret, Reach reach = Reach::kAnywhere) {
  Extensions limits{{NID_ext_key_usage, "serverAuth"}};
  if (reach == Reach::kLoopback) {
    limits.emplace_back(NID_name_constraints,
                        "critical,permitted;IP:127.0.0.0/255.0.0.0,permitted;DNS:localhost");
  }
  return {kHttpAuthorityName, p256_key(seed_of(secret, kHttpAuthorityName)), limits};
}

}  // namespace

Credentials ledger_credentials(const std::string& secret, const std::string& ip) {
  const Authority authority(kLedgerAuthorityName,
                            ed25519_key(seed_of(secret, kLedgerAuthorityName)));
  return authority.certify(ed25519_key(seed_of(secret, kNodeName)), ip, "serverAuth,clientAuth",
                           "IP:" + ip);
}

Credentials http_credentials(const std::string& secret, const std::string& ip,
                             const std::vector<std::string>& aliases) {
  std::string names = "IP:" + ip;
  for (const std::string& alias : aliases) {
    names += (is_host_name(alias) ? ",DNS:" : ",IP:") + alias;
  }
  return authority_for_http(secret).certify(checked(EVP_EC_gen("P-256")), ip, "serverAuth", names);
}

std::string http_authority(const std::string& secret, Reach reach) {
  return authority_for_http(secret, reach).certificate();
}

bool is_host_name(const std::string& text) {
  const auto fits = [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  return std::ranges::all_of(text, fits) && text.find_first_not_of("0123456789.") != text.npos;
}

}  // namespace harrow
