// Certificates and keys from their text, for both ends of a connection.
#pragma once

#include <openssl/pem.h>

#include <memory>
#include <string>

namespace harrow::wire {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Each is null if `pem` holds none.
Certificate read_certificate(const std::string& pem);
Key read_key(const std::string& pem);

}  // namespace harrow::wire
