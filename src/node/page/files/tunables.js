// The page's tunables. Times are in seconds.

// The pause between refreshes is the longest of these three. So a page keeps its node and the
// ledger busy for about a tenth of the time at most, and backs off when they are slow.
export const LEAST_PAUSE = 2;
export const PAUSE_PER_SECOND_TAKEN = 9;
export const PAUSE_PER_RECORD = 0.005;
// But it is never so long that the page seems dead.
export const LONGEST_PAUSE = 60;

// For one request.
export const PATIENCE = 20;

// A refresh reads only unfinished and new jobs. This allows for the nodes' clocks to differ,
export const CLOCK_SLACK = 30;
// and this often all are read, which drops those that were deleted.
export const FULL_READ_PERIOD = 300;
// If more jobs than this ended since the last refresh, one list is cheaper than a request for each.
export const JOBS_READ_SINGLY = 8;

// Nodes asked for their memory in one refresh: the most that /v1/usage takes.
export const NODES_ASKED = 16;
// Up to this many nodes are all asked in turn. Of more, only those that the user chooses are.
export const SMALL_CLUSTER = 64;
// An older reading is not shown.
export const READING_LIFETIME = 60;

// Rows of each list until the user asks for all.
export const ROWS_SHOWN = 8;
// This many jobs of one sweep in a list share one row.
export const LEAST_SWEEP = 5;

// Of an answer, in a job's row and in its details.
export const DIGITS_IN_ROW = 6;
export const DIGITS_IN_DETAILS = 9;
// Relative to the answer. However poor that is, showing it hides no more than this.
export const LARGEST_HIDDEN_PART = 1e-10;
