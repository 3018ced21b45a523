// The authority that a client believes, and no other: the system's own list is never consulted.
#pragma once

#include <memory>
#include <string>

#include "wire/tls/credentials.h"

struct evp_pkey_st;
struct ssl_ctx_st;
struct x509_st;
struct x509_store_st;

namespace harrow {

// Read once, and shared by all connections on any thread.
class Trust {
 public:
  // Throws Refused unless `authority` is a certificate in PEM. A node also gives the cluster's
  // secret, which spares it most of a handshake: see peer_key.h.
  explicit Trust(const std::string& authority, std::string secret = "");

  const std::string& secret() const { return secret_; }

  Reach reach() const { return reach_; }
  bool vouches_for(const Credentials& credentials) const;

  // Sets up the context that libcurl makes for one connection.
  void apply_to(ssl_ctx_st* context) const;

 private:
  std::unique_ptr<x509_store_st, void (*)(x509_store_st*)> store_;
  std::string secret_;
  Reach reach_ = Reach::kAnywhere;
};

// What a client shows and whom it believes. Reading its keys takes longer than a handshake, so that
// too is done once.
class ClientIdentity {
 public:
  explicit ClientIdentity(const Credentials& credentials);

  const std::string& ip() const { return ip_; }

  // Sets up the context that libcurl makes for one connection. False if that fails.
  bool apply_to(ssl_ctx_st* context) const;

 private:
  std::string ip_;
  Trust trust_;
  std::unique_ptr<x509_st, void (*)(x509_st*)> certificate_;
  std::unique_ptr<evp_pkey_st, void (*)(evp_pkey_st*)> key_;
};

}  // namespace harrow
