// Garbage from before format 9, for which no release wrote a record: the files of submissions that
// were never accepted, and of jobs that format 6 deleted. One record covers it all, the id that
// jobs had reached when the cluster's format rose.
//
// Earlier releases kept the files of jobs that the ledger had lost, by notes beside them. Those
// notes are still heeded.
#pragma once

#include "ledger/ledger.h"
#include "store/blob_store.h"

namespace harrow {

// For a job of which the ledger has no record. Throws Unavailable.
bool is_older_garbage(Ledger& ledger, const BlobStore& blobs, const Path& store, const JobId& job);

void remove_older_notes(const Path& store, const JobId& job);

}  // namespace harrow
