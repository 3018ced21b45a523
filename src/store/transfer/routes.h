// What the routes of both stores have in common. Each names the node that it is meant for, because
// an address may pass to another node, and one disk must never count as two holders.
#pragma once

#include "store/disk.h"
#include "wire/http_server.h"

namespace harrow::store {

// Throws Unavailable if they differ.
void check_addressee(const NodeId& meant, const NodeId& self);

// Streams a body to a scratch file, within the disk's budget.
Route upload_route(std::string path, const NodeId& self, Disk& disk, Disk::Need need);

}  // namespace harrow::store
