// The authority that a client believes, and no other: the system's own list is never consulted.
#pragma once

#include <memory>
#include <string>

#include "wire/credentials.h"

struct ssl_ctx_st;
struct x509_store_st;

namespace harrow {

// Read once, and shared by all connections on any thread.
class Trust {
 public:
  // Throws Refused unless `authority` is a certificate in PEM.
  explicit Trust(const std::string& authority);

  bool vouches_for(const Credentials& credentials) const;

  // Sets up the context that libcurl makes for one connection.
  void apply_to(ssl_ctx_st* context) const;

 private:
  std::unique_ptr<x509_store_st, void (*)(x509_store_st*)> store_;
};

}  // namespace harrow
