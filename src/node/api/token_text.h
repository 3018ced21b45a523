// A user's token as text: "hrw.USER.RANDOM.SIGNATURE". The signature is made with the cluster's
// secret, so a node turns a stranger's guesses away without troubling the ledger. A signature alone
// opens nothing: the token's digest must also be in the ledger.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace harrow {

// The owner of the jobs that an administrator submits for nobody else.
inline constexpr char kAdministrator[] = "admin";

// Throws Refused unless a user may have this name.
void check_user_name(std::string_view user);

std::string make_token(std::string_view user, std::string_view cluster_secret);

// The token of this cluster that begins with `name`, which is all but its signature.
std::string with_signature(std::string_view name, std::string_view cluster_secret);

// The user that such a name claims.
std::string_view user_in_name(std::string_view name);

// The user that it was made for, or nothing if this cluster did not make it.
std::optional<std::string> user_of_token(std::string_view token, std::string_view cluster_secret);

}  // namespace harrow
